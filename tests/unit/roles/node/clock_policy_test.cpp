#include "roles/node/clock_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

std::unique_ptr<const ClockPolicy> make_test_policy(ClockMode clock) {
  return make_clock_policy({.clock = clock, .wall = {.speed = 10, .start_time = kSecond, .end_time = 9 * kSecond}});
}

TEST(ClockPolicy, VirtualTimeIgnoresTheWallClockSettings) {
  const auto policy = make_test_policy(ClockMode::kVirtual);
  SequencerConfig config;
  policy->configure_sequencer(config, [](SliceIndex) {});
  EXPECT_TRUE(config.wait_for_window);
  EXPECT_EQ(config.end_time, kNever);
  EXPECT_EQ(config.tick_duration, 0);
  EXPECT_FALSE(policy->is_start_pending(TapeClock()));
  EXPECT_FALSE(policy->make_pacing_clock({}));
}

TEST(ClockPolicy, WallClockScalesTicksByItsSpeed) {
  const auto policy = make_test_policy(ClockMode::kWall);
  SequencerConfig config;
  policy->configure_sequencer(config, [](SliceIndex) {});
  EXPECT_EQ(config.tick_start_time, kSecond);
  EXPECT_EQ(config.end_time, 9 * kSecond);
  EXPECT_EQ(config.tick_duration, 10 * WallClockConfig().tick);
  EXPECT_TRUE(policy->is_start_pending(TapeClock()));
  EXPECT_FALSE(policy->is_start_pending({.epoch = 1}));
  EXPECT_EQ(policy->make_pacing_clock({}).value().speed, 10);
}

TEST(ClockPolicy, OnlyTheWallClockStampsOrdersAndItKeepsEarlierStamps) {
  std::array orders{TimedOrder{100}, TimedOrder{kNever}};
  Timestamp watermark = 200;
  make_test_policy(ClockMode::kVirtual)->stamp_arrivals({.origin = 500}, orders, watermark);
  EXPECT_EQ(watermark, 200);
  EXPECT_EQ(orders[1].arrival_time, kNever);
  // The second clock is that of another gateway, which is behind.
  for (const Timestamp time : {500, 400}) {
    make_test_policy(ClockMode::kWall)->stamp_arrivals({.origin = time}, orders, watermark);
    EXPECT_EQ(watermark, 500);
    EXPECT_EQ(orders[0].arrival_time, 100);
    EXPECT_EQ(orders[1].arrival_time, 500);
  }
}

}  // namespace
}  // namespace lomond
