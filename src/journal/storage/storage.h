// A replica's durable streams. Changes to dependent streams share one write to the write-ahead log, and move to the
// segment file in the background. Changes to bulk streams go to the segment file directly.
#pragma once

#include <deque>

#include "journal/storage/salvage_file.h"
#include "journal/storage/write_ahead_log.h"

namespace lomond::journal {

class DiskScanner;

struct StorageLimits {
  std::size_t block_size = kDefaultBlockSize;
  std::size_t log_file_size = 64 << 20;      // The log switches to its other file at this size.
  std::size_t segment_write_size = 2 << 20;  // Segments that no commit waits for are collected up to this size.
  std::size_t max_backlog_size = 256 << 20;  // Of records that wait for the segment file, or for the log.
  std::size_t writeback_size = 128 << 10;  // Segments that no commit waits for reach the device in parts of this size.
  // Larger writes to the log run in the background, while the replica handles the next rounds. For a few records, that
  // saves less than two wake-ups cost (journal/decisions/rounds.md).
  std::size_t max_blocking_write_size = 8 << 10;
};

struct StoredStream {
  StreamLog log;
  std::size_t index = 0;  // In Storage::get_streams.
  Epoch flushed_fence;
  LogPosition flushed_position;

  // For Storage only.
  std::uint64_t logged_record_count = 0;
  std::uint64_t segment_sequence = 0;
  bool is_dirty = false;
};

class Storage {
 public:
  using FlushHandler = std::function<void(StoredStream&)>;
  using ReadHandler = std::function<void(const RecordBatch&)>;

  // Verifies every checksum, loads what precedes the first damage, and moves intact later updates to the salvage file.
  // Without before_repair, it also calls repair_files. Starts no task.
  Storage(Disk& disk, TaskRunner& tasks, StorageLimits limits, std::function<void()> before_repair = {});

  // Calls before_repair, truncates damaged segments, and moves the logs into a checkpoint. Until then, only the salvage
  // file is written, and save_stream, flush_changes and shut_down must not be called.
  void repair_files();
  bool is_repaired() const { return is_repaired_; }

  // Describes the damage that the constructor found.
  const std::optional<std::string>& get_damage() const { return damage_; }
  bool has_damaged_log() const { return has_damaged_log_; }
  // `handler` is called when a stream's flushed_fence and flushed_position have been updated.
  void set_flush_handler(FlushHandler handler) { on_flush_ = std::move(handler); }
  std::deque<StoredStream>& get_streams() { return streams_; }
  StoredStream& add_stream(StreamLog log);
  SalvageFile& get_salvage_file() { return salvage_file_; }

  // Replaces the records from batch.first_index on. The caller completes the state, and then calls save_stream.
  static void write_batch(StoredStream& stream, const RecordBatch& batch);
  // Includes the stream in the next flush_changes.
  void save_stream(StoredStream& stream);
  // Starts the writes that are due. If it blocks for a write to the log, all saved changes of dependent streams are
  // then durable, and it calls the optional on_durable before the flush handler.
  void flush_changes(LogWrite log_write = LogWrite::kBySize, const std::function<void()>& on_durable = {});
  bool has_deferred_updates() const { return log_.has_added_updates(); }
  std::size_t get_block_size() const { return limits_.block_size; }
  bool is_backlog_full() const { return std::max(backlog_size_, log_.get_backlog_size()) >= limits_.max_backlog_size; }

  // Passes a prefix of the records [first_index, end_index), as they are now, to `handler`, at once or later.
  void read_records(const StoredStream& stream, std::uint64_t first_index, std::uint64_t end_index,
                    std::size_t max_size, ReadHandler handler);

  // Leaves only the segment file and a manifest with an index.
  void shut_down();

 private:
  struct QueuedSegment {
    StoredStream* stream;
    std::shared_ptr<const Segment> segment;
    std::uint64_t offset = 0;
  };

  struct SegmentWrite {
    std::vector<QueuedSegment> segments;
    std::optional<Manifest> manifest;  // Makes the write a checkpoint, after which the previous log file is obsolete.
    // Of dependent streams. A checkpoint adds every stream's tail at once, which is no sign of lag.
    std::size_t full_block_size = 0;
    bool has_bulk_segment = false;
  };

  void load_streams(const DiskScanner& scanner);
  void report_flush(const FlushedState& state);
  void queue_segment(StoredStream& stream);
  Manifest queue_checkpoint();
  void start_segment_write();
  void write_segments(SegmentWrite& write);
  void write_manifest(Manifest& manifest, ByteSpan index);
  void complete_segments(const SegmentWrite& write);
  void write_checkpoint(bool has_index);

  Disk& disk_;
  TaskRunner& tasks_;
  StorageLimits limits_;
  std::function<void()> before_repair_;
  bool is_repaired_ = false;
  FlushHandler on_flush_;
  std::optional<std::string> damage_;
  bool has_damaged_log_ = false;
  SalvageFile salvage_file_{disk_};
  std::deque<StoredStream> streams_;
  std::vector<StoredStream*> dirty_streams_;
  WriteAheadLog log_;

  SegmentWrite next_write_;
  std::uint64_t segment_file_size_ = 0;  // Belongs to the write task while one runs, as does last_segment_checksum_.
  std::uint64_t last_segment_checksum_ = 0;
  std::size_t backlog_size_ = 0;
  std::uint64_t size_since_checkpoint_ = 0;
  bool is_writing_segments_ = false;
};

}  // namespace lomond::journal
