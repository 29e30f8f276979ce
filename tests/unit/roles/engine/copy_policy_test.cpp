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

class CopyWindowTest : public testing::Test {
 protected:
  using Range = std::pair<SliceIndex, SliceIndex>;

  Range move_session(std::size_t index, std::optional<VenuePosition> position) {
    window_.move_session(std::exchange(positions_[index], position), position, 10);
    return {window_.get_first_slice(), window_.get_end_slice()};
  }

  CopyWindow window_;
  std::array<std::optional<VenuePosition>, 3> positions_;
};

TEST_F(CopyWindowTest, CoversAllSessionsThatFit) {
  EXPECT_EQ(move_session(0, VenuePosition{4, 1}), Range(4, 7));
  EXPECT_EQ(move_session(1, VenuePosition{9, 50}), Range(4, 12));
  EXPECT_EQ(move_session(0, VenuePosition{5, 1}), Range(5, 12));
  EXPECT_EQ(move_session(0, std::nullopt), Range(9, 12));
  EXPECT_EQ(move_session(1, std::nullopt), Range(9, 12));
}

TEST_F(CopyWindowTest, FollowsTheBusiestSessionIfOthersAreFarAway) {
  move_session(0, VenuePosition{0, 5});
  EXPECT_EQ(move_session(1, VenuePosition{30, 50}), Range(30, 33));
  EXPECT_EQ(move_session(2, VenuePosition{60, 20}), Range(30, 33));
  EXPECT_EQ(move_session(0, VenuePosition{1, 60}), Range(30, 33)) << "a restore needs a much busier session";
  EXPECT_EQ(move_session(0, VenuePosition{2, 200}), Range(2, 5));
}

TEST_F(CopyWindowTest, WaitsForARestartedSession) {
  move_session(0, VenuePosition{20, 50});
  EXPECT_EQ(move_session(1, VenuePosition{17, 0}), Range(20, 23));
  EXPECT_EQ(move_session(0, VenuePosition{22, 50}), Range(20, 25));
  EXPECT_EQ(move_session(1, VenuePosition{21, 50}), Range(21, 25));
}

}  // namespace
}  // namespace lomond
