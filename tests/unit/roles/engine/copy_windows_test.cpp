#include "roles/engine/copy_windows.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

class CopyWindowsTest : public testing::Test {
 protected:
  // The index of a window, its first slice and its end.
  using Range = std::tuple<std::size_t, SliceIndex, SliceIndex>;

  CopyWindowsTest() {
    for (CopyWindow& window : windows_) window.set_max_size(10);
  }

  std::optional<Range> move_session(std::size_t session_index, SliceIndex slice_index,
                                    std::uint32_t request_count = 1) {
    std::optional<WindowMembership>& membership = memberships_[session_index];
    membership = assign_window(windows_, membership, VenuePosition{slice_index, request_count});
    if (!membership) return std::nullopt;
    const CopyWindow& window = windows_.at(membership->window_index);
    return Range(membership->window_index, window.get_first_slice(), window.get_end_slice());
  }

  void end_session(std::size_t session_index) {
    memberships_[session_index] = assign_window(windows_, memberships_[session_index], std::nullopt);
  }

  CopyWindows windows_;
  std::map<std::size_t, std::optional<WindowMembership>> memberships_;
};

TEST_F(CopyWindowsTest, NearSessionsShareAWindow) {
  EXPECT_EQ(move_session(0, 4), Range(0, 4, 7));
  EXPECT_EQ(move_session(1, 9, 50), Range(0, 4, 12));
  EXPECT_EQ(move_session(0, 5), Range(0, 5, 12));
  end_session(0);
  EXPECT_EQ(move_session(1, 10), Range(0, 10, 13));
}

TEST_F(CopyWindowsTest, SessionThatArrivesBehindOrFarAheadGetsItsOwnWindowAtOnce) {
  move_session(0, 20, 500);
  EXPECT_EQ(move_session(1, 19, 0), Range(1, 19, 22));
  EXPECT_EQ(move_session(2, 40, 0), Range(2, 40, 43));
  EXPECT_EQ(move_session(1, 20, 500), Range(1, 20, 23));
}

TEST_F(CopyWindowsTest, BusiestSessionKeepsTheBooksWhenSessionsMoveApart) {
  move_session(0, 0, 5);
  move_session(1, 0, 50);
  move_session(2, 0, 20);
  EXPECT_EQ(move_session(2, 10, 20), Range(1, 10, 13));
  EXPECT_EQ(move_session(1, 10, 50), Range(0, 10, 13));
  EXPECT_EQ(move_session(0, 1, 5), Range(2, 1, 4));
}

// Beyond max_size, a window holds only the slice that is built ahead of its last session.
TEST_F(CopyWindowsTest, NoWindowExceedsTheMemoryBoundWhileSessionsMoveApart) {
  for (SliceIndex step = 0; step < 200; ++step) {
    for (std::uint32_t index = 0; index < 20; ++index) {
      move_session(index, step * (index + 1) / 20, 1 + index * 7 % 20);
      for (const CopyWindow& window : windows_) ASSERT_LE(window.get_end_slice() - window.get_first_slice(), 10U + 1);
    }
  }
}

TEST_F(CopyWindowsTest, ReconnectingSessionFindsItsBooks) {
  move_session(0, 20);
  const std::uint32_t generation = windows_[0].get_generation();
  end_session(0);
  EXPECT_EQ(move_session(0, 20), Range(0, 20, 23));
  EXPECT_EQ(windows_[0].get_generation(), generation);
  end_session(0);
  EXPECT_EQ(move_session(0, 5), Range(0, 5, 8));
  EXPECT_GT(windows_[0].get_generation(), generation);
}

TEST_F(CopyWindowsTest, SessionsOfARestartedHostEndInOneWindow) {
  for (SliceIndex step = 0; step < 8; ++step) {
    for (std::size_t index = 0; index < 60; ++index) move_session(index, 25 - index % 6 + step);
  }
  EXPECT_EQ(std::ranges::count(windows_, 0U, &CopyWindow::get_session_count), kMaxCopyWindowCount - 1);
}

TEST_F(CopyWindowsTest, SessionHasNoWindowWhileAllAreUsed) {
  for (std::size_t index = 0; index < kMaxCopyWindowCount; ++index) move_session(index, 100 * index);
  EXPECT_EQ(move_session(99, 50), std::nullopt);
  end_session(3);
  EXPECT_EQ(move_session(99, 51), Range(3, 51, 54));
}

}  // namespace
}  // namespace lomond
