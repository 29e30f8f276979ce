#include "runtime/delivery/feed_checksums.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(FeedChecksums, KeepsEvenlySpacedSamplesOfALongSession) {
  FeedChecksums checksums;
  for (std::uint64_t mark_count = 1; mark_count <= 1000; ++mark_count) {
    checksums.current.add_event(mark_count, 1);
    checksums.add_sample_if_due(mark_count * kMarkInterval);
  }
  ASSERT_EQ(checksums.samples.size(), 62U);
  for (std::size_t index = 0; index < 62; ++index) EXPECT_EQ(checksums.samples[index].sum, 16 * (index + 1));
}

}  // namespace
}  // namespace lomond
