// Fetches the live feed outside the engines' window, over TCP.
#pragma once

#include "cluster/supervisor/node_table.h"
#include "feed/moldudp64/feed_messages.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {

class ReloadClient {
 public:
  explicit ReloadClient(const ClusterDirectory& directory)
      : directory_(directory), engines_(directory.get_shape().engines) {}

  // Requires distinct partitions. Waits for as long as an engine is unreachable.
  ChunkArray fetch_chunks(const std::vector<FeedReloadRequest>& requests);

 private:
  ChannelClient& get_engine(PartitionId partition);

  const ClusterDirectory& directory_;
  EventLoop loop_;
  std::vector<std::unique_ptr<ChannelClient>> engines_;  // Null until needed.
  std::vector<FeedReloadRequest> pending_requests_;
  ChunkArray chunks_;
};

// Takes manifests from the journal and chunks from the engines.
class ReloadedChunkSource final : public ChunkSource {
 public:
  ReloadedChunkSource(JournalStore& store, const ClusterDirectory& directory, SliceIndex first_slice)
      : manifests_(store, ReadMode::kFollow, first_slice), client_(directory) {}

  const SliceManifest* read_manifest() override { return manifest_ = manifests_.read_manifest(); }
  SliceChunks read_chunks(const ChunkSelection& selection) override;

 private:
  JournalChunkSource manifests_;
  const SliceManifest* manifest_ = nullptr;
  ReloadClient client_;
};

}  // namespace lomond
