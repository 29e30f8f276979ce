// A host's source of chunks: the engines on the live path, and otherwise the journal.
#pragma once

#include "adapters/ring/slice_ring.h"
#include "cluster/nodes/feed_network.h"
#include "cluster/nodes/flow_window.h"
#include "feed/feed_client.h"

namespace lomond {

// All members are thread-safe.
class HostFeed {
 public:
  HostFeed(NodeContext& context, bool has_ticks) : context_(context), has_ticks_(has_ticks) {}

  void set_clock(const TapeClock& clock) { clock_.set_clock(clock); }
  // On the live path, it must precede open_source.
  void set_first_window_base(SliceIndex base) { first_window_base_ = base; }
  // The engines supply the slices from first_live_slice on. The result belongs to the thread of `store`.
  std::unique_ptr<ChunkSource> open_source(JournalStore& store, SliceIndex first_slice, SliceIndex first_live_slice,
                                           WindowIndex window_index);
  // Adds the packet gaps that the sources have recovered to the node's status.
  void annotate_gaps(const SliceManifest& manifest);

 private:
  NodeContext& context_;
  const bool has_ticks_;
  SharedClock clock_;
  SliceIndex first_window_base_ = 0;
  std::mutex mutex_;  // Guards gaps_.
  std::vector<RecoveredGap> gaps_;
};

}  // namespace lomond
