#include "production/fill_comparison.h"

#include <boost/pfr/core.hpp>

namespace lomond {
namespace {

constexpr Duration kMaxEqualTimeDifference = kMillisecond;

}  // namespace

FillTotals& FillTotals::operator+=(const FillTotals& other) {
  const auto values = std::bit_cast<std::array<std::int64_t, sizeof(FillTotals) / sizeof(std::int64_t)>>(other);
  boost::pfr::for_each_field(*this, [&](std::int64_t& field, std::size_t index) { field += values[index]; });
  return *this;
}

FillTotals FillDifferences::sum_totals() const {
  FillTotals sum;
  for (const auto& [symbol, totals] : totals_by_symbol) sum += totals;
  return sum;
}

void FillComparison::add_order(Timestamp arrival_time, const ProductionOrder& order) {
  const auto& [id, message] = order.output;
  if (message.action == OrderAction::kEnter) orders_[id].terms = {arrival_time, order.output, order.token.text};
  if (!order.reject_reason && !ouch::get_unsupported_option_reason(message)) return;
  if (const auto entry = orders_.find(id); entry != orders_.end()) entry->second.is_excluded = true;
}

void FillComparison::add_report(std::size_t side, const ReportInput& input, bool is_final) {
  const auto entry = orders_.find(input.client_order_id);
  if (entry == orders_.end()) return;
  ComparedOrder& order = entry->second;
  const Report& report = input.report;
  if (report.type == ReportType::kFilled) order.fills[side].push_back({report.timestamp, report.price, report.shares});
  order.is_final[side] |= is_final;
  if (!order.is_final[0] || !order.is_final[1]) return;
  count_order(order);
  orders_.erase(entry);
}

FillDifferences FillComparison::finish_comparison() {
  for (auto& [id, order] : orders_) count_order(order);
  for (const auto& [bits, totals] : totals_)
    result_.totals_by_symbol.emplace(std::bit_cast<Symbol>(bits).get_text(), totals);
  return std::move(result_);
}

void FillComparison::count_order(ComparedOrder& order) {
  DifferingOrder& terms = order.terms;
  FillTotals& totals = totals_[terms.enter.message.symbol.get_bits()];
  ++totals.order_count;
  std::array<__int128_t, 2> values{};
  for (const std::size_t side : {0, 1}) {
    for (const ComparedFill& fill : order.fills[side]) {
      terms.filled_shares[side] += fill.shares;
      values[side] += __int128_t{fill.shares} * fill.price;
      if (!order.is_excluded) result_.shares_by_second[fill.time / kSecond][side] += fill.shares;
    }
  }
  const auto [production_shares, simulated_shares] = terms.filled_shares;
  if (order.is_excluded) {
    ++totals.excluded_count;
    totals.excluded_shares += production_shares;
    return;
  }
  totals.production_shares += production_shares;
  totals.simulated_shares += simulated_shares;
  const auto view_fills = [&](std::size_t side) {
    return std::span(order.fills[side].data(), order.fills[side].size());
  };
  const auto [indices, time_difference] = pair_shares({view_fills(0), view_fills(1)});
  for (const std::size_t side : {0, 1}) {
    if (indices[side] < order.fills[side].size()) terms.fills[side] = order.fills[side][indices[side]];
  }
  if (production_shares == simulated_shares && values[0] == values[1]) {
    const bool is_retimed = time_difference > kMaxEqualTimeDifference || terms.fills[0];
    ++(production_shares == 0 ? totals.unfilled_count : is_retimed ? totals.retimed_count : totals.equal_count);
    return;
  }
  const bool has_better_price = (values[kSimulatedSide] < values[kProductionSide]) == (terms.enter.message.side == 'B');
  terms.is_generous = production_shares == simulated_shares ? has_better_price : simulated_shares > production_shares;
  ++(terms.is_generous ? totals.generous_count : totals.strict_count);
  (terms.is_generous ? totals.generous_shares : totals.strict_shares) += std::abs(simulated_shares - production_shares);

  std::vector<DifferingOrder>& listed = result_.first_orders;
  const auto get_key = [](const DifferingOrder& other) {
    return std::pair(other.get_time(), other.enter.client_order_id);
  };
  listed.insert(std::ranges::upper_bound(listed, get_key(terms), {}, get_key), terms);
  if (listed.size() > FillDifferences::kMaxListedCount) listed.pop_back();
}

}  // namespace lomond
