// The CPU time that the kernel has counted.
#pragma once

#include <optional>

#include "io/scheduling.h"
#include "lomond/types.h"

namespace lomond {

// Both return nullopt if the task has ended. A process_id of 0 is this process.
std::optional<Duration> read_process_cpu_time(pid_t process_id);
std::optional<Duration> read_thread_cpu_time(pid_t thread_id);

// Time that a hypervisor has withheld is in neither.
struct CoreTimes {
  Duration busy = 0;
  Duration idle = 0;
};

// Returns the sums for `cores`.
CoreTimes read_core_times(const CoreList& cores);

}  // namespace lomond
