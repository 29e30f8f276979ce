// A worker's side of the slice ring.
#pragma once

#include <functional>
#include <map>

#include "adapters/ring/slice_ring.h"
#include "feed/storage/manifest.h"
#include "runtime/delivery/listing_filter.h"

namespace lomond {

// Returns the journal slice to which venue time `time` belongs. While the sequencer has not reached it, waits and
// passes rising lower bounds to on_bound.
SliceIndex find_journal_slice(const RingHeader& ring, Timestamp time,
                              const std::function<void(SliceIndex)>& on_bound = {});

class RingSource final : public SliceSource {
 public:
  struct Options {
    SymbolSelection selection;
    bool has_ticks = false;  // The ring holds the wall clock's ticks instead of the journal's slices.
    std::function<ChunkArray(const PartitionSet&, Timestamp)> fetch_live_snapshots;  // Live path only.
    bool is_predictor = false;
  };

  // A write to host_wakeup makes the host read `page`; a host with ticks also polls it. A recovering worker reads the
  // slices that its predecessor released from journal_slices.
  RingSource(const RingHeader& ring, WorkerPage& page, int host_wakeup, SliceSource& journal_slices, Options options);

  // Throws HaltError if one of the selected instruments has an unrecoverable gap.
  const SliceView& get_slice(SliceIndex index) override;
  // The host omits the index where it expects no matching. If it was wrong, journal_slices supplies the slice.
  const SliceView& get_indexed_slice(SliceIndex index) override;
  void release_slices(SliceIndex index) override;
  // Releases the slices before the result, so that waiting for a late start holds no one up.
  // Before the wall clock has started, it returns the first tick, because no later one can arrive.
  SliceIndex find_slice(Timestamp time) override;
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override;
  void change_snapshot_memory(const std::function<void()>& change) override {
    journal_slices_.change_snapshot_memory(change);
  }

  // The remaining members serve the wall clock.
  const RingHeader& get_ring() const { return ring_; }
  void retain_venue_slices(SliceIndex index);
  // Returns the ring, unless a predecessor has released some of it. The workers of a restarted host thus share its
  // books.
  SliceSource& select_recovery_source() { return first_ring_slice_ == 0 ? *this : journal_slices_; }
  TapeClock wait_for_clock();
  // Returns the time before which the ring has every feed message, after waiting up to `timeout` for it to change.
  Timestamp poll_feed_end_time(Duration timeout);

 private:
  ByteSpan get_bytes(Extent extent) const;
  const SliceDescriptor& wait_for_slice(SliceIndex index);
  Bytes take_live_snapshot(PartitionId partition, Timestamp time);
  void check_failures(const SliceDescriptor& descriptor, std::span<const Listing> listings);
  void wake_host() const;

  const RingHeader& ring_;
  WorkerPage& page_;
  int host_wakeup_;
  SliceSource& journal_slices_;
  Options options_;
  CheckedWord& low_;  // This and end_ are members of page_.
  CheckedWord& end_;
  ListingFilter listing_filter_;
  SliceIndex first_ring_slice_;
  SliceIndex first_live_slice_;
  std::map<SliceIndex, SliceView> views_;
  std::map<std::pair<Timestamp, PartitionId>, Bytes> live_snapshots_;  // Fetched with an earlier partition.
  SliceIndex polled_end_;
  Timestamp feed_end_time_ = 0;
};

}  // namespace lomond
