#include "cluster/nodes/flow_window.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(FlowWindow, MergedDemandIsThatOfTheSlowestConsumersInAnyOrder) {
  std::vector<SliceDemand> demands{{kNoSlice, 0}, {3, 4}, {3, 9}, {5, 50}};
  do {
    SliceDemand merged{kNoSlice};
    for (const SliceDemand& demand : demands) merged.merge_demand(demand);
    ASSERT_EQ(merged.low, 3U);
    ASSERT_EQ(merged.end, 9U);
  } while (std::ranges::next_permutation(demands, {}, &SliceDemand::end).found);
}

TEST(FlowWindow, GrowsForASlowestConsumerThatWaitsBeyondIt) {
  EXPECT_EQ(advance_window({}, {3, 4}, 8), (FlowWindow{3, 11}));
  EXPECT_EQ(advance_window({}, {3, 40}, 8), (FlowWindow{3, 40}));
}

TEST(FlowWindow, StaysWhenAConsumerRestartsOrAllHaveFinished) {
  const FlowWindow window{10, 30};
  EXPECT_EQ(advance_window(window, {0, 1}, 8), window);
  EXPECT_EQ(advance_window(window, {kNoSlice}, 8), window);
}

}  // namespace
}  // namespace lomond
