#include "parity/source/fill_series.h"

#include <utility>

#include "venue/report_codes.h"

namespace lomond {

Quantity FillSeries::get_position(Symbol symbol) const {
  const auto holding = holdings.find(symbol.get_bits());
  return holding == holdings.end() ? 0 : holding->second.position;
}

std::int64_t compute_fee(const StrategyConfig& strategy, const Report& fill) {
  return Quantity{fill.shares} * (fill.code == liquidity_flag::kAdded ? strategy.maker_fee : strategy.taker_fee);
}

FillSeriesBuilder::FillSeriesBuilder(const StrategyConfig& strategy, FillSeries& series)
    : strategy_(strategy), series_(series) {
  for (const StartingPosition& start : strategy.starting_positions) {
    const Holding& holding = series_.holdings[start.symbol.get_bits()] = {start.quantity, start.price};
    series_.notional += holding.get_notional();
    position_ += start.quantity;
  }
  series_.starting_position = position_;
}

void FillSeriesBuilder::add_fill(const ReportInput& fill) {
  const Report& report = fill.report;
  const Quantity shares = report.shares;
  const Quantity change = fill.side == Side::kBuy ? shares : -shares;
  Holding& holding = series_.holdings[fill.symbol.get_bits()];
  if (holding.last_fill_price != 0) gross_profit_ += holding.position * (report.price - holding.last_fill_price);
  series_.notional -= holding.get_notional();
  holding = {holding.position + change, report.price};
  series_.notional += holding.get_notional();
  position_ += change;
  fees_ += compute_fee(strategy_, report);
  series_.fees = fees_ / (1'000'000 / kDollar);
  add_sample({report.timestamp, position_, gross_profit_ - series_.fees, holding.position, holding.position});
  while (series_.samples.size() > FillSeries::kMaxSampleCount) {
    ++interval_bits_;
    for (const FillSample& sample : std::exchange(series_.samples, {})) add_sample(sample);
  }
}

void FillSeriesBuilder::add_sample(FillSample sample) {
  std::vector<FillSample>& samples = series_.samples;
  if (samples.size() > 1 && sample.time >> interval_bits_ <= samples.back().time >> interval_bits_) {
    sample.lowest_position = std::min(sample.lowest_position, samples.back().lowest_position);
    sample.highest_position = std::max(sample.highest_position, samples.back().highest_position);
    samples.pop_back();
  }
  samples.push_back(sample);
}

}  // namespace lomond
