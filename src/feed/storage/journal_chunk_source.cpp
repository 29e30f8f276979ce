#include "feed/storage/journal_chunk_source.h"

namespace lomond {
namespace {

// A source has usually prefetched this many, and a new one costs two round trips.
constexpr std::uint64_t kMaxSkippedSnapshots = 32;

Bytes decode_record(ByteSpan record, PartitionId partition, std::uint64_t hash, const ChunkSelection& selection,
                    std::string_view stream, std::uint64_t record_index) {
  try {
    return decode_selected_messages(record, partition, hash, selection);
  } catch (const Error& error) {
    throw Error("{}: record {}: {}", stream, record_index, error.what());
  }
}

// Returns whether the record exists now. After a rebuild, a running cluster's sequencer writes lost records again.
bool wait_for_record(JournalStore& store, const std::string& stream, std::uint64_t index) try {
  store.read_records({&stream, 1}, index);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

std::string get_chunk_stream(PartitionId partition) { return fmt::format("feed/partition-{:03}", partition); }

ChunkArray decode_slice_records(SliceIndex index, const std::vector<ChunkInfo>& infos, const ChunkViews& records,
                                const ChunkSelection& selection, std::size_t thread_count) {
  ChunkArray chunks;
  run_chunk_tasks(records, get_partitions(infos), thread_count, [&](PartitionId partition) {
    const auto info = std::ranges::find(infos, partition, &ChunkInfo::partition);
    if (info == infos.end()) return;
    chunks[partition] =
        decode_record(records[partition], partition, info->hash, selection, get_chunk_stream(partition), index);
  });
  return chunks;
}

Catalog read_catalog(JournalStore& store, ReadMode mode, SliceIndex slice_count) {
  Catalog catalog;
  extend_catalog(catalog, store, mode, slice_count);
  return catalog;
}

void extend_catalog(Catalog& catalog, JournalStore& store, ReadMode mode, SliceIndex slice_count) {
  JournalChunkSource source(store, mode, catalog.get_slice_count());
  while (catalog.get_slice_count() < slice_count) catalog.add_manifest(source.require_manifest());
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
  if (read_manifest() != nullptr) return manifest_;
  if (!manifest_.info.is_last && wait_for_record(store_, kManifestStream, next_slice_)) {
    manifest_source_.reset();
    if (read_manifest() != nullptr) return manifest_;
  }
  throw Error("the journalled feed ends before slice {}", next_slice_);
}

SliceChunks JournalChunkSource::read_chunks(const ChunkSelection& selection) {
  const std::vector<ChunkInfo> infos = manifest_.select_chunks(selection.get_partitions());
  // Opening every stream before the first read overlaps the round trips.
  for (const ChunkInfo& info : infos) {
    if (!streams_[info.partition].source) open_chunk_stream(info.partition);
  }
  ChunkViews records;
  for (const ChunkInfo& info : infos) records[info.partition] = read_chunk_record(info.partition);
  return {decode_slice_records(manifest_.info.index, infos, records, selection, thread_count_)};
}

ChunkArray JournalChunkSource::read_checkpoint(const ChunkSelection& selection) {
  const PartitionSet partitions = selection.get_partitions();
  ChunkArray snapshots;
  ChunkStream stream;
  for (const auto& [partition, record_index, hash] : manifest_.checkpoint) {
    if (!partitions[partition]) continue;
    if (!stream.source || record_index - stream.next_index > kMaxSkippedSnapshots) {
      stream = {store_.open_source(kCheckpointStream, record_index, mode_), record_index};
    }
    std::optional<ByteSpan> record;
    for (; stream.next_index <= record_index; ++stream.next_index) record = stream.source->read_record();
    if (!record && wait_for_record(store_, kCheckpointStream, record_index)) {
      stream = {store_.open_source(kCheckpointStream, record_index, mode_), record_index + 1};
      record = stream.source->read_record();
    }
    if (!record) throw Error("{}: record {} is missing", kCheckpointStream, record_index);
    append_bytes(snapshots[partition], *record);
  }
  run_chunk_tasks(
      snapshots, get_partitions(manifest_.checkpoint) & partitions, thread_count_, [&](PartitionId partition) {
        const SnapshotInfo& info = *std::ranges::find(manifest_.checkpoint, partition, &SnapshotInfo::partition);
        snapshots[partition] =
            decode_record(snapshots[partition], partition, info.hash, selection, kCheckpointStream, info.record_index);
      });
  return snapshots;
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
    // A kCommitted source that was opened before the manifest committed can also end too early.
    if (is_reopened || !wait_for_record(store_, get_chunk_stream(partition), manifest_.info.index))
      throw Error("{}: record {} is missing", get_chunk_stream(partition), manifest_.info.index);
    open_chunk_stream(partition);
  }
}

}  // namespace lomond
