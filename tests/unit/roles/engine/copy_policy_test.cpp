#include "roles/engine/copy_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// Returns whether partition 7 is copied after slice_count equal slices.
bool add_equal_slices(CopyPolicy& policy, int slice_count, std::uint32_t message_count, Duration benefit) {
  for (int index = 0; index < slice_count; ++index) {
    policy.add_demand({7, benefit});
    policy.add_slice(std::array{ChunkInfo{.partition = 7, .message_count = message_count}});
  }
  return policy.get_partitions()[7];
}

TEST(CopyPolicyTest, CopiesAPartitionOnlyWhileItsRequestsOutweighItsMessages) {
  CopyPolicy policy;
  EXPECT_FALSE(add_equal_slices(policy, 100, 10'000, kMillisecond / 2));
  EXPECT_TRUE(add_equal_slices(policy, 5, 10'000, 20 * kMillisecond));
  EXPECT_TRUE(add_equal_slices(policy, 5, 10'000, 0));
  EXPECT_FALSE(add_equal_slices(policy, 5, 200'000, kMillisecond));
}

TEST(CopyPolicyTest, OnlyAFailoverExceedsTheMemoryBound) {
  CopyPolicy policy;
  EXPECT_FALSE(add_equal_slices(policy, 100, 400'000, 10 * kSecond));
  policy.require_partition(7);
  EXPECT_TRUE(add_equal_slices(policy, 10, 400'000, 0));
  EXPECT_FALSE(add_equal_slices(policy, 40, 400'000, 0));
}

}  // namespace
}  // namespace lomond
