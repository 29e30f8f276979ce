// A host's flow control: when it may build the next slice, and when the ring may release the oldest.
#pragma once

#include <condition_variable>
#include <deque>

#include "adapters/ring/ring_writer.h"
#include "cluster/host/worker_pool.h"

namespace lomond {

// All members are thread-safe.
class HostWindow {
 public:
  HostWindow(NodeContext& context, RingWriter& ring, bool has_ticks);

  void set_demand(const PoolDemand& demand);
  // Returns the journal slices that the workers' ticks and venues need. It cannot be left to the thread that builds
  // ticks, which may be waiting for the window to move.
  SliceDemand convert_tick_demand(const PoolDemand& demand);

  // Returns the journal slice at which the feed starts, or kNoSlice if all workers have finished.
  SliceIndex wait_for_first_slice();
  // Releases slices until `index` is within the window. Returns false when all workers have finished.
  bool wait_for_space(SliceIndex index);
  // Required for each slice that the ring has published, in order.
  void retain_slice(const SliceManifest& manifest);

  // On the wall clock, delays a `sim` or `replay` host after a slice, until end_throttling.
  void throttle_slice();
  void end_throttling();

 private:
  struct RetainedSlice {
    SliceInfo info;
    double progress = 0;
    std::uint64_t message_count = 0;
    SliceDemand journal_slices;  // Of a tick: from its start through the next later tick.
  };

  void release_slice(const RetainedSlice& slice);

  NodeContext& context_;
  RingWriter& ring_;
  const bool has_ticks_;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable demand_changed_;
  bool is_throttled_;
  PoolDemand demand_{.slices = {}};
  std::deque<RetainedSlice> retained_;
  SliceDemand tick_demand_;  // Of the last released tick.
};

}  // namespace lomond
