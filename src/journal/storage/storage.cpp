#include "journal/storage/storage.h"

#include <utility>

#include "base/codec.h"
#include "journal/storage/disk_scanner.h"

#include "base/experiment.h"
namespace lomond::journal {
namespace {
// Bulk streams never fill the log, so this many log files' worth of segments also cause a checkpoint.
constexpr std::size_t kCheckpointSizeFactor = 4;
// A write with this many times segment_write_size to compress shows that its thread is slower than the writers.
constexpr std::size_t kFastCompressionFactor = 8;
}  // namespace

Storage::Storage(Disk& disk, TaskRunner& tasks, StorageLimits limits, std::function<void()> before_repair)
    : disk_(disk),
      tasks_(tasks),
      limits_(limits),
      before_repair_(std::move(before_repair)),
      log_(disk, tasks, limits.max_blocking_write_size, [this](std::span<const FlushedState> states) {
        for (const FlushedState& state : states) report_flush(state);
      }) {
  DiskScanner scanner(PayloadCheck::kAll);
  scanner.scan_files(disk);
  damage_ = scanner.find_damage(disk);
  has_damaged_log_ = damage_ && scanner.find_log_damage(disk);
  load_streams(scanner);
  if (!damage_ && !salvage_file_.get_streams().empty())
    damage_ = fmt::format("{} holds updates that follow a damaged one", disk.get_path(kSalvageFile));
  segment_file_size_ = scanner.get_segment_file_size();
  last_segment_checksum_ = scanner.get_last_segment_checksum();
  if (damage_) ++get_counter("journal_damaged_disks");
  if (!before_repair_) repair_files();
}

void Storage::repair_files() {
  if (before_repair_) before_repair_();
  if (disk_.get_size(kSegmentFile) > segment_file_size_) {
    ++get_counter("journal_segment_file_truncations");
    disk_.truncate_file(kSegmentFile, segment_file_size_);
  }
  // A reader takes a manifest with an index for the whole journal, even if it lists no stream.
  if (!streams_.empty() || disk_.get_size(kManifestFile) > 0) write_checkpoint(false);
  // Updates that follow a damaged frame must not reappear when their sequence numbers are used again.
  for (const FileId file : kLogFiles) {
    if (disk_.get_size(file) > 0) disk_.truncate_file(file, 0);
  }
  is_repaired_ = true;
}

void Storage::load_streams(const DiskScanner& scanner) {
  std::map<std::string, StreamLog> logs;
  for (const std::string& name : scanner.list_streams()) logs.emplace(name, scanner.load_stream(disk_, name));
  const auto get_state = [&](const std::string& name) -> StreamState& {
    return logs.try_emplace(name, name).first->second.state;
  };
  salvage_file_.collect_updates(scanner.get_segment_file_size(), [&](const StreamUpdate& update) {
    return update.state.get_position() > get_state(update.stream).get_position();
  });
  for (const auto& [name, updates] : salvage_file_.get_streams()) {
    for (const auto& [key, salvaged] : updates) merge_saved_state(get_state(name), salvaged.update.state);
  }
  for (auto& [name, log] : logs) add_stream(std::move(log));
}

StoredStream& Storage::add_stream(StreamLog log) {
  const StreamState state = log.state;
  streams_.push_back({std::move(log), streams_.size(), state.fence_epoch, state.get_position(), state.record_count});
  return streams_.back();
}

void Storage::write_batch(StoredStream& stream, const RecordBatch& batch) {
  const StreamState& state = stream.log.state;
  LOMOND_CHECK(state.get_committed_record_count() <= batch.first_index && batch.first_index <= state.record_count,
               "stream {}: first_index={} is outside the uncommitted range [{}, {}]", stream.log.name,
               batch.first_index, state.get_committed_record_count(), state.record_count);
  try {
    stream.log.write_batch(batch);
  } catch (const Error& error) {
    // Equal positions imply equal records, so this is a broken invariant and not an invalid message.
    LOMOND_CHECK(false, "stream {}: {}", stream.log.name, error.what());
  }
  stream.logged_record_count = std::min(stream.logged_record_count, batch.first_index);
}

void Storage::save_stream(StoredStream& stream) {
  stream.log.check_invariants();
  const bool was_dirty = std::exchange(stream.is_dirty, true);
  if (!was_dirty) dirty_streams_.push_back(&stream);
  // A dependent stream has one sequence number per logged update, so that a missing one is detected.
  if (!was_dirty || stream.log.state.is_bulk) ++stream.log.sequence;
  if (stream.log.state.is_bulk && stream.log.get_tail_size() >= limits_.block_size) queue_segment(stream);
}

void Storage::flush_changes(LogWrite log_write, const std::function<void()>& on_durable) {
  for (StoredStream* stream : dirty_streams_) {
    const StreamLog& log = stream->log;
    stream->is_dirty = false;
    if (!log.state.is_bulk) {
      log_.add_update(stream->index, log, std::exchange(stream->logged_record_count, log.state.record_count));
    }
    const bool is_block_full = log.get_tail_size() >= limits_.block_size;
    if (is_block_full && !log.state.is_bulk) next_write_.full_block_size += log.get_tail_size();
    if (is_block_full || log.state.is_bulk) queue_segment(*stream);
  }
  dirty_streams_.clear();
  log_.submit_updates(log_write, on_durable);
  const bool is_checkpoint_due = log_.get_written_size() >= limits_.log_file_size ||
                                 size_since_checkpoint_ >= kCheckpointSizeFactor * limits_.log_file_size;
  // The manifest must describe the end of its write, and the other log file is in use until that write completes.
  if (is_writing_segments_) return;
  if (is_checkpoint_due) {
    ++get_counter("journal_log_rotations");
    log_.switch_file();
    next_write_.manifest = queue_checkpoint();
  }
  if (is_checkpoint_due || next_write_.has_bulk_segment || backlog_size_ >= limits_.segment_write_size) {
    start_segment_write();
  }
}

void Storage::report_flush(const FlushedState& state) {
  StoredStream& stream = streams_[state.stream_index];
  LOMOND_CHECK(state.fence_epoch <= stream.log.state.fence_epoch,
               "stream {}: fence_epoch={} is below the flushed fence_epoch={}", stream.log.name,
               stream.log.state.fence_epoch.number, state.fence_epoch.number);
  stream.flushed_fence = state.fence_epoch;
  stream.flushed_position = state.position;
  if (on_flush_) on_flush_(stream);
}

void Storage::queue_segment(StoredStream& stream) {
  if (std::exchange(stream.segment_sequence, stream.log.sequence) == stream.log.sequence) return;
  backlog_size_ += stream.log.get_tail_size();
  size_since_checkpoint_ += stream.log.get_tail_size();
  next_write_.segments.push_back({&stream, stream.log.cut_segment()});
  next_write_.has_bulk_segment |= stream.log.state.is_bulk;
}

Manifest Storage::queue_checkpoint() {
  Manifest manifest;
  for (StoredStream& stream : streams_) {
    if (!stream.log.state.is_created()) continue;
    queue_segment(stream);
    manifest.entries.push_back({stream.log.name, stream.log.sequence, stream.log.state});
  }
  size_since_checkpoint_ = 0;
  return manifest;
}

void Storage::start_segment_write() {
  is_writing_segments_ = true;
  tasks_.start_task(kWriteQueue, [this, write = std::make_shared<SegmentWrite>(std::exchange(next_write_, {}))] {
    write_segments(*write);
    return [this, write] {
      is_writing_segments_ = false;
      complete_segments(*write);
    };
  });
}

void Storage::write_segments(SegmentWrite& write) {
  const bool is_lagging = write.full_block_size >= kFastCompressionFactor * limits_.segment_write_size;
  const Compression compression = is_lagging ? Compression::kFast : Compression::kNormal;
  Bytes frames;
  for (QueuedSegment& queued : write.segments) {
    queued.offset = segment_file_size_ + frames.size();
    last_segment_checksum_ =
        append_segment_frame(frames, *queued.segment, last_segment_checksum_, disk_.get_identity(), compression);
    // A write to the log waits in the device's queue behind these, which are therefore kept short. Compression paces
    // the parts.
    if (frames.size() >= limits_.segment_write_size || &queued == &write.segments.back()) {
      disk_.write_bytes(kSegmentFile, segment_file_size_, frames);
    } else if (XVAL("WB", 1) > 0 && frames.size() >= limits_.writeback_size && !write.has_bulk_segment) {
      disk_.start_writeback(segment_file_size_, frames);
    } else {
      continue;
    }
    segment_file_size_ += frames.size();
    frames.clear();
  }
  if (write.manifest) write_manifest(*write.manifest, {});
}

void Storage::write_manifest(Manifest& manifest, ByteSpan index) {
  manifest.segment_file_size = segment_file_size_;
  Bytes content;
  append_frame(content, encode_value(manifest), encode_payload_identity(disk_));
  append_bytes(content, index);
  disk_.replace_manifest(content);
}

void Storage::complete_segments(const SegmentWrite& write) {
  for (const auto& [stream, segment, offset] : write.segments) {
    stream->log.complete_segment(*segment, offset);
    LOMOND_CHECK(segment->records.get_size() <= backlog_size_, "stream {}: segment size={} exceeds backlog_size={}",
                 stream->log.name, segment->records.get_size(), backlog_size_);
    backlog_size_ -= segment->records.get_size();
    const StreamState& state = segment->update.state;
    if (state.is_bulk) report_flush({stream->index, state.fence_epoch, state.get_position()});
  }
}

void Storage::write_checkpoint(bool has_index) {
  Manifest manifest = queue_checkpoint();
  SegmentWrite write = std::exchange(next_write_, {});
  write_segments(write);
  complete_segments(write);
  manifest.has_index = has_index;
  Bytes index;
  auto entry = manifest.entries.begin();
  for (const StoredStream& stream : streams_) {
    if (!has_index || !stream.log.state.is_created()) continue;
    (entry++)->index_offset = index.size();
    append_frame(index, encode_value(stream.log.get_blocks()), {});
  }
  write_manifest(manifest, index);
}

void Storage::read_records(const StoredStream& stream, std::uint64_t first_index, std::uint64_t end_index,
                           std::size_t max_size, ReadHandler handler) {
  const StreamLog& log = stream.log;
  if (first_index >= log.get_tail_index()) return handler(log.read_tail(first_index, end_index));
  tasks_.start_task(kReadQueue, [this, name = log.name, range = log.find_blocks(first_index, end_index, max_size),
                                 first_index, handler = std::move(handler)] {
    return [handler, records = read_blocks(disk_, name, range.blocks, first_index, range.end_index)] {
      handler(records.get_batch());
    };
  });
}

void Storage::shut_down() {
  on_flush_ = {};
  tasks_.finish_tasks();
  write_checkpoint(true);
  for (const FileId file : kLogFiles) disk_.remove_file(file);
}

}  // namespace lomond::journal
