// Compares the real and the simulated fills of each order, with its replacements. Memory follows the open orders.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "parity/difference/share_pairing.h"
#include "production/production_session.h"

namespace lomond {

// Indices of the arrays below.
inline constexpr std::size_t kProductionSide = 0;
inline constexpr std::size_t kSimulatedSide = 1;

struct DifferingOrder {
  Timestamp arrival_time = 0;
  OrderOutput enter;
  ouch::WireToken token{};
  std::array<Quantity, 2> filled_shares{};
  // The fills with the first share that differs in price, or that one side lacks.
  std::array<std::optional<ComparedFill>, 2> fills;
  bool is_generous = false;

  Timestamp get_time() const {
    return std::min(fills[0] ? fills[0]->time : kNever, fills[1] ? fills[1]->time : kNever);
  }
};

// Every order is in one of the six counts after order_count.
struct FillTotals {
  std::int64_t order_count = 0;
  std::int64_t excluded_count = 0;  // It was rejected in production, or has an option that the venue does not model.
  std::int64_t unfilled_count = 0;
  std::int64_t equal_count = 0;
  std::int64_t retimed_count = 0;   // Equal shares and prices, but a share filled more than 1 ms earlier or later.
  std::int64_t generous_count = 0;  // The simulator filled more shares, or as many at a better average price.
  std::int64_t strict_count = 0;
  Quantity production_shares = 0;  // These two omit the excluded orders.
  Quantity simulated_shares = 0;
  Quantity excluded_shares = 0;  // In production.
  Quantity generous_shares = 0;
  Quantity strict_shares = 0;

  FillTotals& operator+=(const FillTotals& other);
};

struct FillDifferences {
  static constexpr std::size_t kMaxListedCount = 20;

  std::map<std::string, FillTotals> totals_by_symbol;
  std::vector<DifferingOrder> first_orders;                          // By the time of their first differing fill.
  std::map<std::int64_t, std::array<Quantity, 2>> shares_by_second;  // Since midnight.

  FillTotals sum_totals() const;
};

class FillComparison {
 public:
  void add_order(Timestamp arrival_time, const ProductionOrder& order);
  void add_report(std::size_t side, const ReportInput& input, bool is_final);
  // Also counts the orders that are open on either side.
  FillDifferences finish_comparison();

 private:
  struct ComparedOrder {
    DifferingOrder terms;
    std::array<boost::container::small_vector<ComparedFill, 1>, 2> fills;
    std::array<bool, 2> is_final{};
    bool is_excluded = false;
  };

  void count_order(ComparedOrder& order);

  boost::unordered_flat_map<ClientOrderId, ComparedOrder> orders_;
  boost::unordered_flat_map<std::uint64_t, FillTotals> totals_;  // By Symbol::get_bits.
  FillDifferences result_;
};

}  // namespace lomond
