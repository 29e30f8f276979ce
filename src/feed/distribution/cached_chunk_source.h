// Reads the journalled feed through a publisher's cache.
#pragma once

#include <deque>

#include "feed/distribution/cache_client.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {

// It copies each record, and checks the decoded chunk against the manifest. A difference throws Error.
class CachedChunkSource final : public ChunkSource {
 public:
  // `store` supplies the manifests if the publisher no longer holds them. thread_count is for decompression.
  CachedChunkSource(JournalStore& store, const EndpointResolver& resolve_cache, const SecretKey& key,
                    SliceIndex first_slice, std::size_t thread_count);

  const SliceManifest* read_manifest() override;
  SliceChunks read_chunks(const PartitionSet& partitions) override;

 private:
  // The result is valid until the next call.
  template <typename Reply>
  Reply fetch_reply(const CacheRequest& request);

  JournalStore& store_;
  SliceIndex next_slice_;
  const std::size_t thread_count_;
  EventLoop loop_;
  CacheClient client_;
  Bytes reply_frame_;
  std::deque<SliceManifest> manifests_;  // From next_slice_.
  std::optional<JournalChunkSource> journal_manifests_;
  SliceManifest manifest_;
};

// Returns the verified chunks `infos`.
ChunkArray decode_chunk_reply(const ChunkReply& reply, const std::vector<ChunkInfo>& infos, std::size_t thread_count);

}  // namespace lomond
