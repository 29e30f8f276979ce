#include "feed/distribution/cached_chunk_source.h"

namespace lomond {
namespace {

ChunkViews get_reply_records(const ChunkReply& reply) {
  ChunkViews records;
  for (const ChunkRecord& record : reply.records) records.at(record.partition) = record.bytes;
  return records;
}

}  // namespace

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

ChunkReply CachedChunkSource::fetch_chunks(const ChunkSelection& selection, ChunkRequestKind kind) {
  return fetch_reply<ChunkReply>(ChunkRequest{manifest_.info.index, selection, get_partitions(manifest_.chunks), kind});
}

SliceChunks CachedChunkSource::read_chunks(const ChunkSelection& selection) {
  return {decode_chunk_reply(fetch_chunks(selection, ChunkRequestKind::kMessages),
                             manifest_.select_chunks(selection.get_partitions()), selection, thread_count_)};
}

std::vector<SelectedChunkInfo> CachedChunkSource::describe_chunks(const ChunkSelection& selection) {
  return describe_chunk_reply(fetch_chunks(selection, ChunkRequestKind::kHashes), manifest_, selection);
}

ChunkArray decode_chunk_reply(const ChunkReply& reply, const std::vector<ChunkInfo>& infos,
                              const ChunkSelection& selection, std::size_t thread_count) {
  return decode_slice_records(reply.slice_index, infos, get_reply_records(reply), selection, thread_count);
}

std::vector<SelectedChunkInfo> describe_chunk_reply(const ChunkReply& reply, const SliceManifest& manifest,
                                                    const ChunkSelection& selection) {
  const ChunkViews records = get_reply_records(reply);
  std::vector<SelectedChunkInfo> infos;
  for (const ChunkInfo& chunk : manifest.select_chunks(selection.get_partitions())) {
    infos.push_back(describe_selected_messages(records[chunk.partition], chunk, selection));
  }
  return infos;
}

}  // namespace lomond
