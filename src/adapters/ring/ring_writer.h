// The host's side of the slice ring.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "adapters/ring/slice_ring.h"
#include "feed/storage/slice_builder.h"
#include "io/process.h"

namespace lomond {

// A block returns to the ring with its last reference.
using RingBlock = std::shared_ptr<std::uint8_t>;

// Keeps a complete slice's memory.
struct RingSlice {
  SliceIndex index = 0;
  Extent descriptor;
  std::vector<RingBlock> blocks;
  std::size_t size = 0;  // Of its images and descriptor.
};

// All members are thread-safe. It must outlive its blocks.
class RingWriter {
 public:
  explicit RingWriter(std::function<std::size_t()> get_budget = [] { return SIZE_MAX; });

  int get_descriptor() const { return file_.get(); }
  RingHeader& get_header() const { return *mapping_.get_data<RingHeader>(); }
  Extent get_extent(ByteSpan bytes) const;
  std::size_t get_used_size() const { return used_size_; }
  // Returns the size up to which a host keeps slices that no worker needs yet. It leaves room in the ring for a window
  // that long delays enlarge.
  std::size_t get_memory_budget() const { return std::min(size_ / 2, get_budget_()); }

  // Allocates `size` more bytes of pages now instead of at their first use, or as many as the ring has.
  void reserve_memory(std::size_t size);
  // Throws Error if the ring is full.
  RingBlock allocate_block(std::size_t size);
  // `listings` starts at the start of the tape.
  void store_listings(std::span<const Listing> listings);
  // The window's workers may need retained_count earlier slices. The caller must notify RingWindow::slice_signal.
  void publish_slice(WindowIndex window_index, const RingSlice& slice, std::size_t retained_count) const;

  void add_catalog_entry(const SliceInfo& info);
  void start_clock(const TapeClock& clock);

 private:
  void allocate_pages(std::size_t end_offset);
  void free_range(std::size_t offset, std::size_t size);
  void release_pages();

  std::size_t size_;
  std::function<std::size_t()> get_budget_;
  FileDescriptor file_;
  SharedMapping mapping_;
  std::atomic<std::size_t> used_size_ = 0;
  std::mutex mutex_;  // Guards the remaining members.
  std::size_t listing_count_ = 0;
  // Sizes by offset. First fit keeps reusing the same pages, which workers have already mapped.
  std::map<std::size_t, std::size_t> free_ranges_;
  std::size_t allocated_end_;      // The file has no memory from this offset on.
  std::size_t growth_budget_ = 0;  // The budget when allocated_end_ last grew.
};

// Stores slices that have one part per shard. Shards have disjoint partitions, and each adds its parts in order, from a
// thread of its own. All members are thread-safe.
class SliceAssembler {
 public:
  SliceAssembler(RingWriter& ring, std::size_t shard_count) : ring_(ring), shards_(shard_count) {}

  // The memory belongs to the shard's next part. Throws Error if the ring is full.
  std::span<std::uint8_t> allocate_memory(std::size_t shard_index, std::size_t size);
  // Returns the slice if this part completes it.
  std::optional<RingSlice> add_part(std::size_t shard_index, const BuiltSlice& part);

 private:
  struct alignas(64) ShardMemory {
    std::mutex mutex;
    std::vector<RingBlock> blocks;       // Those that the next part may use.
    std::span<std::uint8_t> free_bytes;  // Of the last block.
  };

  struct PartialSlice {
    std::array<Extent, kPartitionCount> images;
    std::vector<RingBlock> blocks;
    std::vector<PartitionFailure> failures;
    std::size_t part_count = 0;
  };

  Extent store_bytes(std::size_t shard_index, ByteSpan bytes);
  void take_blocks(std::size_t shard_index, PartialSlice& slice);

  RingWriter& ring_;
  std::vector<ShardMemory> shards_;
  std::mutex mutex_;  // Guards partial_slices_.
  std::map<SliceIndex, PartialSlice> partial_slices_;
};

}  // namespace lomond
