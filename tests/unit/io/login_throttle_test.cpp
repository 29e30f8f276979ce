#include "io/network/login_throttle.h"

#include <gtest/gtest.h>

#include "io/io_intervals.h"

namespace lomond {
namespace {

TEST(LoginThrottleTest, AllowsABurstAndThenOneFailurePerIntervalAndAddress) {
  LoginThrottle throttle;
  for (const Timestamp start_time : {kSecond, 100 * kSecond}) {
    Timestamp now = start_time;
    for (int index = 0; index < 30; ++index) {
      const Duration delay = throttle.get_delay(1, now);
      EXPECT_EQ(delay, index < LoginThrottle::kBurstCount ? 0 : kLoginRefillInterval) << index;
      EXPECT_EQ(throttle.get_delay(2, now), 0);
      throttle.record_failure(1, now += delay);
    }
  }
}

}  // namespace
}  // namespace lomond
