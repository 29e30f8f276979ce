// Sums the trades of all instruments in time order, and applies [firm.limits].
#pragma once

#include "portfolio/firm_instrument.h"
#include "spec/run_spec.h"

namespace lomond {

struct FirmPeak {
  std::int64_t value = 0;  // The magnitude; in shares or Money.
  Timestamp time = 0;
  Symbol symbol;
};

struct FirmShares {
  Quantity filled = 0;
  Quantity overallocated = 0;
};

struct FirmStrategyTotals {
  std::string name;
  FirmShares shares;
  std::int64_t self_cross_count = 0;  // As either side.
  std::optional<Money> profit;
  std::optional<Money> shared_profit;  // Without the overallocated shares.
};

struct FirmSymbolTotals {
  FirmShares shares;
  std::int64_t self_cross_count = 0;
  Quantity position = 0;
  Price price = 0;  // Of the last fill, or the starting price.
  FirmPeak peak_position;
};

struct StrategyPairTotals {
  std::int64_t self_cross_count = 0;
  SelfCross first;
};

// The state at the end of an interval, and the extremes within it.
struct FirmSample {
  Timestamp time = 0;
  Money max_notional = 0;
  Money net_notional = 0;
  Quantity lowest_position = 0;  // Of the instruments that had a fill.
  Quantity highest_position = 0;
  FirmShares shares;
};

struct FirmBreach {
  std::string_view key;
  std::int64_t limit = 0;
  std::int64_t first_value = 0;
  std::optional<FirmEvent> event;  // Absent for a starting position.
  Symbol symbol;
};

struct FirmPortfolio {
  std::string path;
  std::vector<FirmStrategyTotals> strategies;
  boost::unordered_flat_map<std::uint64_t, FirmSymbolTotals> symbols;  // By Symbol::get_bits.
  // By the strategies' indices, the lower one first.
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, StrategyPairTotals> pairs;
  FirmShares shares;
  std::int64_t self_cross_count = 0;
  FirmPeak peak_position;
  FirmPeak peak_notional;
  std::vector<FirmSample> samples;
  FirmLimits limits;
  std::vector<FirmBreach> breaches;  // The first of each limit.
};

class FirmLedger {
 public:
  // The configurations outlive the ledger.
  FirmLedger(std::string path, std::vector<const StrategyConfig*> strategies, const FirmLimits& limits);

  // Requires that `trades` follow the earlier ones in time. It reorders them.
  void add_trades(FirmTrades& trades);
  // get_price returns the final valuation of a symbol, or 0.
  FirmPortfolio finish_portfolio(std::span<const std::optional<Money>> profits,
                                 const std::function<Price(Symbol)>& get_price);

 private:
  // What the overallocated shares of one strategy in one symbol have contributed.
  struct Excess {
    Quantity position = 0;
    __int128_t cost = 0;  // With fees, in millionths of a dollar.
  };

  void add_fill(const AllocatedFill& allocated);
  void change_position(FirmSymbolTotals& totals, Quantity change, Price price);
  void measure_exposure(Symbol symbol, const FirmEvent* fill);
  void add_sample(FirmSample sample);
  void add_self_cross(const SelfCross& cross);
  void check_limit(std::string_view key, std::optional<std::int64_t> limit, std::int64_t value, Symbol symbol,
                   const FirmEvent* event);

  std::vector<const StrategyConfig*> strategies_;
  FirmPortfolio portfolio_;
  __int128_t notional_ = 0;
  __int128_t net_notional_ = 0;
  int interval_bits_ = 0;                                               // A sample covers 2^interval_bits_ ns.
  std::map<std::pair<std::uint32_t, std::uint64_t>, Excess> excesses_;  // By strategy index and Symbol::get_bits.
};

}  // namespace lomond
