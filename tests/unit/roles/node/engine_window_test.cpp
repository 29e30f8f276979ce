#include "roles/node/engine_window.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(EngineWindowTest, FollowsOnlyTheSlowestConsumerAndNeverMovesBack) {
  SliceDemand demand{kNoSlice};
  for (const SliceDemand consumer : {SliceDemand{12, 40}, {10, 11}, {10, 19}}) demand.merge_demand(consumer);
  const EngineWindow window = advance_window({}, demand, 4);
  EXPECT_EQ(window, (EngineWindow{10, 19}));
  EXPECT_EQ(advance_window(window, {0, 1}, 4), window);
}

TEST(EngineWindow, MergedDemandIsThatOfTheSlowestConsumersInAnyOrder) {
  std::vector<SliceDemand> demands{{kNoSlice, 0}, {3, 4}, {3, 9}, {5, 50}};
  do {
    SliceDemand merged{kNoSlice};
    for (const SliceDemand& demand : demands) merged.merge_demand(demand);
    ASSERT_EQ(merged.low, 3U);
    ASSERT_EQ(merged.end, 9U);
  } while (std::ranges::next_permutation(demands, {}, &SliceDemand::end).found);
}

TEST(EngineWindow, GrowsForASlowestConsumerThatWaitsBeyondIt) {
  EXPECT_EQ(advance_window({}, {3, 4}, 8), (EngineWindow{3, 11}));
  EXPECT_EQ(advance_window({}, {3, 40}, 8), (EngineWindow{3, 40}));
}

TEST(EngineWindow, StaysWhenAConsumerRestartsOrAllHaveFinished) {
  const EngineWindow window{10, 30};
  EXPECT_EQ(advance_window(window, {0, 1}, 8), window);
  EXPECT_EQ(advance_window(window, {kNoSlice}, 8), window);
}

TEST(EngineWindow, ReportIsUrgentOnlyIfTheWindowMayDependOnIt) {
  const DemandReport sent_report{.demand = {12, 13}};
  EXPECT_FALSE(is_report_urgent(sent_report, {.demand = {14, 17}, .is_waiting = true}, {10, 16}));
  EXPECT_TRUE(is_report_urgent(sent_report, {.demand = {14, 17}}, {12, 18}));
  EXPECT_TRUE(is_report_urgent(sent_report, {.demand = {11, 13}}, {10, 16}));
  EXPECT_TRUE(is_report_urgent(sent_report, {.demand = {kNoSlice}}, {10, 16}));
  EXPECT_TRUE(is_report_urgent(sent_report, {.demand = {14, 15}, .trailing_low = 12}, {10, 16}));
}

TEST(EngineWindow, MoveReachesOnlyEnginesAndTheSlowestHostsAtOnce) {
  const NodeSpec host{.role = Role::kHost, .holds_window = true};
  const NodeSpec gateway{.role = Role::kGateway};
  EXPECT_EQ(get_window_delay({.role = Role::kEngine}, {}, {10, 16}, {11, 17}), 0);
  EXPECT_EQ(get_window_delay(host, {.demand = {11, 12}}, {10, 16}, {11, 17}), 0);
  EXPECT_EQ(get_window_delay(host, {.demand = {12, 13}}, {10, 16}, {11, 17}), kWindowCoalescingDelay);
  EXPECT_EQ(get_window_delay(gateway, {}, {10, 16}, {11, 17}), kNever);
  EXPECT_EQ(get_window_delay(gateway, {}, {10, 16}, {10, 16, {.epoch = 1}}), 0);
}

// Each host advances by a slice in each second, at a time of its own. Returns the polls and the slices that the window
// is behind after a minute.
std::pair<int, SliceIndex> poll_hosts(std::uint32_t host_count) {
  constexpr Duration kDuration = 60 * kSecond;
  HostPoller poller(host_count);
  EngineWindow window;
  std::vector<EngineWindow> sent_windows(host_count);
  std::vector<DemandReport> reports(host_count);
  int poll_count = 0;
  for (Timestamp now = 0; now <= kDuration; now += 50 * kMillisecond) {
    SliceDemand demand{kNoSlice};
    for (std::uint32_t host = 0; host < host_count; ++host) {
      if (poller.request_poll(reports[host], sent_windows[host], window, now) == 0) {
        sent_windows[host] = window;
        ++poll_count;
      }
      const DemandReport report{{static_cast<SliceIndex>((now + host * kSecond / host_count) / kSecond)}};
      if (is_report_urgent(reports[host], report, sent_windows[host])) reports[host] = report;
      demand.merge_demand(reports[host].demand);
    }
    window = advance_window(window, demand, 6);
  }
  return {poll_count, kDuration / kSecond - window.base};
}

TEST(EngineWindow, FollowsIndependentHostsWithABoundedNumberOfPolls) {
  EXPECT_EQ(poll_hosts(10).second, 0U);
  for (const std::uint32_t host_count : {300U, 1'000U}) {
    const auto [poll_count, lag] = poll_hosts(host_count);
    EXPECT_LE(poll_count, (4 * 60 + 1) * HostPoller::kMaxPollsPerPeriod) << host_count;
    EXPECT_LE(lag, 2 + host_count / (2 * HostPoller::kMaxPollsPerPeriod)) << host_count;
  }
  EXPECT_EQ(HostPoller(1).request_poll({.demand = {12, 13}}, {10, 16}, {11, 17}, 0), kNever);
}

}  // namespace
}  // namespace lomond
