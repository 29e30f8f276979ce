// Position and P&L over the day, from a session's fills alone and in bounded memory.
#pragma once

#include <unordered_map>

#include "runtime/stream/session_entries.h"

namespace lomond {

struct FillSample {
  Timestamp time = 0;
  Quantity position = 0;  // Summed over symbols.
  Money profit = 0;       // After fees, with each position valued at the session's last fill price in that symbol.
  // Of the positions in single instruments after the fills since the previous sample.
  Quantity lowest_position = 0;
  Quantity highest_position = 0;
};

struct Holding {
  Quantity position = 0;
  Price last_fill_price = 0;

  __int128_t get_notional() const { return __int128_t{std::abs(position)} * last_fill_price; }
};

struct FillSeries {
  static constexpr std::size_t kMaxSampleCount = 200;
  static constexpr Money kMaxNotional = INT64_MAX;  // Stands for every greater value too.

  Quantity starting_position = 0;  // Summed over symbols.
  Money fees = 0;
  __int128_t notional = 0;          // The sum of the holdings' absolute values.
  std::vector<FillSample> samples;  // After the first fill, and after the last fill of each time interval.
  std::unordered_map<std::uint64_t, Holding> holdings;  // By Symbol::get_bits.

  Quantity get_position(Symbol symbol) const;
  Money get_saturated_notional() const { return notional < kMaxNotional ? static_cast<Money>(notional) : kMaxNotional; }
};

// Returns the fee of a fill in millionths of a dollar; negative for a rebate.
std::int64_t compute_fee(const StrategyConfig& strategy, const Report& fill);

// Keeps `series` up to date after each fill.
class FillSeriesBuilder {
 public:
  FillSeriesBuilder(const StrategyConfig& strategy, FillSeries& series);

  void add_fill(const ReportInput& fill);

 private:
  void add_sample(FillSample sample);

  const StrategyConfig& strategy_;
  FillSeries& series_;
  Quantity position_ = 0;
  Money gross_profit_ = 0;
  std::int64_t fees_ = 0;  // Millionths of a dollar.
  int interval_bits_ = 0;  // An interval lasts 2^interval_bits_ ns.
};

}  // namespace lomond
