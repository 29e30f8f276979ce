// Per-session limits of the venue. They change results, so every run records them.
#pragma once

#include <vector>

#include "lomond/types.h"

namespace lomond {

struct VenueLimits {
  std::uint32_t throttle_rate = 50'000;   // Enter and replace messages per second of venue time.
  std::uint32_t throttle_burst = 10'000;  // Capacity of the token bucket.
  std::uint32_t max_order_quantity = 999'999;
  std::uint32_t max_open_orders = 10'000;  // Per instrument.
  Quantity max_position = 0;               // Per instrument, counting open orders on the same side; 0 is no limit.

  bool operator==(const VenueLimits&) const = default;
};

struct StartingPosition {
  Symbol symbol;
  Quantity quantity = 0;
  Price price = 0;  // At which the position is valued; 0 selects the opening price.

  bool operator==(const StartingPosition&) const = default;
};

// What the venue knows about the owner of a session.
struct SessionAccount {
  std::vector<StartingPosition> starting_positions;
  // Whether the session sends its short sales with side T or E. Otherwise, a sell is short beyond the position.
  bool marks_short_sales = false;
};

// How much of its future an exchange computes. No report depends on it.
struct ForecastLimits {
  Duration duration = 0;  // Beyond the watermark. A venue forecasts at most a minute.
  std::size_t report_count = SIZE_MAX;
};

}  // namespace lomond
