#include "roles/gateway/routing/turn_queue.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

constexpr Timestamp kEndTime = 100 * kSecond;

// The session has made step_count exchanges, step_interval apart, in each period until kEndTime.
ExchangePace make_pace(Duration period, int step_count, Duration step_interval) {
  ExchangePace pace;
  for (Timestamp start_time = 0; start_time < kEndTime; start_time += period) {
    for (int index = step_count; index > 0; --index) pace.add_exchange(start_time + period - index * step_interval);
  }
  return pace;
}

TEST(TurnQueueTest, ASessionWithMoreStepsOvertakesTheBacklog) {
  TurnQueue queue;
  queue.add_turn(1, make_pace(5 * kMillisecond, 1, 0).add_exchange(kEndTime));
  queue.add_turn(2, make_pace(kMillisecond, 1, 0).add_exchange(kEndTime + 500 * kMicrosecond));
  queue.add_turn(3, make_pace(500 * kMicrosecond, 1, 0).add_exchange(kEndTime + kMillisecond));
  for (const std::uint64_t expected_id : {3, 2, 1}) EXPECT_EQ(queue.take_turn(), expected_id);
  EXPECT_TRUE(queue.is_empty());
}

TEST(TurnQueueTest, ASeriesOfStepsAfterAWaitGetsNoEarlierDeadline) {
  EXPECT_EQ(make_pace(100 * kMillisecond, 5, 500 * kMicrosecond).add_exchange(kEndTime), kEndTime + kMaxTurnSlack);
}

TEST(TurnQueueTest, NoTurnIsOvertakenAfterItsSlack) {
  TurnQueue queue;
  queue.add_turn(1, make_pace(10 * kSecond, 1, 0).add_exchange(kEndTime));
  queue.add_turn(2, make_pace(100 * kMicrosecond, 1, 0).add_exchange(kEndTime + kMaxTurnSlack));
  EXPECT_EQ(queue.take_turn(), 1);
}

}  // namespace
}  // namespace lomond
