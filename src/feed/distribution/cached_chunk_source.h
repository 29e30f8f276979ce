// Reads the journalled feed through a publisher's cache.
#pragma once

#include <deque>

#include "feed/distribution/cache_client.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {

// It copies each record, and checks the decoded chunk against the manifest. A difference throws Error.
class CachedChunkSource final : public DescribingChunkSource {
 public:
  // `store` supplies the manifests if the publisher no longer holds them. thread_count is for decompression.
  CachedChunkSource(JournalStore& store, const EndpointResolver& resolve_cache, const SecretKey& key,
                    SliceIndex first_slice, std::size_t thread_count);

  const SliceManifest* read_manifest() override;
  SliceChunks read_chunks(const ChunkSelection& selection) override;
  std::vector<SelectedChunkInfo> describe_chunks(const ChunkSelection& selection) override;

 private:
  // The result is valid until the next call.
  template <typename Reply>
  Reply fetch_reply(const CacheRequest& request);
  ChunkReply fetch_chunks(const ChunkSelection& selection, ChunkRequestKind kind);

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

// Returns the verified selected messages of the chunks `infos`.
ChunkArray decode_chunk_reply(const ChunkReply& reply, const std::vector<ChunkInfo>& infos,
                              const ChunkSelection& selection, std::size_t thread_count);
// Describes the selected messages of the manifest's chunks. Throws Error if the reply is not from those chunks.
std::vector<SelectedChunkInfo> describe_chunk_reply(const ChunkReply& reply, const SliceManifest& manifest,
                                                    const ChunkSelection& selection);

}  // namespace lomond
