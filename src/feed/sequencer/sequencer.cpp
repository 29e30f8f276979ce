#include "feed/sequencer/sequencer.h"

#include <future>

#include "base/hash.h"
#include "book/partition_normalizer.h"
#include "feed/sequencer/feed_writer.h"
#include "feed/sequencer/slice_copier.h"
#include "feed/storage/book_restore.h"
#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {
namespace {

// Starting a thread costs as much as processing a smaller slice.
constexpr std::uint32_t kMinPipelinedMessages = 1024;
// With fewer threads, compressing takes longer than reading and cutting together.
constexpr std::size_t kMinReadAheadThreadCount = 4;
constexpr std::size_t kReadAheadSizePerMessage = 16;  // Half a slice.

std::unique_ptr<SliceSupplier> open_slice_supplier(const SequencerConfig& config) {
  if (config.earlier_store != nullptr)
    return std::make_unique<SliceCopier>(*config.earlier_store, config.selection, config.thread_count);
  CutterConfig cutter{config.tape_path,       config.slice_messages, config.end_time,          config.tick_duration,
                      config.tick_start_time, config.max_chunk_size, config.busy_tick_duration};
  if (config.thread_count >= kMinReadAheadThreadCount)
    cutter.read_ahead_size = kReadAheadSizePerMessage * config.slice_messages;
  return std::make_unique<SliceCutter>(cutter);
}

// A pipeline of four stages: reading and cutting, which are serial; validating and compressing, by partition; and
// writing. It always cuts from the start and compares the inherited slices, so the whole feed follows from the bytes
// that it has hashed.
class Sequencer {
 public:
  Sequencer(JournalStore& store, const SequencerConfig& config)
      : config_(config), writer_(store), supplier_(open_slice_supplier(config)) {
    restore_checkpoint(store);
  }

  std::uint64_t write_feed() {
    const bool is_pipelined = config_.thread_count > 1 && config_.slice_messages >= kMinPipelinedMessages;
    const std::launch policy = is_pipelined ? std::launch::async : std::launch::deferred;
    const auto cut_next = [this] { return supplier_->cut_slice(); };
    std::future<CutSlice> cut_slice = std::async(policy, cut_next);
    // The slices of a batch commit together. It grows with the lead that the sequencer can have over its readers.
    const auto encode_batch = [&](SliceIndex first_index) {
      std::vector<EncodedSlice> batch;
      while (batch.size() < std::min<std::size_t>(config_.max_batch_slices, 1 + first_index / 4)) {
        const CutSlice slice = cut_slice.get();
        if (!slice.manifest.info.is_last) cut_slice = std::async(policy, cut_next);
        batch.push_back(encode_slice(slice));
        if (slice.manifest.info.is_last) break;
      }
      return batch;
    };
    std::future<std::vector<EncodedSlice>> next_batch = std::async(policy, encode_batch, 0);
    std::uint64_t message_count = 0;
    while (!catalog_.is_complete()) {
      const std::vector<EncodedSlice> batch = next_batch.get();
      const SliceInfo& last = batch.back().manifest.info;
      if (!last.is_last) next_batch = std::async(policy, encode_batch, last.index + 1);
      // A truncated file must not end the sessions. The data after end_time, however, must not delay a served venue.
      if (last.is_last && config_.end_time == kNever) write_tape_hash();
      for (const EncodedSlice& slice : batch) write_slice(slice);
      writer_.commit_slices();
      message_count = batch.back().manifest.message_count;
    }
    if (config_.end_time != kNever) write_tape_hash();
    writer_.seal_feed(catalog_);
    return message_count;
  }

 private:
  PartitionNormalizer& get_normalizer(PartitionId partition) {
    std::optional<PartitionNormalizer>& normalizer = normalizers_[partition];
    return normalizer ? *normalizer : normalizer.emplace(SymbolSelection{.is_all = true}, false);
  }

  void restore_checkpoint(JournalStore& store) {
    const SliceIndex slice_count = writer_.get_inherited_slice_count();
    const auto checkpoint = read_catalog(store, ReadMode::kCommitted, slice_count).find_checkpoint(slice_count);
    if (!checkpoint) return;
    restored_slice_count_ = *checkpoint + 1;
    catalog_ = read_catalog(store, ReadMode::kCommitted, restored_slice_count_);
    restore_books(store, catalog_, restored_slice_count_, PartitionSet().set(), config_.thread_count,
                  [this](PartitionId partition, ByteSpan chunk) { get_normalizer(partition).apply_chunk(chunk); });
    const SliceManifest manifest = JournalChunkSource(store, ReadMode::kCommitted, *checkpoint).require_manifest();
    snapshot_count_ = manifest.checkpoint.back().record_index + 1;
  }

  EncodedSlice encode_slice(const CutSlice& slice) {
    const SliceInfo& info = slice.manifest.info;
    if (info.index < restored_slice_count_) return {slice.manifest};
    const bool has_checkpoint =
        config_.checkpoint_slices > 0 && !info.is_last && (info.index + 1) % config_.checkpoint_slices == 0;
    const auto encode_record = [&](ByteSpan chunk) {
      return info.index < writer_.get_inherited_slice_count() ? Bytes() : encode_chunk(chunk, config_.compression);
    };
    PartitionSet idle_partitions;
    for (PartitionId partition = 0; has_checkpoint && partition < kPartitionCount; ++partition) {
      idle_partitions[partition] = normalizers_[partition] && slice.chunks[partition].empty();
    }

    EncodedSlice encoded{slice.manifest};
    std::mutex mutex;
    std::optional<InconsistentMessageError> first_error;
    run_chunk_tasks(slice.chunks, idle_partitions, config_.thread_count, [&](PartitionId partition) {
      try {
        get_normalizer(partition).apply_chunk(slice.chunks[partition]);
      } catch (const InconsistentMessageError& error) {
        const std::scoped_lock lock(mutex);
        if (!first_error || error.get_key() < first_error->get_key()) first_error = error;
        return;
      }
      encoded.chunk_records[partition] = encode_record(slice.chunks[partition]);
      if (!has_checkpoint) return;
      const Bytes snapshot = get_normalizer(partition).write_checkpoint();
      encoded.snapshot_records[partition] = encode_record(snapshot);
      const SnapshotInfo snapshot_info{.partition = partition, .hash = hash_bytes(snapshot)};
      const std::scoped_lock lock(mutex);
      encoded.manifest.checkpoint.push_back(snapshot_info);
    });
    if (first_error)
      throw_tape_error(config_.tape_path, slice.find_position(first_error->get_key()), first_error->what());

    std::ranges::sort(encoded.manifest.checkpoint, {}, &SnapshotInfo::partition);
    for (SnapshotInfo& snapshot : encoded.manifest.checkpoint) snapshot.record_index = snapshot_count_++;
    return encoded;
  }

  void write_slice(const EncodedSlice& slice) {
    const SliceIndex index = slice.manifest.info.index;
    if (config_.wait_for_window && index >= writer_.get_inherited_slice_count()) config_.wait_for_window(index);
    if (!writer_.append_slice(slice)) {
      throw InputError(
          "{}: slice {} differs from the journal; the tape or its settings have changed since the run started",
          config_.tape_path.string(), index);
    }
    // Only the stored manifests of restored slices have their checkpoints.
    if (slice.manifest.info.index >= restored_slice_count_) catalog_.add_manifest(slice.manifest);
  }

  void write_tape_hash() {
    const std::uint64_t hash = supplier_->finish_tape();
    if (hash == config_.expected_tape_hash.value_or(hash) && writer_.write_tape_hash(hash)) return;
    throw InputError("the tape {} changed during the run; restore it and choose another --output",
                     config_.tape_path.string());
  }

  const SequencerConfig& config_;
  FeedWriter writer_;
  Catalog catalog_;  // Of the written slices.
  const std::unique_ptr<SliceSupplier> supplier_;
  SliceIndex restored_slice_count_ = 0;  // The restored books include these slices.
  std::array<std::optional<PartitionNormalizer>, kPartitionCount> normalizers_;
  std::uint64_t snapshot_count_ = 0;
};

}  // namespace

std::uint64_t run_sequencer(JournalStore& store, const SequencerConfig& config) {
  return Sequencer(store, config).write_feed();
}

}  // namespace lomond
