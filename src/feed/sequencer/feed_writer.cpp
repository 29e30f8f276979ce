#include "feed/sequencer/feed_writer.h"

#include "base/codec.h"
#include "feed/storage/chunk_codec.h"
#include "feed/storage/journal_chunk_source.h"
#include "journal/stream_seal.h"

namespace lomond {
namespace {

constexpr char kTapeHashStream[] = "feed/tape-hash";

bool have_equal_bytes(ByteSpan left, ByteSpan right) { return std::ranges::equal(left, right); }

// Another build of the program may compress a chunk to other bytes.
bool have_equal_chunks(ByteSpan stored_record, ByteSpan record) {
  return !stored_record.empty() && decode_chunk(stored_record) == decode_chunk(record);
}

// Ticks only pace the messages, and an earlier build may have cut them differently. Checkpoints follow from the chunks.
bool have_equal_slices(ByteSpan stored_record, ByteSpan record) {
  SliceManifest manifest = decode_manifest(record);
  SliceManifest stored_manifest = decode_manifest(stored_record);
  manifest.ticks = std::move(stored_manifest.ticks);
  manifest.checkpoint = std::move(stored_manifest.checkpoint);
  return have_equal_bytes(stored_record, encode_manifest(manifest));
}

// Requires a complete catalog. The manifests are not in the result.
std::vector<std::string> list_feed_streams(const Catalog& catalog) {
  std::vector<std::string> streams{kTapeHashStream};
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (catalog.get_next_sequence(partition) > 1) streams.push_back(get_chunk_stream(partition));
  }
  if (catalog.find_checkpoint(catalog.get_slice_count())) streams.emplace_back(kCheckpointStream);
  return streams;
}

}  // namespace

bool check_feed_seals(JournalStore& store, ReadMode mode) {
  const auto are_sealed = [&](const std::vector<std::string>& streams) {
    std::vector<std::unique_ptr<RecordSource>> sources;
    sources.reserve(streams.size());
    for (const std::string& stream : streams) sources.push_back(store.open_source(stream, kIndexAfterAllRecords, mode));
    return std::ranges::all_of(sources,
                               [](const auto& source) { return !source->read_record() && source->is_sealed(); });
  };
  if (!are_sealed({kManifestStream})) return false;
  Catalog catalog;
  for (JournalChunkSource source(store, mode); !catalog.is_complete();) catalog.add_manifest(source.require_manifest());
  return are_sealed(list_feed_streams(catalog));
}

std::optional<std::uint64_t> read_journalled_tape_hash(JournalStore& store) {
  const auto source = store.open_source(kTapeHashStream, 0, ReadMode::kCommitted);
  const std::optional<ByteSpan> record = source->read_record();
  if (!record) return std::nullopt;
  Decoder decoder(*record);
  if (const auto version = decoder.read<std::uint8_t>(); version != kFeedFormatVersion) {
    throw Error("{} has format version {}; expected {}", kTapeHashStream, version, kFeedFormatVersion);
  }
  return decoder.read_last<std::uint64_t>();
}

FeedWriter::FeedWriter(JournalStore& store)
    : store_(store),
      inherited_manifest_count_(get_sink(kManifestStream).get_record_count()),
      inherited_slice_count_(count_intact_slices()) {}

SliceIndex FeedWriter::count_intact_slices() {
  JournalChunkSource source(store_, ReadMode::kCommitted);
  for (SliceIndex index = 0; index < inherited_manifest_count_; ++index) {
    const SliceManifest& manifest = source.require_manifest();
    std::vector<const RecordSink*> sinks(manifest.chunks.size());
    std::ranges::transform(manifest.chunks, sinks.begin(),
                           [this](const ChunkInfo& chunk) { return &get_sink(get_chunk_stream(chunk.partition)); });
    if (std::ranges::any_of(sinks, [index](const RecordSink* sink) { return sink->get_record_count() <= index; }))
      return index;
    if (!manifest.checkpoint.empty() &&
        get_sink(kCheckpointStream).get_record_count() <= manifest.checkpoint.back().record_index)
      return index;
  }
  return inherited_manifest_count_;
}

RecordSink& FeedWriter::get_sink(const std::string& stream) {
  std::unique_ptr<RecordSink>& sink = sinks_[stream];
  if (!sink) sink = store_.start_opening_sink(stream, StreamClass::kBulk);
  return *sink;
}

// Pads the stream with empty records up to `index`, so an idle partition costs nothing until its next chunk.
bool FeedWriter::write_record(const std::string& stream, std::uint64_t index, ByteSpan record,
                              RecordComparator are_equal) {
  RecordSink& sink = get_sink(stream);
  if (index < sink.get_record_count()) {
    if (are_equal == nullptr) return true;
    const std::unique_ptr<RecordSource> source = store_.open_source(stream, index, ReadMode::kCommitted);
    const std::optional<ByteSpan> stored_record = source->read_record();
    if (!stored_record) throw Error("{}: record {} is missing", stream, index);
    return are_equal(*stored_record, record);
  }
  while (sink.get_record_count() < index) sink.append_record({});
  sink.append_record(record);
  return true;
}

bool FeedWriter::write_tape_hash(std::uint64_t hash) {
  const bool is_equal = write_record(kTapeHashStream, 0, encode_value(kFeedFormatVersion, hash), have_equal_bytes);
  get_sink(kTapeHashStream).seal_stream();
  return is_equal;
}

bool FeedWriter::write_slice(const EncodedSlice& slice) {
  if (!append_slice(slice)) return false;
  commit_slices();
  return true;
}

bool FeedWriter::append_slice(const EncodedSlice& slice) {
  const SliceManifest& manifest = slice.manifest;
  const SliceIndex index = manifest.info.index;
  Bytes manifest_record = encode_manifest(manifest);
  // A stored manifest has the hashes of the slice, so it must match before any lost record is replaced.
  const bool has_manifest = index < inherited_manifest_count_;
  if (has_manifest && !write_record(kManifestStream, index, manifest_record, have_equal_slices)) return false;
  if (index >= inherited_slice_count_) {
    const RecordComparator are_equal = has_manifest ? nullptr : have_equal_chunks;
    // Opening every stream before the first append overlaps the round trips.
    for (const ChunkInfo& chunk : manifest.chunks) get_sink(get_chunk_stream(chunk.partition));
    for (const ChunkInfo& chunk : manifest.chunks) {
      const Bytes& record = slice.chunk_records[chunk.partition];
      if (!write_record(get_chunk_stream(chunk.partition), index, record, are_equal)) return false;
    }
    for (const auto& [partition, record_index, hash] : manifest.checkpoint) {
      if (!write_record(kCheckpointStream, record_index, slice.snapshot_records[partition], are_equal)) {
        return false;
      }
    }
  }
  if (!has_manifest) unwritten_manifests_.push_back(std::move(manifest_record));
  return true;
}

void FeedWriter::commit_slices() {
  for (const auto& [stream, sink] : sinks_) sink->wait_for_commit();
  RecordSink& sink = get_sink(kManifestStream);
  for (const Bytes& record : std::exchange(unwritten_manifests_, {})) sink.append_record(record);
  sink.wait_for_commit();
}

void FeedWriter::seal_feed(const Catalog& catalog) {
  for (const std::string& stream : list_feed_streams(catalog)) get_sink(stream).seal_stream();
  get_sink(kManifestStream).seal_stream();
}

}  // namespace lomond
