#include "adapters/ring/ring_writer.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace lomond {
namespace {

// Shard s has partition s.
class RingWriterTest : public testing::Test {
 protected:
  static Bytes make_image(PartitionId partition, SliceIndex index) {
    return Bytes(index % 50 == 0 ? 200'000 : 1 + index * 997 % 30'000,
                 static_cast<std::uint8_t>(2 * index + partition));
  }

  bool publish_part(PartitionId partition, SliceIndex index, std::vector<PartitionFailure> failures = {}) {
    const Bytes image = make_image(partition, index);
    const std::span<std::uint8_t> memory = ring_.allocate_memory(partition, image.size());
    std::ranges::copy(image, memory.begin());
    BuiltSlice part{.view = {.info = {.index = index}}, .failures = std::move(failures)};
    part.view.partitions[partition] = memory;
    return ring_.publish_part(partition, part);
  }

  ByteSpan get_bytes(Extent extent) const {
    return {reinterpret_cast<const std::uint8_t*>(&ring_.get_header()) + extent.offset, extent.size};
  }

  const SliceDescriptor& get_descriptor(SliceIndex index) const {
    return *reinterpret_cast<const SliceDescriptor*>(get_bytes(ring_.get_header().descriptors[index]).data());
  }

  RingWriter ring_{2};
};

TEST_F(RingWriterTest, PublishesASliceWithItsLastPartAndTheFailuresOfAllParts) {
  EXPECT_FALSE(publish_part(1, 0, {{1, "lost"}}));
  EXPECT_FALSE(publish_part(1, 1));
  EXPECT_EQ(ring_.get_header().published_end, 0U);
  EXPECT_TRUE(publish_part(0, 0, {{0, "damaged"}}));
  EXPECT_EQ(ring_.get_header().published_end, 1U);
  EXPECT_EQ(decode_value<std::vector<PartitionFailure>>(get_bytes(get_descriptor(0).failures)).size(), 2U);
}

TEST_F(RingWriterTest, ReusesOnlyReleasedMemoryWhileOneShardIsAhead) {
  constexpr SliceIndex kShardLead = 7;
  constexpr SliceIndex kRetainedCount = 5;
  for (SliceIndex index = 0; index < kShardLead; ++index) publish_part(1, index);
  for (SliceIndex index = 0; index < 1000; ++index) {
    ASSERT_FALSE(publish_part(1, index + kShardLead));
    ASSERT_TRUE(publish_part(0, index));
    if (index < kRetainedCount) continue;
    const SliceDescriptor& oldest = get_descriptor(index - kRetainedCount);
    ASSERT_EQ(oldest.info.index, index - kRetainedCount);
    for (PartitionId partition = 0; partition < 2; ++partition) {
      ASSERT_TRUE(std::ranges::equal(get_bytes(oldest.images[partition]), make_image(partition, oldest.info.index)));
      ASSERT_LT(oldest.images[partition].offset, sizeof(RingHeader) + (4 << 20));
    }
    ring_.release_oldest_slice();
  }
}

TEST(RingWriter, RefusesASliceThatWouldOverwriteTheDescriptorOfARetainedOne) {
  RingWriter ring(1);
  BuiltSlice slice;
  for (SliceIndex& index = slice.view.info.index; index < kMaxRetainedSlices; ++index) ring.publish_part(0, slice);
  EXPECT_THROW(ring.publish_part(0, slice), Error);
}

}  // namespace
}  // namespace lomond
