#include "parity/source/trading_profile.h"

namespace lomond {

void TradingProfile::set_starting_positions(std::span<const StartingPosition> positions) {
  for (const StartingPosition& start : positions) {
    instruments[start.symbol.get_bits()].position = start.quantity;
    net_position += start.quantity;
  }
  peak_net_position = std::abs(net_position);
}

void TradingProfile::add_order(Timestamp time, const OrderMessage& message, const std::optional<OrderTerms>& terms,
                               Quantity working_order_count) {
  peak_working_orders = std::max(peak_working_orders, working_order_count);
  if (!message.has_new_token()) return;
  const OrderTerms order = terms.value_or(OrderTerms{message.symbol, message.side == 'B' ? Side::kBuy : Side::kSell});
  SideActivity& activity = instruments[order.symbol.get_bits()].sides[static_cast<std::size_t>(order.side)];
  if (activity.order_count++ == 0) activity.first_time = time;
  activity.last_time = time;
}

void TradingProfile::add_report(const ReportInput& input) {
  if (input.report.type != ReportType::kFilled) return;
  const Quantity shares = input.report.shares;
  const Quantity change = input.side == Side::kBuy ? shares : -shares;
  InstrumentProfile& instrument = instruments[input.symbol.get_bits()];
  instrument.position += change;
  instrument.squared_fill_sum += static_cast<double>(shares) * static_cast<double>(shares);
  const auto position = static_cast<double>(instrument.position);
  ++instrument.position_count;
  instrument.position_sum += position;
  instrument.squared_position_sum += position * position;
  net_position += change;
  peak_net_position = std::max(peak_net_position, std::abs(net_position));
  traded_shares += shares;
}

}  // namespace lomond
