#include "adapters/ring/ring_writer.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <deque>

#include "adapters/ring/ring_source.h"
#include "base/codec.h"
#include "feed/storage/journal_slice_source.h"
#include "tests/support/memory_store.h"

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

TEST(RingSource, FetchesTheLiveSnapshotsOfAllSelectedPartitionsTogether) {
  RingWriter ring;
  const std::vector<Listing> listings{{0, Symbol("A"), 1}, {0, Symbol("B"), 2}, {0, Symbol("C"), 3}};
  const SliceInfo info{.is_last = true};
  const RingSlice slice = SliceAssembler(ring, 1).add_part(0, {.view = {info, listings}}).value();
  ring.publish_slice(kMainWindow, slice, 0);
  ring.add_catalog_entry(info);
  std::vector<PartitionSet> requests;
  const auto fetch_snapshots = [&](const PartitionSet& partitions, Timestamp) {
    requests.push_back(partitions);
    ChunkArray snapshots;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition)
      snapshots[partition] = encode_value(partition);
    return snapshots;
  };
  const SymbolSelection selection{false, {Symbol("A"), Symbol("C")}};
  MemoryStore store;
  JournalSliceSource journal_slices(store, ReadMode::kCommitted, selection, false);
  const auto page = std::make_unique<WorkerPage>();
  RingSource source(ring.get_header(), *page, -1, journal_slices, {selection, false, fetch_snapshots});
  source.get_slice(0);
  for (const PartitionId partition : {0, 1, 3}) EXPECT_EQ(source.fetch_snapshot(partition, 0), encode_value(partition));
  EXPECT_EQ(requests, std::vector{PartitionSet().set(0).set(1).set(3)});
}

TEST(RingWriter, RefusesASliceThatWouldOverwriteTheDescriptorOfARetainedOne) {
  const RingWriter ring;
  ring.publish_slice(kMainWindow, {kMaxRetainedSlices - 1}, kMaxRetainedSlices - 1);
  EXPECT_THROW(ring.publish_slice(kMainWindow, {kMaxRetainedSlices}, kMaxRetainedSlices), Error);
}

TEST(RingMemoryTest, ReturnsPagesOnlyAfterItsBudgetHasFallen) {
  constexpr std::size_t kBlockSize = 4 * kHugePageSize;
  std::size_t budget = 4 * kBlockSize;
  RingWriter ring([&] { return budget; });
  const auto count_resident_blocks = [&] {
    struct stat status{};
    fstat(ring.get_descriptor(), &status);
    return static_cast<std::size_t>(status.st_blocks) * 512 / kBlockSize;
  };
  const auto allocate_blocks = [&](std::size_t count) {
    std::vector<RingBlock> blocks;
    while (blocks.size() < count)
      std::fill_n(blocks.emplace_back(ring.allocate_block(kBlockSize)).get(), kBlockSize, 7);
    return blocks;
  };
  allocate_blocks(6);
  EXPECT_EQ(count_resident_blocks(), 6);
  std::vector<RingBlock> blocks = allocate_blocks(4);
  budget = kBlockSize;
  blocks.pop_back();
  EXPECT_EQ(count_resident_blocks(), 3);
  EXPECT_EQ(blocks.back().get()[kBlockSize - 1], 7);
  blocks.clear();
  EXPECT_EQ(count_resident_blocks(), 1);
}

}  // namespace
}  // namespace lomond
