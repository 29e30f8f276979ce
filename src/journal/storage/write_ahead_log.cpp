#include "journal/storage/write_ahead_log.h"

#include <utility>

#include "base/clock.h"
#include "base/codec.h"
#include "base/planted_bug.h"
#include "base/profiling/commit_hops.h"
#include "journal/storage/logged_update.h"

#include "base/experiment.h"
namespace lomond::journal {
namespace {
constexpr std::size_t kMaxLogGrowth = 1 << 20;
// A larger submission neither waits for the rest of its round nor blocks the replica's thread.
constexpr std::size_t kMaxRoundWriteSize = 1 << 20;
}  // namespace

void WriteAheadLog::add_update(std::size_t stream_index, const StreamLog& log, std::uint64_t first_index) {
  append_logged_update(added_.updates, log, first_index);
  added_.states.push_back({stream_index, log.state.fence_epoch, log.state.get_position()});
}

void WriteAheadLog::submit_updates(LogWrite log_write, const std::function<void()>& on_durable) {
  const bool is_small = added_.updates.size() <= kMaxRoundWriteSize;
  if (added_.states.empty() || (log_write == LogWrite::kDeferred && is_small)) return;
  const bool is_blocking = backlog_size_ == 0 && (added_.updates.size() <= max_blocking_write_size_ ||
                                                  (log_write == LogWrite::kBlocking && is_small));
  std::unique_lock lock(queue_mutex_);
  const bool has_waiting_task = !queued_.states.empty();
  queue_updates();
  lock.unlock();
  if (x_submitted) return;
  if (is_blocking && log_write == LogWrite::kBlocking && x_context && XVAL("AIO", 0) > 0 && offset_ > 0 && queued_.generation == writing_.generation && offset_ + queued_.updates.size() + 8192 < file_sizes_[writing_.generation % 2]) {
    x_async = true; const TaskRunner::Completion report = write_queued_updates(); x_async = false;
    x_want_snapshot = true; on_durable(); x_want_snapshot = false;
    x_done = [this, report] {
      x_submitted = false; x_early(); XBusy busy{6}; report();
      if (!queued_.states.empty()) tasks_.start_task(kLogQueue, [this] { return write_queued_updates(); });
    };
  } else if (is_blocking) {
    if (on_durable && is_bug_planted("acknowledge_before_blocking_write")) on_durable();
    const TaskRunner::Completion report_flush = write_queued_updates();
    if (on_durable) on_durable();
    XBusy busy{6};
    report_flush();
  } else if (!has_waiting_task) {
    tasks_.start_task(kLogQueue, [this] { return write_queued_updates(); });
  }
}

// Requires queue_mutex_.
void WriteAheadLog::queue_updates() {
  backlog_size_ += added_.updates.size();
  // The frame is built in place. A generation that has begun meanwhile may need a longer prefix.
  if (std::exchange(queued_.generation, added_.generation) != added_.generation || queued_.states.empty()) {
    const Bytes updates(queued_.updates.end() - static_cast<std::ptrdiff_t>(queued_.update_size),
                        queued_.updates.end());
    queued_.updates.assign(sizeof(FrameHeader), 0);
    Encoder(queued_.updates).write(queued_.generation);
    append_bytes(queued_.updates, updates);
  }
  queued_.update_size += added_.updates.size();
  append_bytes(queued_.updates, added_.updates);
  queued_.states.insert(queued_.states.end(), added_.states.begin(), added_.states.end());
  added_.updates.clear();
  added_.states.clear();
}

void WriteAheadLog::switch_file() {
  ++added_.generation;
  written_size_ = 0;
}

TaskRunner::Completion WriteAheadLog::write_queued_updates() {
  std::unique_lock lock(queue_mutex_);
  if (queued_.generation != writing_.generation) offset_ = 0;
  std::swap(queued_, writing_);
  queued_.update_size = 0;
  queued_.states.clear();
  lock.unlock();

  Bytes& frame = writing_.updates;
  const Bytes payload = encode_payload_identity(disk_);
  write_frame_header(frame, payload);
  append_bytes(frame, payload);
  frame.resize(align_log_size(frame.size()));
  const FileId file = kLogFiles[writing_.generation % kLogFiles.size()];
  const std::uint64_t end_offset = offset_ + frame.size();
  if (end_offset > file_sizes_[file]) {
    // Extending a file also flushes file system metadata. Writing zeros ahead spares the next writes that cost.
    file_sizes_[file] = end_offset + std::min(end_offset, kMaxLogGrowth);
    frame.resize(file_sizes_[file] - offset_);
  }
  const Timestamp start_time = get_monotonic_time();
  disk_.write_bytes(file, std::exchange(offset_, end_offset), frame);
  get_hop_histograms().add_sample(CommitHop::kFlush, get_monotonic_time() - start_time);
  ++write_count_;
  return [this, end_offset, generation = writing_.generation, size = writing_.update_size, states = writing_.states] {
    LOMOND_CHECK(size <= backlog_size_, "log write size={} exceeds backlog_size={}", size, backlog_size_);
    backlog_size_ -= size;
    if (generation == added_.generation) written_size_ = end_offset;
    on_flush_(states);
  };
}

}  // namespace lomond::journal
