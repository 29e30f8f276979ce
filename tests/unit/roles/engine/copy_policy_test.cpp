#include "roles/engine/copy_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

class CopyPolicyTest : public testing::Test {
 protected:
  CopyPolicyTest() { policy_.add_listings(std::array{Listing{.locate = 7}}); }

  // Returns whether locate 7 is copied after slice_count equal slices.
  bool add_equal_slices(int slice_count, std::uint32_t message_count, Duration benefit) {
    for (int index = 0; index < slice_count; ++index) {
      if (benefit > 0) policy_.add_demands(std::array{CopyDemand{7, benefit}});
      if (policy_.get_locates()[7]) policy_.record_image(7, message_count);
      policy_.advance_to_slice(++slice_index_);
    }
    return policy_.get_locates()[7];
  }

  CopyPolicy policy_{10'000};
  SliceIndex slice_index_ = 0;
};

TEST_F(CopyPolicyTest, CopiesAnInstrumentOnlyWhileItsRequestsOutweighItsMessages) {
  EXPECT_FALSE(add_equal_slices(100, 10'000, kMillisecond / 2));
  EXPECT_TRUE(add_equal_slices(5, 10'000, 20 * kMillisecond));
  EXPECT_TRUE(add_equal_slices(5, 10'000, 0));
  EXPECT_FALSE(add_equal_slices(5, 200'000, kMillisecond));
  EXPECT_EQ(policy_.get_locates().count(), 0U);
}

TEST_F(CopyPolicyTest, RequiredInstrumentStaysWhileItHasRequests) {
  policy_.require_instrument(7);
  EXPECT_TRUE(add_equal_slices(1000, 400'000, 1));
  EXPECT_TRUE(add_equal_slices(CopyPolicy::kMaxIdleSliceCount - 2, 400'000, 0));
  EXPECT_FALSE(add_equal_slices(1, 400'000, 0));
}

TEST_F(CopyPolicyTest, NeverCopiesAnUnlistedLocate) {
  policy_.add_demands(std::array{CopyDemand{3, kSecond}, CopyDemand{9, kSecond}});
  policy_.require_instrument(0);
  EXPECT_TRUE(policy_.get_locates().none());
}

TEST_F(CopyPolicyTest, FirstSliceNeedsNoRestore) { EXPECT_TRUE(add_equal_slices(1, 10'000, 3 * kMillisecond)); }

TEST_F(CopyPolicyTest, InstrumentThatWasTooBusyIsCopiedAgainLater) {
  add_equal_slices(20, 400'000, 5 * kMillisecond);
  EXPECT_FALSE(policy_.get_locates()[7]);
  EXPECT_TRUE(add_equal_slices(200, 10'000, 5 * kMillisecond));
}

}  // namespace
}  // namespace lomond
