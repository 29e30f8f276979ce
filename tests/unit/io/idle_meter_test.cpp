#include "io/idle_meter.h"

#include <gtest/gtest.h>

#include <sstream>

namespace lomond {
namespace {

TEST(IdleMeterTest, CountsOnlyItsCoresSinceThePreviousCall) {
  IdleMeter meter({1, 10});
  meter.measure_idle_share(
      std::istringstream("cpu  1 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0\ncpu1 500 0 0 0 0 0 0\ncpu10 0 0 0 0 0 0 0\n"));
  const std::string text =
      "cpu  10 0 0 0 0 0 0\ncpu0 0 0 0 100 0 0 0\ncpu1 550 10 10 20 10 0 0\ncpu10 70 0 0 20 0 5 5\nintr 1\n";
  EXPECT_EQ(meter.measure_idle_share(std::istringstream(text)), 0.25);
  EXPECT_EQ(meter.measure_idle_share(std::istringstream(text)), 1);
}

}  // namespace
}  // namespace lomond
