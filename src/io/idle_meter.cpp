#include "io/idle_meter.h"

#include <algorithm>
#include <cstdio>
#include <string>

namespace lomond {

double IdleMeter::measure_idle_share(std::istream&& statistics) {
  double idle_ticks = 0;
  double total_ticks = 0;
  std::string line;
  std::getline(statistics, line);  // The sum of all cores.
  while (std::getline(statistics, line) && line.starts_with("cpu")) {
    int core = 0;
    double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0;
    std::sscanf(line.c_str(), "cpu%d %lf %lf %lf %lf %lf %lf %lf", &core, &user, &nice, &system, &idle, &io_wait,
                &interrupt, &soft_interrupt);
    if (std::ranges::count(cores_, core) == 0) continue;
    idle_ticks += idle + io_wait;
    total_ticks += user + nice + system + idle + io_wait + interrupt + soft_interrupt;
  }
  const double share = total_ticks > total_ticks_ ? (idle_ticks - idle_ticks_) / (total_ticks - total_ticks_) : 1;
  idle_ticks_ = idle_ticks;
  total_ticks_ = total_ticks;
  return share;
}

}  // namespace lomond
