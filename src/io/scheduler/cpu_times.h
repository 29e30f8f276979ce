// The CPU time that the kernel has counted.
#pragma once

#include <istream>
#include <optional>

#include "io/scheduling.h"
#include "lomond/types.h"

namespace lomond {

// Both return nullopt if the task has ended. A process_id of 0 is this process.
std::optional<Duration> read_process_cpu_time(pid_t process_id);
std::optional<Duration> read_thread_cpu_time(pid_t thread_id);

struct CoreTimes {
  Duration busy = 0;
  Duration idle = 0;
  Duration disk_wait = 0;  // Part of `idle`.
  Duration stolen = 0;     // Withheld by a hypervisor.
};

// Returns the sums for `cores`.
CoreTimes read_core_times(const CoreList& cores);

// Returns the core that has completed most disk requests, or -1. `table` has the content of /proc/softirqs.
int find_disk_interrupt_core(std::istream&& table);

}  // namespace lomond
