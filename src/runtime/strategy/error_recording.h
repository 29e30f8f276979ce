// Tells the parent of a strategy's process that an error is not the strategy's. An exit status or a message cannot,
// because a strategy can produce any.
#pragma once

#include <sys/types.h>

#include <functional>
#include <stdexcept>

#include "runtime/strategy/call_monitor.h"

namespace lomond {

// Calls `function`, and passes an exception that leaves it to record_infrastructure_error before rethrowing it.
// Meanwhile, a failed LOMOND_CHECK sets monitor.has_internal_error.
void run_with_error_recording(CallMonitor& monitor, const std::function<void()>& function);

// Sets has_infrastructure_error in the monitor of the active run_with_error_recording, if there is one, unless the
// strategy has closed or leaked descriptors. The process must then exit with status 2 or 3.
void record_infrastructure_error(const std::exception& error);

// Returns whether the process has closed the file that run_with_error_recording opened, also if it has reused the
// number. The strategy has then closed a range of descriptors, with those of Lomond.
bool has_closed_sentinel(pid_t pid, const CallMonitor& monitor);

}  // namespace lomond
