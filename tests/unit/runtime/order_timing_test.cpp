#include "runtime/order_timing.h"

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

TEST(OrderTiming, RecordedTimesApplyUnlessTheyPrecedeTheirCause) {
  const RecordedEnvironment recorded{.arrival_times = {500}, .delivery_times = {700}, .end_time = kSecond};
  const OrderTiming timing(SessionConfig(), &recorded);
  EXPECT_EQ(timing.get_arrival_time(0, 100, 0), 500);
  EXPECT_EQ(timing.get_arrival_time(0, 500, 0), 501);
  EXPECT_EQ(timing.get_arrival_time(1, 100, 500), kSecond);
  EXPECT_EQ(timing.get_delivery_time(0, 500, 0), 700);
  EXPECT_EQ(timing.get_delivery_time(0, 700, 0), 701);
  EXPECT_EQ(timing.get_delivery_time(1, 500, 700), kSecond);
}

}  // namespace
}  // namespace lomond
