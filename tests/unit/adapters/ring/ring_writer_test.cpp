#include "adapters/ring/ring_writer.h"

#include <gtest/gtest.h>

#include <deque>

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
    const std::span<std::uint8_t> memory = assembler_.allocate_memory(partition, image.size());
    std::ranges::copy(image, memory.begin());
    BuiltSlice part{.view = {.info = {.index = index}}, .failures = std::move(failures)};
    part.view.partitions[partition] = memory;
    const std::optional<RingSlice> slice = assembler_.add_part(partition, part);
    if (!slice) return false;
    ring_.publish_slice(kMainWindow, *slice, retained_.size());
    retained_.push_back(*slice);
    return true;
  }

  ByteSpan get_bytes(Extent extent) const {
    return {reinterpret_cast<const std::uint8_t*>(&ring_.get_header()) + extent.offset, extent.size};
  }

  const SliceDescriptor& get_descriptor(SliceIndex index) const {
    return *reinterpret_cast<const SliceDescriptor*>(get_bytes(window_.descriptors[index]).data());
  }

  bool has_intact_images(SliceIndex index) const {
    const SliceDescriptor& descriptor = get_descriptor(index);
    return descriptor.info.index == index &&
           std::ranges::equal(get_bytes(descriptor.images[0]), make_image(0, index)) &&
           std::ranges::equal(get_bytes(descriptor.images[1]), make_image(1, index));
  }

  RingWriter ring_;
  const RingWindow& window_ = ring_.get_header().windows[kMainWindow];
  SliceAssembler assembler_{ring_, 2};
  std::deque<RingSlice> retained_;
};

TEST_F(RingWriterTest, PublishesASliceWithItsLastPartAndTheFailuresOfAllParts) {
  EXPECT_FALSE(publish_part(1, 0, {{1, "lost"}}));
  EXPECT_FALSE(publish_part(1, 1));
  EXPECT_EQ(window_.published_end, 0U);
  EXPECT_TRUE(publish_part(0, 0, {{0, "damaged"}}));
  EXPECT_EQ(window_.published_end, 1U);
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
    ASSERT_TRUE(has_intact_images(index - kRetainedCount));
    for (PartitionId partition = 0; partition < 2; ++partition) {
      ASSERT_LT(oldest.images[partition].offset, sizeof(RingHeader) + (4 << 20));
    }
    retained_.pop_front();
  }
}

TEST_F(RingWriterTest, KeepsAReferencedSliceWhileLaterOnesInItsBlocksAreReleased) {
  for (SliceIndex index = 1; index < 200; ++index) {
    publish_part(1, index);
    publish_part(0, index);
    retained_.resize(1);
  }
  EXPECT_TRUE(has_intact_images(1));
}

TEST(RingWriter, RefusesASliceThatWouldOverwriteTheDescriptorOfARetainedOne) {
  const RingWriter ring;
  ring.publish_slice(kMainWindow, {kMaxRetainedSlices - 1}, kMaxRetainedSlices - 1);
  EXPECT_THROW(ring.publish_slice(kMainWindow, {kMaxRetainedSlices}, kMaxRetainedSlices), Error);
}

}  // namespace
}  // namespace lomond
