// A token bucket on venue time, in exact integer arithmetic.
#pragma once

#include "venue/limits.h"

namespace lomond {

// The default state is a full bucket.
struct Throttle {
  static constexpr std::uint64_t kUnitsPerToken = kSecond;

  Timestamp last_time = 0;
  std::uint64_t deficit = 0;  // Capacity minus content at last_time, in units of 1 / kSecond tokens.

  // Takes one token if the bucket has one. Requires time >= last_time.
  bool admit_message(const VenueLimits& limits, Timestamp time) {
    const __uint128_t refill = static_cast<__uint128_t>(time - last_time) * limits.throttle_rate;
    deficit -= static_cast<std::uint64_t>(std::min<__uint128_t>(deficit, refill));
    last_time = time;
    if (deficit + kUnitsPerToken > limits.throttle_burst * kUnitsPerToken) return false;
    deficit += kUnitsPerToken;
    return true;
  }

  // Returns the first time from last_time on at which the bucket has token_count tokens.
  Timestamp get_refill_time(const VenueLimits& limits, std::uint32_t token_count) const {
    const std::uint64_t excess = deficit - std::min(deficit, (limits.throttle_burst - token_count) * kUnitsPerToken);
    return last_time + static_cast<Duration>((excess + limits.throttle_rate - 1) / limits.throttle_rate);
  }
};

}  // namespace lomond
