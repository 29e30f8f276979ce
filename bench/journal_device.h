// The device's limit for a journal group: group commit on two of three log files, without sockets, checksums, writer
// threads or a segment file.
#pragma once

#include <fcntl.h>

#include <condition_variable>

#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "io/event_loop.h"
#include "journal/storage/file_disk.h"

namespace lomond {

class DeviceProbe {
 public:
  // Each of writer_count writers submits commit_size bytes as soon as its previous commit is complete.
  DeviceProbe(const Path& directory, std::size_t writer_count, std::size_t commit_size)
      : writer_count_(writer_count), commit_size_(commit_size) {
    Random random(1);
    for (Page& page : pages_) std::ranges::generate(page.words, [&] { return random.draw_bits(); });
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      Log& log = logs_[index];
      log.path = directory / fmt::format("probe-{}", index);
      log.file = open_file(log.path, O_WRONLY | O_CREAT | O_DSYNC | O_DIRECT);
      write_pages(log, 0, kFileSize);
    }
  }

  void measure_commits(std::span<Duration> latencies) {
    submit_times_.reserve(latencies.size());
    submit_times_.assign(writer_count_, get_monotonic_time());
    run_in_parallel(logs_.size(), logs_.size(), [&](std::size_t index) { write_log(logs_[index], latencies); });
  }

 private:
  static constexpr std::size_t kFileSize = 128 << 20;

  struct alignas(journal::kLogAlignment) Page {
    std::array<std::uint64_t, journal::kLogAlignment / 8> words;
  };

  struct Log {
    Path path;
    FileDescriptor file;
    std::size_t flushed_count = 0;
  };

  void write_pages(const Log& log, std::uint64_t offset, std::size_t size) const {
    journal::write_at_offset(log.file, log.path, offset, {reinterpret_cast<const std::uint8_t*>(pages_.data()), size});
  }

  void write_log(Log& log, std::span<Duration> latencies) {
    std::unique_lock lock(mutex_);
    for (std::uint64_t offset = 0; log.flushed_count < latencies.size();) {
      submitted_.wait(lock, [&] { return submit_times_.size() > log.flushed_count; });
      const std::size_t end_count = submit_times_.size();
      const auto size = std::min(kFileSize, journal::align_log_size((end_count - log.flushed_count) * commit_size_));
      lock.unlock();
      if (offset + size > kFileSize) offset = 0;
      write_pages(log, std::exchange(offset, offset + size), size);
      lock.lock();
      const std::size_t greatest_count = std::ranges::max_element(logs_, {}, &Log::flushed_count)->flushed_count;
      log.flushed_count = end_count;
      const Timestamp now = get_monotonic_time();
      for (; commit_count_ < std::min(end_count, greatest_count); ++commit_count_) {
        latencies[commit_count_] = now - submit_times_[commit_count_];
        if (submit_times_.size() < latencies.size()) submit_times_.push_back(now);
      }
      submitted_.notify_all();
    }
  }

  const std::size_t writer_count_;
  const std::size_t commit_size_;
  std::vector<Page> pages_{kFileSize / sizeof(Page)};
  std::mutex mutex_;  // Guards the members below.
  std::array<Log, 3> logs_;
  std::vector<Timestamp> submit_times_;
  std::size_t commit_count_ = 0;
  std::condition_variable submitted_;
};

}  // namespace lomond
