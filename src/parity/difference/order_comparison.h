// `lomond diff --orders`: compares two sessions' orders and fills without their times. It names no cause.
#pragma once

#include "parity/difference/trading_difference.h"

namespace lomond {

struct OrderComparison {
  // In order of increasing severity.
  enum class Result : std::uint8_t { kSame, kIncomplete, kDifferent };

  Result result = Result::kIncomplete;
  std::string explanation;
  Sides<std::string> labels;
  TradingDifference trading;  // Has only first_order and first_fill.

  std::string_view get_result_name() const {
    return std::array{"same_orders", "incomplete", "different_orders"}[static_cast<std::size_t>(result)];
  }
};

// Damage throws nothing.
OrderComparison compare_orders(const SessionPair& sessions);

}  // namespace lomond
