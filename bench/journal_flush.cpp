// Compares ways to flush a log. Three threads stand for three replicas on one disk, and three more append segments.
//
// Usage: journal_flush DIRECTORY {dsync|fdatasync|buffered|thread|uring} LOG_WRITE_SIZE
//                      [{buffered|direct|ranges} SEGMENT_WRITE_SIZE]
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "io/event_loop.h"
#include "io/temporary_directory.h"
#include "journal/file_disk.h"

namespace lomond {
namespace {

using journal::write_at_offset;

constexpr std::size_t kLogSize = 8 << 20;
constexpr std::size_t kBurstSize = 4 << 20;
constexpr Duration kBurstPeriod = 125 * kMillisecond;  // The full night writes 32 MB/s per replica.
alignas(4096) std::array<std::uint8_t, kLogSize> content;

std::vector<Duration> write_log(const Path& path, const std::string& method, std::size_t size, Timestamp start_time,
                                Timestamp end_time) {
  const bool needs_flush = method == "fdatasync" || method == "buffered";
  const auto file = open_file(path, O_WRONLY | O_CREAT | (needs_flush ? 0 : O_DSYNC) | O_DIRECT);
  write_at_offset(file, path, 0, content);
  fsync(file.get());
  if (method == "buffered") fcntl(file.get(), F_SETFL, 0);
  io_uring ring{};
  if (method == "uring") LOMOND_CHECK(io_uring_queue_init(4, &ring, 0) == 0, "io_uring_queue_init failed");
  std::size_t offset = 0;
  std::atomic<int> request = 0;
  std::jthread flusher([&] {
    for (; request.wait(0), request == 1; request = 0, request.notify_one()) {
      write_at_offset(file, path, offset, {content.data(), size});
    }
  });
  sleep_for(start_time - get_monotonic_time());
  std::vector<Duration> latencies;
  for (Timestamp time = 0; (time = get_monotonic_time()) < end_time; offset = (offset + size) % kLogSize) {
    if (method == "uring") {
      io_uring_prep_write(io_uring_get_sqe(&ring), file.get(), content.data(), size, offset);
      io_uring_submit(&ring);
      io_uring_cqe* completion = nullptr;
      LOMOND_CHECK(io_uring_wait_cqe(&ring, &completion) == 0 && completion->res > 0, "the write failed");
      io_uring_cqe_seen(&ring, completion);
    } else if (method == "thread") {
      request = 1;
      request.notify_one();
      request.wait(1);
    } else {
      write_at_offset(file, path, offset, {content.data(), size});
      if (needs_flush) fdatasync(file.get());
    }
    latencies.push_back(get_monotonic_time() - time);
  }
  request = 2;
  request.notify_one();
  return latencies;
}

// Returns the mean duration of a burst. "buffered" flushes each write, and the other methods each burst.
Duration write_segments(const Path& path, const std::string& method, std::size_t size, Timestamp start_time,
                        Timestamp end_time) {
  const int flags = method == "direct" ? O_DIRECT : method == "buffered" ? O_DSYNC : 0;
  const auto file = open_file(path, O_WRONLY | O_CREAT | flags);
  Duration total_time = 0;
  off_t offset = 0;
  for (Timestamp time = start_time; time < end_time; time += kBurstPeriod) {
    sleep_for(time - get_monotonic_time());
    for (std::size_t count = kBurstSize / size; count > 0; --count, offset += static_cast<off_t>(size)) {
      write_at_offset(file, path, offset, {content.data(), size});
      if (method == "ranges")
        sync_file_range(file.get(), offset, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    }
    fdatasync(file.get());
    total_time += get_monotonic_time() - time;
  }
  return total_time / ((end_time - start_time) / kBurstPeriod);
}

void run_benchmark(const std::vector<std::string>& arguments) {
  const TemporaryDirectory directory(arguments.at(0));
  std::iota(content.begin(), content.end(), 0);
  const Timestamp start_time = get_monotonic_time() + 200 * kMillisecond;
  const Timestamp end_time = start_time + kSecond;
  std::array<std::vector<Duration>, 3> latencies;
  std::array<Duration, 3> burst_times{};
  std::vector<std::jthread> threads;
  for (int index = 0; index < 3; ++index) {
    const std::string path = directory.get_path() / std::to_string(index);
    threads.emplace_back([&, index, path] {
      latencies[index] = write_log(path, arguments.at(1), std::stoul(arguments.at(2)), start_time, end_time);
    });
    if (arguments.size() < 5) continue;
    threads.emplace_back([&, index, path] {
      burst_times[index] = write_segments(path + "s", arguments[3], std::stoul(arguments[4]), start_time, end_time);
    });
  }
  threads.clear();
  std::vector<Duration>& times = latencies[0];
  std::ranges::sort(times);
  const Duration sum = std::reduce(times.begin(), times.end());
  fmt::print("p50 {} mean {} time-weighted {} p99 {} us; burst {} ms\n", times[times.size() / 2] / kMicrosecond,
             sum / std::ssize(times) / kMicrosecond,
             std::inner_product(times.begin(), times.end(), times.begin(), Duration{0}) / sum / kMicrosecond,
             times[times.size() * 99 / 100] / kMicrosecond, burst_times[0] / kMillisecond);
}

}  // namespace
}  // namespace lomond

int main(int argc, char** argv) { lomond::run_benchmark({argv + 1, argv + argc}); }
