#include "telemetry/machine_usage.h"

#include "io/scheduler/cpu_times.h"

namespace lomond {

void MachineUsage::add_usage(const MachineUsage& other, int factor) {
  busy += factor * other.busy;
  disk_wait += factor * other.disk_wait;
  idle += factor * other.idle;
  stolen += factor * other.stolen;
}

MachineUsage read_machine_usage() {
  static const CoreList cores = get_thread_cores();
  const CoreTimes times = read_core_times(cores);
  return {times.busy, times.disk_wait, times.idle - times.disk_wait, times.stolen};
}

}  // namespace lomond
