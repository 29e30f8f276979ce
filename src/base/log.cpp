#include "base/log.h"

#include <atomic>
#include <cstdio>
#include <ctime>

namespace lomond {
namespace {
std::string log_name = "lomond";
std::atomic<int> pending_line_count;
}  // namespace

void set_log_name(std::string name) { log_name = std::move(name); }

void write_log_line(std::string_view level, std::string_view message) {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  const auto line = fmt::format("time={}.{:06} level={} node={} message={:?}\n", time.tv_sec, time.tv_nsec / 1000,
                                level, log_name, message);
  ++pending_line_count;
  std::fputs(line.c_str(), stderr);
  --pending_line_count;
}

bool is_log_write_pending() { return pending_line_count > 0; }

}  // namespace lomond
