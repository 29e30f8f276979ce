#include "io/scheduler/idle_meter.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(IdleMeterTest, CountsOnlyTheTimeSinceThePreviousCall) {
  IdleMeter meter;
  meter.measure_idle_share({.busy = 500, .idle = 10});
  EXPECT_EQ(meter.measure_idle_share({.busy = 650, .idle = 60}), 0.25);
  EXPECT_EQ(meter.measure_idle_share({.busy = 650, .idle = 60}), 1);
}

}  // namespace
}  // namespace lomond
