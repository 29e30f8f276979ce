// The single-copy store: a segment file to which any number of processes append under a file lock.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "io/owned_descriptors.h"
#include "journal/directory/directory_store.h"
#include "journal/directory/journal_directory.h"
#include "journal/storage/file_disk.h"

namespace lomond {
namespace {

using namespace journal;

// The kernel caches a write of this size in large pages, at less than half the CPU time per byte of a single block.
constexpr std::size_t kBulkWriteSize = 1 << 20;

class FileLock {
 public:
  explicit FileLock(const FileDescriptor& file) : descriptor_(file.get()) {
    check_system_call(TEMP_FAILURE_RETRY(flock(descriptor_, LOCK_EX)), "flock");
  }
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;
  ~FileLock() { flock(descriptor_, LOCK_UN); }

 private:
  int descriptor_;
};

// A backtest's strategy shares the process. At the file system's highest offset, its stray write(2) to the descriptor
// fails instead of overwriting the streams of all strategies.
FileDescriptor open_for_positioned_writes(const Path& path) {
  FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  off_t offset = 0;
  for (off_t step = off_t{1} << 62; step > 0; step /= 2) {
    if (lseek(file.get(), offset + step, SEEK_SET) >= 0) offset += step;
  }
  return file;
}

class LocalStore final : public JournalStore {
 public:
  LocalStore(const Path& journal_directory, Compression compression)
      : compression_(compression),
        path_(journal_directory / kLocalDirectoryName / kFileNames[kSegmentFile]),
        file_(open_for_positioned_writes(path_)),
        disk_(path_.parent_path()),
        reader_(open_journal_directory(journal_directory)) {
    // A strategy's child would keep the lock of a process that was killed during an append.
    disable_descriptor_in_children(file_.get());
  }

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  class Sink;

  // Both require the lock.
  void scan_to_end() {
    scanner_.scan_files(disk_);
    const std::uint64_t size = scanner_.get_segment_file_size();
    if (disk_.get_size(kSegmentFile) == size) return;
    if (const auto damage = scanner_.find_damage(disk_)) throw Error("{}", *damage);
    std::filesystem::resize_file(path_, size);  // A writer was killed during its write.
  }

  // Starts the writeback of each window that the frames complete, so that little remains for flush_file.
  void append_frames(ByteSpan frames) {
    constexpr off_t kWindowSize = 8 << 20;
    const auto offset = static_cast<off_t>(scanner_.get_segment_file_size());
    // This only saves the bookkeeping of delayed allocation, so the write reports any failure.
    if (frames.size() >= kBulkWriteSize) fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, offset, std::ssize(frames));
    write_at_offset(file_, path_, offset, frames);
    const off_t start = offset / kWindowSize * kWindowSize;
    const off_t end = (offset + std::ssize(frames)) / kWindowSize * kWindowSize;
    if (start < end)
      check_system_call(sync_file_range(file_.get(), start, end - start, SYNC_FILE_RANGE_WRITE), "sync_file_range");
  }

  // A flush that follows a failed one would succeed without writing the lost pages.
  void flush_file() {
    if (std::exchange(has_failed_flush_, true)) throw Error("an earlier flush of {} has failed", path_.string());
    disk_.flush_segments();
    if (!std::exchange(is_directory_flushed_, true)) flush_ancestors(path_);
    has_failed_flush_ = false;
  }

  Compression compression_;
  Path path_;
  FileDescriptor file_;
  FileDisk disk_;
  DiskScanner scanner_{PayloadVerification::kNone};
  std::unique_ptr<JournalStore> reader_;
  std::set<Sink*> unsealed_sinks_;
  std::vector<Sink*> full_sinks_;  // Bulk sinks with a full block, which wait for the next write.
  bool is_directory_flushed_ = false;
  bool has_failed_flush_ = false;
};

class LocalStore::Sink final : public RecordSink {
 public:
  Sink(LocalStore& store, const std::string& stream, bool is_bulk) : store_(store), stream_(stream) {
    const FileLock lock(store_.file_);
    store_.scan_to_end();
    state_ = store_.scanner_.get_segment_state(stream);
    if (!state_.is_created()) state_.is_bulk = is_bulk;
    state_.fence_epoch = {state_.fence_epoch.number + 1, 1};
    state_.history.push_back({state_.fence_epoch, state_.get_length()});
    records_ = RecordBuffer(state_.record_count, state_.digest);
    Bytes frame;
    cut_frame(frame);
    store_.append_frames(frame);
    if (!state_.is_sealed()) store_.unsealed_sinks_.insert(this);
  }

  ~Sink() override {
    try {
      finish_writing();
    } catch (const std::exception& error) {
      log_error("the last records of stream {} are not saved: {}", stream_, error.what());
      store_.unsealed_sinks_.erase(this);
    }
    std::erase(store_.full_sinks_, this);
  }

  void append_record(ByteSpan record) override {
    if (state_.is_sealed()) throw Error("cannot append to stream {}: it is sealed", stream_);
    // A waiting block must not grow, because damage loses all of its records.
    if (records_.get_size() >= kDefaultBlockSize) write_segment();
    records_.reserve(2 * kDefaultBlockSize);
    records_.append_record(record);
    if (records_.get_size() < kDefaultBlockSize) return;
    if (!state_.is_bulk) return write_segment();
    store_.full_sinks_.push_back(this);
    if (count_waiting_bytes() >= kBulkWriteSize) write_segment();
  }

  void wait_for_commit() override {}
  void seal_stream() override {
    // The writer of an existing seal may have been killed before its flush.
    if (std::exchange(state_.seal, kFinalSeal) != kNoSeal && store_.unsealed_sinks_.empty()) store_.flush_file();
    finish_writing();
  }
  std::uint64_t get_record_count() const override { return records_.get_batch().end_index; }
  bool is_sealed() const override { return state_.is_sealed(); }

  void publish_records(const std::string& stream) {
    if (stream == stream_ && records_.get_size() > 0) write_segment();
  }

 private:
  std::size_t count_waiting_bytes() const {
    std::size_t size = 0;
    for (const Sink* sink : store_.full_sinks_) size += sink->records_.get_size();
    return size;
  }

  void cut_frame(Bytes& output) {
    const RecordBatch batch = records_.get_batch();
    state_.record_count = batch.end_index;
    state_.digest = batch.end_digest;
    state_.commit_length = state_.get_length();
    append_segment_frame(output,
                         {{stream_, 0, batch.first_index, batch.first_digest, state_},
                          std::exchange(records_, {batch.end_index, batch.end_digest})},
                         0, store_.disk_.get_identity(), store_.compression_);
  }

  // Requires the lock. A sink that may not write keeps its block, and throws at its own next write.
  void cut_waiting_frames(Bytes& output) {
    for (Sink* sink : store_.full_sinks_) {
      const StreamState stored = store_.scanner_.get_segment_state(sink->stream_);
      if (stored.fence_epoch == sink->state_.fence_epoch && stored.record_count == sink->state_.record_count) {
        sink->cut_frame(output);
      }
    }
    store_.full_sinks_.clear();
  }

  // Also writes the full blocks of the other sinks.
  void write_segment() {
    const std::uint64_t first_index = state_.record_count;
    std::erase(store_.full_sinks_, this);
    Bytes frames;
    frames.reserve(records_.get_size() + count_waiting_bytes() + kDefaultBlockSize);
    cut_frame(frames);
    const FileLock lock(store_.file_);
    store_.scan_to_end();
    const StreamState stored = store_.scanner_.get_segment_state(stream_);
    if (stored.fence_epoch > state_.fence_epoch) {
      throw FencedError("stream {} has a writer with a higher epoch", stream_);
    }
    if (stored.record_count != first_index) {
      throw Error("{} has {} records of stream {}; expected {}", store_.path_.string(), stored.record_count, stream_,
                  first_index);
    }
    cut_waiting_frames(frames);
    store_.append_frames(frames);
  }

  // Bulk streams that are sealed one after the other share a flush.
  void finish_writing() {
    if (!store_.unsealed_sinks_.contains(this)) return;
    if (records_.get_size() > 0 || state_.is_sealed()) write_segment();
    store_.unsealed_sinks_.erase(this);
    if (store_.unsealed_sinks_.empty() || (state_.is_sealed() && !state_.is_bulk)) store_.flush_file();
  }

  LocalStore& store_;
  std::string stream_;
  StreamState state_;
  RecordBuffer records_;
};

std::unique_ptr<RecordSource> LocalStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                      ReadMode mode) {
  for (Sink* sink : unsealed_sinks_) sink->publish_records(stream);
  return reader_->open_source(stream, first_index, mode);
}

std::unique_ptr<RecordSink> LocalStore::open_sink(const std::string& stream, StreamClass stream_class) {
  validate_stream_name(stream);
  return std::make_unique<Sink>(*this, stream, stream_class == StreamClass::kBulk);
}

}  // namespace

std::unique_ptr<JournalStore> create_local_journal(const Path& journal_directory, Compression compression) {
  std::filesystem::create_directories(journal_directory / kLocalDirectoryName);
  return std::make_unique<LocalStore>(journal_directory, compression);
}

bool has_local_journal(const Path& journal_directory) {
  return std::filesystem::exists(journal_directory / kLocalDirectoryName);
}

}  // namespace lomond
