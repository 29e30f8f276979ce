#include "base/log.h"

#include <chrono>
#include <cstdio>

namespace lomond {
namespace {
std::string log_name = "lomond";
}

void set_log_name(std::string name) { log_name = std::move(name); }

void write_log_line(std::string_view level, std::string_view message) {
  const std::chrono::duration<double> time = std::chrono::system_clock::now().time_since_epoch();
  const auto line = fmt::format("time={:.6f} level={} node={} message={:?}\n", time.count(), level, log_name, message);
  std::fputs(line.c_str(), stderr);
}

}  // namespace lomond
