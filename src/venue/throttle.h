// A token bucket on venue time, in exact integer arithmetic.
#pragma once

#include "venue/limits.h"

namespace lomond {

// The default state is a full bucket.
struct Throttle {
  Timestamp last_time = 0;
  std::uint64_t deficit = 0;  // Capacity minus content at last_time, in units of 1 / kSecond tokens.

  // Takes one token if the bucket has one. Requires time >= last_time.
  bool admit_message(const VenueLimits& limits, Timestamp time) {
    constexpr std::uint64_t kUnitsPerToken = kSecond;
    const __uint128_t refill = static_cast<__uint128_t>(time - last_time) * limits.throttle_rate;
    deficit -= static_cast<std::uint64_t>(std::min<__uint128_t>(deficit, refill));
    last_time = time;
    if (deficit + kUnitsPerToken > limits.throttle_burst * kUnitsPerToken) return false;
    deficit += kUnitsPerToken;
    return true;
  }
};

}  // namespace lomond
