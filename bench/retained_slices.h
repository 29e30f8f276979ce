#pragma once

#include <malloc.h>

#include "adapters/ring/ring_writer.h"
#include "runtime/delivery/rank_merger.h"
#include "tape/generator/tape_generator.h"
#include "tests/support/memory_slice_source.h"

namespace lomond {

// The slices of 0.5% of a night, in a host's shared memory. Any number of sessions can read them from the start.
class RetainedSlices final : public SliceSource {
 public:
  RetainedSlices() {
    copy_slices();
    malloc_trim(0);
  }

  const SliceView& get_slice(SliceIndex index) override { return views_[index]; }
  void release_slices(SliceIndex /*index*/) override {}
  SliceIndex find_slice(Timestamp /*time*/) override { return 0; }
  Bytes fetch_snapshot(PartitionId /*partition*/, Timestamp time) override {
    throw Error("no snapshot exists at time={}", time);
  }

 private:
  void copy_slices() {
    Bytes tape;
    generate_tape({4'000'000, 2'000, 1}, TapeCompression::kNone, 1, [&](ByteSpan bytes) { append_bytes(tape, bytes); });
    MemorySliceSource slices(std::move(tape), 512 * 1024);
    const auto listings = slices.get_slice(slices.get_slice_count() - 1).listings;
    listings_.assign(listings.begin(), listings.end());
    while (views_.size() < slices.get_slice_count()) {
      SliceView& view = views_.emplace_back(slices.get_slice(views_.size()));
      view.listings = std::span(listings_).first(view.listings.size());
      for (ByteSpan& image : view.partitions) {
        std::uint8_t* copy = blocks_.emplace_back(ring_.allocate_block(image.size())).get();
        image = {copy, std::ranges::copy(image, copy).out};
      }
      rank_events(view);
    }
  }

  RingWriter ring_;
  std::vector<RingBlock> blocks_;
  std::vector<Listing> listings_;
  std::vector<SliceView> views_;
};

}  // namespace lomond
