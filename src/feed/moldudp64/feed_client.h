// A host's side of the live feed.
#pragma once

#include <thread>

#include "feed/feed_config.h"
#include "feed/storage/journal_chunk_source.h"
#include "io/network/channel.h"

namespace lomond {

struct FeedClientConfig {
  FeedNetwork network;
  SecretKey key{};
  // Returns an engine's control and re-request endpoint. Called on the receive thread.
  std::function<Endpoint(std::uint32_t engine_index)> resolve_engine;
  SliceIndex first_slice = 0;  // Of the journal.
  PacketFaultConfig faults;
  std::size_t max_buffer_size = std::size_t{512} << 20;  // For messages beyond the current slice.
  std::function<void(const RecoveredGap&)> on_gap;       // Optional. Called from read_chunks.
  // If set, the network's only engine is a publisher, which sends the selected messages of each slice on request. This
  // source, which must also be manifest_source, then supplies the hashes of those messages.
  std::shared_ptr<DescribingChunkSource> publisher_source;
  std::uint32_t publisher_index = 0;
  // Optional. It starts at first_slice, and supplies the manifests instead of the journal.
  std::shared_ptr<ChunkSource> manifest_source;
};

// Takes manifests from the journal and messages from the engines, on a receive thread of its own. With a pacing clock,
// each tick is one slice, and slices are numbered from 0 whatever first_slice is.
class FeedClient final : public ChunkSource {
 public:
  // Uses `store` in read_manifest only.
  FeedClient(JournalStore& store, FeedClientConfig config);
  ~FeedClient() override;

  const SliceManifest* read_manifest() override;
  SliceChunks read_chunks(const ChunkSelection& selection) override;

 private:
  class EngineLink;

  const SliceManifest* read_tick_manifest();
  EngineLink& get_link(PartitionId partition);

  FeedClientConfig config_;
  const std::shared_ptr<ChunkSource> manifest_source_;
  const SliceManifest* slice_manifest_ = nullptr;
  SliceManifest tick_manifest_;
  std::size_t next_tick_index_ = 0;  // Within slice_manifest_.
  SliceIndex tick_count_ = 0;
  Timestamp tick_due_time_ = 0;
  EventLoop loop_;
  std::vector<std::unique_ptr<EngineLink>> links_;  // By engine; null until needed.
  bool is_stopping_ = false;                        // Belongs to the receive thread.
  std::thread receive_thread_;
};

}  // namespace lomond
