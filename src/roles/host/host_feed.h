// A host's source of chunks: MoldUDP64 on the live path, and otherwise the journalled feed.
#pragma once

#include <condition_variable>

#include "adapters/ring/slice_ring.h"
#include "feed/moldudp64/feed_client.h"
#include "roles/node/engine_window.h"
#include "roles/node/feed_network.h"

namespace lomond {

// All members are thread-safe.
class HostFeed {
 public:
  HostFeed(NodeContext& context, bool has_ticks) : context_(context), has_ticks_(has_ticks) {}

  void set_window(const EngineWindow& window);
  // On the live path, it must precede open_source.
  void set_first_window_base(SliceIndex base) { first_window_base_ = base; }
  SliceIndex get_first_window_base() const { return first_window_base_; }
  // Sockets supply the live slices from first_live_slice on. With a publisher, they start no earlier than
  // delivered_end, below which the sessions only repeat their streams. The result belongs to the thread of `store`.
  std::unique_ptr<ChunkSource> open_source(JournalStore& store, SliceIndex first_slice, SliceIndex first_live_slice,
                                           SliceIndex delivered_end, WindowIndex window_index);
  // Adds the packet gaps that the sources have recovered to the node's status.
  void annotate_gaps(const SliceManifest& manifest);

 private:
  FeedClientConfig make_client_config();
  void wait_for_engines(SliceIndex index);

  NodeContext& context_;
  const bool has_ticks_;
  const bool uses_publisher_ = are_hosts_independent(context_);
  SharedClock clock_;
  SliceIndex first_window_base_ = 0;
  std::mutex mutex_;  // Guards the remaining members.
  SliceIndex window_end_ = 0;
  std::condition_variable window_changed_;
  std::vector<RecoveredGap> gaps_;
};

}  // namespace lomond
