#include "portfolio/firm_ledger.h"

#include "parity/source/fill_series.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxFirmSampleCount = 400;
constexpr std::int64_t kFeeUnitsPerMoney = 1'000'000 / kDollar;

Money saturate_money(__int128_t amount) {
  return static_cast<Money>(std::clamp<__int128_t>(amount, -INT64_MAX, INT64_MAX));
}

void raise_peak(FirmPeak& peak, const FirmPeak& candidate) {
  if (candidate.value > peak.value) peak = candidate;
}

// Does not depend on how the instruments were divided among threads.
auto get_firm_order(const FirmEvent& event) {
  return std::tuple(event.time, event.strategy_index, event.report_sequence);
}

}  // namespace

FirmLedger::FirmLedger(std::string path, std::vector<const StrategyConfig*> strategies, const FirmLimits& limits)
    : strategies_(std::move(strategies)), portfolio_{.path = std::move(path), .limits = limits} {
  for (const StrategyConfig* strategy : strategies_) {
    portfolio_.strategies.push_back({strategy->name});
    for (const StartingPosition& start : strategy->starting_positions) {
      FirmSymbolTotals& totals = portfolio_.symbols[start.symbol.get_bits()];
      change_position(totals, start.quantity, start.price != 0 ? start.price : totals.price);
    }
  }
  for (const StrategyConfig* strategy : strategies_) {
    for (const StartingPosition& start : strategy->starting_positions) measure_exposure(start.symbol, nullptr);
  }
}

void FirmLedger::add_trades(FirmTrades& trades) {
  std::ranges::sort(trades.fills, {}, [](const AllocatedFill& allocated) { return get_firm_order(allocated.fill); });
  // The order of fills with one timestamp is arbitrary, so only the state after all of them counts.
  for (auto first = trades.fills.begin(); first != trades.fills.end();) {
    auto end = first;
    for (; end != trades.fills.end() && end->fill.time == first->fill.time; ++end) add_fill(*end);
    // A breach names the last of them.
    for (auto last = end; last != first; --last) measure_exposure(last[-1].fill.symbol, &last[-1].fill);
    first = end;
  }
  std::ranges::sort(trades.self_crosses, {}, [](const SelfCross& cross) { return get_firm_order(cross.incoming); });
  for (const SelfCross& cross : trades.self_crosses) add_self_cross(cross);
}

void FirmLedger::add_fill(const AllocatedFill& allocated) {
  const auto& [fill, excess_shares] = allocated;
  FirmSymbolTotals& totals = portfolio_.symbols[fill.symbol.get_bits()];
  for (FirmShares* shares : {&portfolio_.shares, &totals.shares, &portfolio_.strategies[fill.strategy_index].shares}) {
    shares->filled += fill.shares;
    shares->overallocated += excess_shares;
  }
  change_position(totals, fill.get_signed_shares(), fill.price);
  if (excess_shares == 0) return;
  Excess& excess = excesses_[{fill.strategy_index, fill.symbol.get_bits()}];
  const Quantity change = fill.side == Side::kBuy ? excess_shares : -excess_shares;
  excess.position += change;
  excess.cost += __int128_t{change} * fill.price * kFeeUnitsPerMoney +
                 compute_fee(*strategies_[fill.strategy_index],
                             {.shares = static_cast<std::uint32_t>(excess_shares), .code = fill.liquidity_flag});
}

void FirmLedger::change_position(FirmSymbolTotals& totals, Quantity change, Price price) {
  notional_ -= __int128_t{std::abs(totals.position)} * totals.price;
  net_notional_ -= __int128_t{totals.position} * totals.price;
  totals.position += change;
  totals.price = price;
  notional_ += __int128_t{std::abs(totals.position)} * price;
  net_notional_ += __int128_t{totals.position} * price;
}

void FirmLedger::measure_exposure(Symbol symbol, const FirmEvent* fill) {
  FirmSymbolTotals& totals = portfolio_.symbols[symbol.get_bits()];
  const Timestamp time = fill != nullptr ? fill->time : 0;
  const FirmPeak position{std::abs(totals.position), time, symbol};
  const Money notional = saturate_money(notional_);
  raise_peak(totals.peak_position, position);
  raise_peak(portfolio_.peak_position, position);
  raise_peak(portfolio_.peak_notional, {notional, time, symbol});
  check_limit("max_peak_position", portfolio_.limits.max_peak_position, position.value, symbol, fill);
  check_limit("max_peak_notional", portfolio_.limits.max_peak_notional, notional, symbol, fill);
  if (fill == nullptr) return;
  add_sample({time, notional, saturate_money(net_notional_), std::min<Quantity>(totals.position, 0),
              std::max<Quantity>(totals.position, 0), portfolio_.shares});
  while (portfolio_.samples.size() > kMaxFirmSampleCount) {
    ++interval_bits_;
    for (const FirmSample& sample : std::exchange(portfolio_.samples, {})) add_sample(sample);
  }
}

void FirmLedger::add_sample(FirmSample sample) {
  std::vector<FirmSample>& samples = portfolio_.samples;
  if (!samples.empty() && sample.time >> interval_bits_ == samples.back().time >> interval_bits_) {
    sample.max_notional = std::max(sample.max_notional, samples.back().max_notional);
    sample.lowest_position = std::min(sample.lowest_position, samples.back().lowest_position);
    sample.highest_position = std::max(sample.highest_position, samples.back().highest_position);
    samples.pop_back();
  }
  samples.push_back(sample);
}

void FirmLedger::add_self_cross(const SelfCross& cross) {
  const auto [low, high] = std::minmax(cross.incoming.strategy_index, cross.resting.strategy_index);
  StrategyPairTotals& pair = portfolio_.pairs[{low, high}];
  if (pair.self_cross_count++ == 0) pair.first = cross;
  for (const std::uint32_t index : {low, high}) ++portfolio_.strategies[index].self_cross_count;
  ++portfolio_.symbols[cross.incoming.symbol.get_bits()].self_cross_count;
  check_limit("max_self_crosses", portfolio_.limits.max_self_crosses, ++portfolio_.self_cross_count,
              cross.incoming.symbol, &cross.incoming);
}

void FirmLedger::check_limit(std::string_view key, std::optional<std::int64_t> limit, std::int64_t value, Symbol symbol,
                             const FirmEvent* event) {
  if (!limit || value <= *limit || std::ranges::count(portfolio_.breaches, key, &FirmBreach::key) > 0) return;
  portfolio_.breaches.push_back({key, *limit, value, event != nullptr ? std::optional(*event) : std::nullopt, symbol});
}

FirmPortfolio FirmLedger::finish_portfolio(std::span<const std::optional<Money>> profits,
                                           const std::function<Price(Symbol)>& get_price) {
  std::vector<__int128_t> excess_profits(profits.size());
  for (const auto& [key, excess] : excesses_) {
    const Price price = get_price(std::bit_cast<Symbol>(key.second));
    excess_profits[key.first] +=
        __int128_t{excess.position} * (price != 0 ? price : portfolio_.symbols[key.second].price) * kFeeUnitsPerMoney -
        excess.cost;
  }
  for (std::size_t index = 0; index < profits.size(); ++index) {
    FirmStrategyTotals& strategy = portfolio_.strategies[index];
    strategy.profit = profits[index];
    if (strategy.profit)
      strategy.shared_profit = saturate_money(*strategy.profit - excess_profits[index] / kFeeUnitsPerMoney);
  }
  std::ranges::sort(portfolio_.breaches, {}, [](const FirmBreach& breach) {
    return std::pair(breach.event ? breach.event->time : 0, breach.key);
  });
  return std::move(portfolio_);
}

}  // namespace lomond
