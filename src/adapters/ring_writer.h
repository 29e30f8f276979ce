// The host's side of the slice ring.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "adapters/slice_ring.h"
#include "feed/slice_builder.h"
#include "io/process.h"

namespace lomond {

// One thread publishes and releases slices; another may add to the catalog, and a third start the clock.
class RingWriter {
 public:
  RingWriter();

  int get_descriptor() const { return file_.get(); }
  RingHeader& get_header() const { return *mapping_.get_data<RingHeader>(); }

  // Thread-safe. The memory belongs to the next slice that is published. Throws Error if the ring is full.
  std::span<std::uint8_t> allocate_memory(std::size_t size);
  void publish_slice(const BuiltSlice& slice);
  void release_oldest_slice();

  void add_catalog_entry(const SliceInfo& info);
  void start_clock(const TapeClock& clock);

 private:
  Extent get_extent(ByteSpan bytes) const;
  Extent store_bytes(ByteSpan bytes);

  FileDescriptor file_;
  SharedMapping mapping_;
  std::mutex mutex_;
  // Sizes by offset. First fit keeps reusing the same pages, which workers have already mapped.
  std::map<std::size_t, std::size_t> free_ranges_;
  std::vector<Extent> next_extents_;
  std::deque<std::vector<Extent>> published_extents_;
  std::size_t listing_count_ = 0;
};

}  // namespace lomond
