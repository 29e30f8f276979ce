#include "runtime/delivery/order_timing.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(OrderTiming, NoMessagePrecedesAnEarlierOne) {
  const OrderTiming timing{SessionConfig()};
  EXPECT_EQ(timing.get_arrival_time(0, 100, 0), 100 + 25 * kMicrosecond);
  EXPECT_EQ(timing.get_arrival_time(1, 100, kSecond), kSecond);
  EXPECT_EQ(timing.get_delivery_time(0, 100, 0), 100 + 25 * kMicrosecond);
  EXPECT_EQ(timing.get_delivery_time(1, 100, kSecond), kSecond);
}

}  // namespace
}  // namespace lomond
