// The host's side of the slice ring.
#pragma once

#include <map>
#include <mutex>

#include "adapters/ring/slice_ring.h"
#include "feed/slice_builder.h"
#include "io/process.h"

namespace lomond {

// A slice has one part per shard. Shards have disjoint partitions, and each publishes its parts in order, from a thread
// of its own. All members are thread-safe.
class RingWriter {
 public:
  explicit RingWriter(std::size_t shard_count);

  int get_descriptor() const { return file_.get(); }
  RingHeader& get_header() const { return *mapping_.get_data<RingHeader>(); }

  // The memory belongs to the shard's next part. Throws Error if the ring is full.
  std::span<std::uint8_t> allocate_memory(std::size_t shard_index, std::size_t size);
  // Returns whether this part completes its slice. The caller must then notify RingHeader::slice_signal.
  bool publish_part(std::size_t shard_index, const BuiltSlice& part);
  // Requires that it is complete.
  void release_oldest_slice();

  void add_catalog_entry(const SliceInfo& info);
  void start_clock(const TapeClock& clock);

 private:
  struct alignas(64) ShardMemory {
    std::mutex mutex;
    std::span<std::uint8_t> block;
    std::size_t used_size = 0;
    std::vector<Extent> full_blocks;  // No part after the next one uses them.
  };

  struct StoredSlice {
    std::array<Extent, kPartitionCount> images;
    std::vector<Extent> blocks;  // Freed with the slice.
    std::vector<PartitionFailure> failures;
    std::size_t part_count = 0;
  };

  std::span<std::uint8_t> allocate_block(std::size_t size);
  Extent get_extent(ByteSpan bytes) const;
  Extent store_bytes(std::size_t shard_index, ByteSpan bytes);

  std::size_t size_;
  FileDescriptor file_;
  SharedMapping mapping_;
  std::vector<ShardMemory> shards_;
  std::size_t listing_count_ = 0;
  std::mutex mutex_;  // Guards the remaining members.
  // Sizes by offset. First fit keeps reusing the same pages, which workers have already mapped.
  std::map<std::size_t, std::size_t> free_ranges_;
  std::map<SliceIndex, StoredSlice> slices_;
  std::size_t allocated_end_;  // The file has no memory from this offset on.
};

}  // namespace lomond
