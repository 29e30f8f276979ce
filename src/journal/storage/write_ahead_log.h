// Group commit for the updates of dependent streams. Updates that arrive during one write share the next.
#pragma once

#include <mutex>

#include "base/counters.h"
#include "journal/storage/stream_log.h"
#include "journal/storage/task_runner.h"

namespace lomond::journal {

// What a stream has made durable.
struct FlushedState {
  std::size_t stream_index;
  Epoch fence_epoch;
  LogPosition position;
};

enum class LogWrite : std::uint8_t {
  kBySize,    // An idle log writes a small submission before it returns, which saves two wake-ups.
  kBlocking,  // It also writes a large one that way, because the client sends nothing urgent meanwhile.
  kDeferred,  // The updates wait for a later submission.
};

class WriteAheadLog {
 public:
  using FlushHandler = std::function<void(std::span<const FlushedState>)>;

  // Both log files must be empty by the first write. on_flush receives the updates in their order.
  WriteAheadLog(Disk& disk, TaskRunner& tasks, std::size_t max_blocking_write_size, FlushHandler on_flush)
      : disk_(disk), tasks_(tasks), max_blocking_write_size_(max_blocking_write_size), on_flush_(std::move(on_flush)) {}

  // Adds the state of `log`, and its records from first_index on, to the next submission.
  void add_update(std::size_t stream_index, const StreamLog& log, std::uint64_t first_index);
  // Writes the added updates, in the background unless `log_write` says otherwise. A blocking write leaves every update
  // durable, and then calls the optional on_durable before on_flush.
  void submit_updates(LogWrite log_write, const std::function<void()>& on_durable = {});
  // Later submissions overwrite the other file.
  void switch_file();

  bool has_added_updates() const { return !added_.states.empty(); }
  // Of the current file, as of the last completed write.
  std::uint64_t get_written_size() const { return written_size_; }
  // Submitted and not yet written.
  std::size_t get_backlog_size() const { return backlog_size_; }

 private:
  struct UpdateBatch {
    std::uint64_t generation = 0;
    Bytes updates;  // Once queued, they follow the header and the generation of their frame.
    std::size_t update_size = 0;
    std::vector<FlushedState> states;
  };

  void queue_updates();
  TaskRunner::Completion write_queued_updates();

  Disk& disk_;
  TaskRunner& tasks_;
  std::size_t max_blocking_write_size_;
  FlushHandler on_flush_;
  UpdateBatch added_;
  std::uint64_t written_size_ = 0;
  std::size_t backlog_size_ = 0;

  // A write takes its batch when it starts, so consecutive writes do not wait for the replica's thread.
  std::mutex queue_mutex_;
  UpdateBatch queued_;

  // These belong to write_queued_updates.
  UpdateBatch writing_;
  std::uint64_t offset_ = 0;
  std::array<std::uint64_t, kLogFiles.size()> file_sizes_{};
  Counter& write_count_ = get_counter("journal_log_writes");
};

}  // namespace lomond::journal
