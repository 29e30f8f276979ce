#include "io/scheduler/idle_meter.h"

namespace lomond {

double IdleMeter::measure_idle_share(const CoreTimes& times) {
  const Duration idle_time = times.idle - times_.idle;
  const Duration total_time = idle_time + times.busy - times_.busy;
  times_ = times;
  return total_time > 0 ? static_cast<double>(idle_time) / static_cast<double>(total_time) : 1;
}

}  // namespace lomond
