#include "feed/distribution/cached_chunk_source.h"

namespace lomond {

CachedChunkSource::CachedChunkSource(JournalStore& store, const EndpointResolver& resolve_cache, const SecretKey& key,
                                     SliceIndex first_slice, std::size_t thread_count)
    : store_(store),
      next_slice_(first_slice),
      thread_count_(thread_count),
      client_(loop_, resolve_cache, key, [this](ByteSpan frame) { reply_frame_.assign(frame.begin(), frame.end()); }) {}

template <typename Reply>
Reply CachedChunkSource::fetch_reply(const CacheRequest& request) {
  client_.send_request(request);
  while (client_.has_request()) loop_.run_once();
  return decode_value<Reply>(reply_frame_);
}

const SliceManifest* CachedChunkSource::read_manifest() {
  if (manifest_.info.is_last) return nullptr;
  if (manifests_.empty() && !journal_manifests_) {
    const auto reply = fetch_reply<ManifestReply>(ManifestRequest{next_slice_});
    std::ranges::transform(reply.records, std::back_inserter(manifests_), decode_manifest);
    if (manifests_.empty()) journal_manifests_.emplace(store_, ReadMode::kFollow, next_slice_);
  }
  if (journal_manifests_) manifests_.push_back(journal_manifests_->require_manifest());
  manifest_ = std::move(manifests_.front());
  manifests_.pop_front();
  LOMOND_CHECK(manifest_.info.index == next_slice_, "read manifest {}; expected {}", manifest_.info.index, next_slice_);
  ++next_slice_;
  return &manifest_;
}

SliceChunks CachedChunkSource::read_chunks(const PartitionSet& partitions) {
  const auto reply =
      fetch_reply<ChunkReply>(ChunkRequest{manifest_.info.index, partitions, get_partitions(manifest_.chunks)});
  return {decode_chunk_reply(reply, manifest_.select_chunks(partitions), thread_count_)};
}

ChunkArray decode_chunk_reply(const ChunkReply& reply, const std::vector<ChunkInfo>& infos, std::size_t thread_count) {
  ChunkViews records;
  for (const ChunkRecord& record : reply.records) records.at(record.partition) = record.bytes;
  return decode_slice_records(reply.slice_index, infos, records, thread_count);
}

}  // namespace lomond
