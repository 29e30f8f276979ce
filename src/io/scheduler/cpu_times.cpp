#include "io/scheduler/cpu_times.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

namespace lomond {

std::optional<Duration> read_process_cpu_time(pid_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &time) != 0) return std::nullopt;
  return time.tv_sec * kSecond + time.tv_nsec;
}

std::optional<Duration> read_thread_cpu_time(pid_t thread_id) {
  Duration time = 0;
  return std::ifstream(fmt::format("/proc/{}/schedstat", thread_id)) >> time ? std::optional(time) : std::nullopt;
}

CoreTimes read_core_times(const CoreList& cores) {
  const Duration tick = kSecond / sysconf(_SC_CLK_TCK);
  std::ifstream statistics("/proc/stat");
  std::string line;
  std::getline(statistics, line);  // The sum of all cores.
  CoreTimes times;
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    std::int64_t core = 0, user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0,
                 steal = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> io_wait >> interrupt >>
        soft_interrupt >> steal;
    if (std::ranges::count(cores, core) == 0) continue;
    times.busy += (user + nice + system + interrupt + soft_interrupt) * tick;
    times.idle += (idle + io_wait) * tick;
    times.disk_wait += io_wait * tick;
    times.stolen += steal * tick;
  }
  return times;
}

int find_disk_interrupt_core(std::istream&& table) {
  for (std::string word; table >> word && word != "BLOCK:";) {
  }
  const std::vector<std::uint64_t> counts(std::istream_iterator<std::uint64_t>(table), {});
  const auto count = std::ranges::max_element(counts);
  return count == counts.end() || *count == 0 ? -1 : static_cast<int>(count - counts.begin());
}

}  // namespace lomond
