#include "cluster/agent/meters/pace_meter.h"

#include <gtest/gtest.h>

#include <limits>

namespace lomond {
namespace {

TEST(PaceMeterTest, SlowestPositionOmitsFollowersAndSessionsThatStandStill) {
  using enum SessionMode;
  constexpr double kSealed = std::numeric_limits<double>::infinity();
  const std::vector modes{kFollow, kRun, kRun, kRun, kRun};
  PaceMeter meter;
  EXPECT_EQ(meter.find_slowest_position(kSecond), std::nullopt);
  meter.add_status(0, modes, {.session_positions = {1, 5, 7, std::nullopt, kSealed}}, kSecond);
  EXPECT_EQ(meter.find_slowest_position(kSecond), 5);
  meter.add_status(0, modes, {.session_positions = {2, 5, 8, std::nullopt, kSealed}}, 5 * kSecond);
  EXPECT_EQ(meter.find_slowest_position(5 * kSecond), 8);
}

TEST(PaceMeterTest, PacesOnlySmallMachinesThatTheControllerSelects) {
  const auto is_paced = [](bool must_pace_books, double core_count) {
    PacingTable table{.paced_core_count = 1};
    PaceMeter().update_table(table, {10, must_pace_books}, core_count, 0, kSecond);
    return table.paced_core_count > 0;
  };
  EXPECT_TRUE(is_paced(true, 1));
  EXPECT_FALSE(is_paced(false, 1));
  EXPECT_FALSE(is_paced(true, 8));
}

TEST(PaceMeterTest, SubtractsOnlyRecentWorkThatIsNotPaced) {
  PacingTable table{};
  PaceMeter meter;
  meter.update_table(table, {10, true}, 1, 9 * kSecond, 10 * kSecond);
  table.paced_cpu_time = 300 * kMillisecond;
  meter.update_table(table, {10, true}, 1, 9700 * kMillisecond, 11 * kSecond);
  EXPECT_NEAR(table.paced_core_count, 0.25, 1e-9);
}

}  // namespace
}  // namespace lomond
