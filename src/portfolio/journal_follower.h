// Reads the journal of a running run as if it were finished, by waiting at the end of each stream.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "spec/run_archive.h"

namespace lomond {

// Any thread may call any member. It outlives its stores.
class JournalFollower {
 public:
  // It polls each stream at most once per poll_interval, and opens the run again after an error.
  JournalFollower(std::function<RunArchive()> open_archive, Duration poll_interval)
      : open_archive_(std::move(open_archive)), poll_interval_(poll_interval) {}

  // Its sources wait until the stream is sealed or stop_waiting is called.
  std::unique_ptr<JournalStore> open_store();
  // Returns false at once after stop_waiting.
  bool wait_for_poll(Timestamp last_poll_time);
  // Sources then read what is committed, and end or throw as those of a finished run do.
  void stop_waiting();
  // Also makes every source throw Error.
  void cancel_reading();

 private:
  class Source;
  class Store;

  // Opens the run again, unless that has happened since failed_generation was returned.
  std::pair<std::unique_ptr<JournalStore>, std::uint64_t> open_underlying_store(std::uint64_t failed_generation);

  const std::function<RunArchive()> open_archive_;
  const Duration poll_interval_;
  std::mutex archive_mutex_;
  std::optional<RunArchive> archive_;
  std::uint64_t generation_ = 0;
  std::mutex mutex_;
  std::condition_variable stopped_;
  bool is_waiting_ = true;
  std::atomic<bool> is_canceled_ = false;
};

}  // namespace lomond
