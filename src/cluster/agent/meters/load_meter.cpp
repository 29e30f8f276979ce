#include "cluster/agent/meters/load_meter.h"

#include <fstream>
#include <iterator>

#include "base/cgroup_limits.h"
#include "base/parallel.h"
#include "cluster/supervisor/control_intervals.h"

namespace lomond {
namespace {

// About those of one kLoadPeriod.
constexpr int kDelaySampleCount = 16;

double read_packet_count() {
  constexpr double kBytesPerPacketCost = 4096;  // Copying this much costs about as much as handling a packet.
  std::ifstream interfaces("/proc/net/dev");
  double count = 0;
  for (std::string line; std::getline(interfaces, line);) {
    double received_size = 0, received_count = 0, sent_size = 0, sent_count = 0;
    std::sscanf(line.c_str(), "%*[^:]: %lf %lf %*f %*f %*f %*f %*f %*f %lf %lf", &received_size, &received_count,
                &sent_size, &sent_count);
    if (line.find(" lo:") == std::string::npos)
      count += received_count + sent_count + (received_size + sent_size) / kBytesPerPacketCost;
  }
  return count;
}

// Returns 0 if the process has ended.
std::uint64_t read_status_size(const Path& process_directory, std::string_view key) {
  std::ifstream status(process_directory / "status");
  std::uint64_t size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == key) status >> size_kib;
  }
  return size_kib << 10;
}

Path get_process_directory(int pid) { return fmt::format("/proc/{}", pid); }

}  // namespace

// The least of a few attempts omits interrupts and a core's wake-up.
Duration measure_probe_time() {
  constexpr int kAttemptCount = 4;
  constexpr int kIterationCount = 20'000;
  Duration min_time = kNever;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Timestamp start_time = get_thread_cpu_time();
    volatile std::uint64_t state = 1;
    for (int iteration = 0; iteration < kIterationCount; ++iteration) state = mix_bits(state);
    min_time = std::min(min_time, get_thread_cpu_time() - start_time);
  }
  return std::max<Duration>(min_time, 1);
}

std::uint64_t read_process_tree_memory(int pid) {
  std::uint64_t size = read_status_size(get_process_directory(pid), "RssShmem:");
  for (std::vector pids{pid}; !pids.empty();) {
    const Path directory = get_process_directory(pids.back());
    pids.pop_back();
    size += read_status_size(directory, "RssAnon:");
    std::error_code error;
    for (std::filesystem::directory_iterator thread(directory / "task", error); thread != end(thread);
         thread.increment(error)) {
      std::ifstream children(thread->path() / "children");
      pids.insert(pids.end(), std::istream_iterator<int>(children), {});
    }
  }
  return size;
}

LoadMeter::LoadMeter(EventLoop& loop, std::function<Duration()> read_own_cpu_time)
    : read_own_cpu_time_(std::move(read_own_cpu_time)),
      core_count_(static_cast<double>(get_core_count())),
      load_{.probe_time = measure_probe_time(),
            .memory_size = read_memory_size(),
            .available_memory_size = read_available_memory("/")},
      packet_count_(read_packet_count()),
      sample_timer_(loop, [this] { take_sample(); }) {
  idle_meter_.measure_idle_share(read_core_times(cores_));
  take_sample();
}

void LoadMeter::take_sample() {
  const Timestamp now = get_monotonic_time();
  ++sample_count_;
  // A moving average shows an overload before the period ends.
  load_.event_delay += (now - sample_due_time_ - load_.event_delay) / kDelaySampleCount;
  if (now - sample_due_time_ <= kMaxOnTimeDelay) ++on_time_sample_count_;
  if (now - period_start_time_ >= kLoadPeriod) finish_period(now);
  const Duration interval =
      kMinLoadSampleInterval + static_cast<Duration>(random_.draw_below(kLoadSampleIntervalRange));
  sample_due_time_ = get_monotonic_time() + interval;
  sample_timer_.schedule_once(interval);
}

// A core looks idle while a quota holds the run back. This process is then late too, which measures that time.
void LoadMeter::finish_period(Timestamp now) {
  const auto elapsed = static_cast<double>(now - std::exchange(period_start_time_, now));
  const double previous_packet_count = std::exchange(packet_count_, read_packet_count());
  load_.packet_rate = (packet_count_ - previous_packet_count) * kSecond / elapsed;
  const Duration previous_cpu_time = std::exchange(own_cpu_time_, read_own_cpu_time_());
  const double own_share = static_cast<double>(own_cpu_time_ - previous_cpu_time) / (core_count_ * elapsed);
  const double on_time_share =
      static_cast<double>(std::exchange(on_time_sample_count_, 0)) / std::exchange(sample_count_, 0);
  load_.idle_share = std::max(0.0, idle_meter_.measure_idle_share(read_core_times(cores_)) - (1 - on_time_share));
  // The CPU time falls when the agent forgets a run.
  if (!std::exchange(has_uncounted_work_, false) && own_share >= 0)
    load_.available_share = std::min(1.0, own_share + load_.idle_share);
  load_.probe_time = measure_probe_time();
  load_.available_memory_size = read_available_memory("/");
}

}  // namespace lomond
