#include "feed/journal_chunk_source.h"

#include "feed/chunk_codec.h"
#include "feed/chunk_tasks.h"

namespace lomond {

std::string get_chunk_stream(PartitionId partition) { return fmt::format("feed/partition-{:03}", partition); }

Catalog read_catalog(JournalStore& store, ReadMode mode, SliceIndex slice_count) {
  Catalog catalog;
  JournalChunkSource source(store, mode);
  while (catalog.get_slice_count() < slice_count) catalog.add_manifest(source.require_manifest());
  return catalog;
}

JournalChunkSource::JournalChunkSource(JournalStore& store, ReadMode mode, SliceIndex first_slice,
                                       std::size_t thread_count)
    : store_(store), mode_(mode), next_slice_(first_slice), thread_count_(thread_count) {}

const SliceManifest* JournalChunkSource::read_manifest() {
  if (!manifest_source_) manifest_source_ = store_.open_source(kManifestStream, next_slice_, mode_);
  const std::optional<ByteSpan> record = manifest_.info.is_last ? std::nullopt : manifest_source_->read_record();
  if (!record) return nullptr;
  manifest_ = decode_manifest(*record);
  if (manifest_.info.index != next_slice_) {
    throw Error("{}: record {} describes slice {}", kManifestStream, next_slice_, manifest_.info.index);
  }
  ++next_slice_;
  return &manifest_;
}

const SliceManifest& JournalChunkSource::require_manifest() {
  if (read_manifest() == nullptr) throw Error("the journalled feed ends before slice {}", next_slice_);
  return manifest_;
}

SliceChunks JournalChunkSource::read_chunks(const PartitionSet& partitions) {
  const std::vector<ChunkInfo> infos = manifest_.select_chunks(partitions);
  // Opening every stream before the first read overlaps the round trips.
  for (const ChunkInfo& info : infos) {
    if (!streams_[info.partition].source) open_chunk_stream(info.partition);
  }
  SliceChunks result;
  for (const ChunkInfo& info : infos) append_bytes(result.chunks[info.partition], read_chunk_record(info.partition));
  run_chunk_tasks(infos, thread_count_, [&](const ChunkInfo& info) {
    Bytes& chunk = result.chunks[info.partition];
    try {
      chunk = decode_chunk(chunk);
      if (!info.matches_bytes(chunk)) throw Error("the chunk does not match its manifest");
    } catch (const Error& error) {
      throw Error("{}: record {}: {}", get_chunk_stream(info.partition), manifest_.info.index, error.what());
    }
  });
  return result;
}

void JournalChunkSource::open_chunk_stream(PartitionId partition) {
  const SliceIndex index = manifest_.info.index;
  streams_[partition] = {store_.open_source(get_chunk_stream(partition), index, mode_), index};
}

// Skips the empty records of the slices in which the partition was idle.
ByteSpan JournalChunkSource::read_chunk_record(PartitionId partition) {
  ChunkStream& stream = streams_[partition];
  for (bool is_reopened = false;; is_reopened = true) {
    while (const std::optional<ByteSpan> record = stream.source->read_record()) {
      if (stream.next_index++ == manifest_.info.index) return *record;
    }
    if (is_reopened) throw Error("{}: record {} is missing", get_chunk_stream(partition), manifest_.info.index);
    // A kCommitted source that was opened before the manifest committed can end too early.
    open_chunk_stream(partition);
  }
}

}  // namespace lomond
