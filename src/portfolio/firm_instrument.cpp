#include "portfolio/firm_instrument.h"

#include "venue/report_codes.h"

namespace lomond {
namespace {

using Kind = FirmEvent::Kind;

bool is_resting_fill(const FirmEvent& event) {
  const char flag = event.liquidity_flag;
  return event.kind == Kind::kFill && (flag == liquidity_flag::kAdded || flag == liquidity_flag::kOpeningCross ||
                                       flag == liquidity_flag::kClosingCross || flag == liquidity_flag::kHaltCross);
}

bool is_removal_of_earlier_order(const FirmEvent& event) {
  return event.kind == Kind::kRemoval && event.arrival_time < event.time;
}

}  // namespace

void FirmInstrument::apply_events(const SliceView& slice, FirmTrades& trades) {
  const BookHistory history(slice.partitions[get_partition(listing_.locate)], listing_.locate);
  std::ranges::stable_sort(events_, {}, &FirmEvent::time);
  for (auto first = events_.begin(); first != events_.end();) {
    const auto end =
        std::find_if(first, events_.end(), [&](const FirmEvent& event) { return event.time != first->time; });
    apply_simultaneous_events(history, {first, end}, trades);
    first = end;
  }
  events_.clear();
}

// The tape's messages come first, then the cancels, and then each session's new orders.
void FirmInstrument::apply_simultaneous_events(const BookHistory& history, std::span<const FirmEvent> events,
                                               FirmTrades& trades) {
  resting_fills_.clear();
  bool has_fill = false;
  for (const FirmEvent& event : events) {
    has_fill |= event.kind == Kind::kFill;
    if (is_resting_fill(event)) resting_fills_.push_back(&event);
    if (is_removal_of_earlier_order(event)) resting_orders_[get_side_index(event.side)].erase(QueuePosition(event));
  }
  if (has_fill) liquidity_.advance_time(history, events[0].time);
  std::ranges::stable_sort(resting_fills_, std::less<>(), [](const FirmEvent* fill) { return QueuePosition(*fill); });
  for (const FirmEvent* fill : resting_fills_)
    trades.fills.push_back({*fill, fill->shares - liquidity_.allocate_resting_fill(*fill)});

  while (!events.empty()) {
    const FirmEvent& event = events[0];
    if (event.kind == Kind::kRemoval && !is_removal_of_earlier_order(event))
      resting_orders_[get_side_index(event.side)].erase(QueuePosition(event));
    const bool is_active = event.kind != Kind::kRemoval && !is_resting_fill(event);
    events = events.subspan(is_active ? apply_active_order(history, events, trades) : 1);
  }
}

std::size_t FirmInstrument::apply_active_order(const BookHistory& history, std::span<const FirmEvent> events,
                                               FirmTrades& trades) {
  const FirmEvent& first = events[0];
  const bool is_entry = first.kind == Kind::kEntry;
  const FirmEvent* crossed_order = is_entry ? find_crossed_order(first) : nullptr;
  const Priority crossed_priority = crossed_order != nullptr ? QueuePosition(*crossed_order).priority : Priority();
  const auto is_own_taking = [&](std::size_t index) {
    return index < events.size() && events[index].kind == Kind::kFill && !is_resting_fill(events[index]) &&
           events[index].strategy_index == first.strategy_index &&
           events[index].client_order_id == first.client_order_id;
  };
  Quantity shares_ahead = 0;
  std::size_t index = is_entry ? 1 : 0;
  while (is_own_taking(index)) {
    // One pass over a level serves all fills at its price.
    const std::uint32_t price = events[index].price;
    Quantity shares = 0;
    std::size_t end = index;
    for (; is_own_taking(end) && events[end].price == price; ++end) shares += events[end].shares;
    SharedLiquidity::Taking taking = liquidity_.take_shares(history, first.side, price, shares, crossed_priority);
    shares_ahead += taking.shares_ahead;
    for (; index < end; ++index) {
      const Quantity allocated_shares = std::min<Quantity>(taking.shares, events[index].shares);
      taking.shares -= allocated_shares;
      trades.fills.push_back({events[index], events[index].shares - allocated_shares});
    }
  }
  if (crossed_order != nullptr && shares_ahead < first.shares) trades.self_crosses.push_back({first, *crossed_order});
  if (is_entry && first.can_rest) resting_orders_[get_side_index(first.side)].emplace(QueuePosition(first), first);
  return index;
}

const FirmEvent* FirmInstrument::find_crossed_order(const FirmEvent& entry) const {
  for (const auto& [position, order] : resting_orders_[get_side_index(get_opposite_side(entry.side))]) {
    if (get_price_rank(entry.side, entry.limit_price) < get_price_rank(entry.side, order.limit_price)) break;
    if (order.strategy_index != entry.strategy_index) return &order;
  }
  return nullptr;
}

void FirmInstrument::finish_slice(const SliceView& slice) {
  const BookHistory history(slice.partitions[get_partition(listing_.locate)], listing_.locate);
  liquidity_.finish_slice(history, slice.info.end_time);
  std::span<const MarketEvent> events = history.get_events();
  for (const MarketEvent& notice : get_instrument_events(slice.partitions[get_partition(0)], 0)) {
    if (notice.type != MarketEventType::kSystemEvent) continue;
    const auto count =
        static_cast<std::size_t>(std::ranges::lower_bound(events, notice.key, {}, &MarketEvent::key) - events.begin());
    update_valuation(events.first(count));
    events = events.subspan(count);
    if (!valuation_.apply_system_event(notice.get_code())) continue;
    Portfolio::begin_market_hours(valuation_entry_);
    if (!is_halted_) valuation_.apply_quote(valuation_entry_, quote_[0], quote_[1]);
  }
  update_valuation(events);
}

void FirmInstrument::update_valuation(std::span<const MarketEvent> events) {
  for (const MarketEvent& event : events) {
    if (event.type == MarketEventType::kTradingAction) is_halted_ = valuation_.suspends_valuation(event);
    if (event.type == MarketEventType::kAuctionTrade) {
      valuation_.apply_cross(valuation_entry_, event);
    } else if (!is_halted_) {
      valuation_.apply_event(valuation_entry_, event);
    }
  }
  if (!events.empty()) quote_ = {events.back().bid_price, events.back().ask_price};
}

}  // namespace lomond
