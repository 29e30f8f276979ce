// Tells the parent of a strategy's process that an error is not the strategy's. An exit status or a message cannot,
// because a strategy can produce any.
#pragma once

#include <sys/types.h>

#include <functional>
#include <stdexcept>

#include "runtime/strategy/call_monitor.h"

namespace lomond {

// Calls `function`, and passes an exception that leaves it to record_infrastructure_error before rethrowing it.
// Meanwhile, a failed LOMOND_CHECK, a failed allocation, a crash in Lomond's code and the loss of one of its
// descriptors each set their flag in `monitor`.
void run_with_error_recording(CallMonitor& monitor, const std::function<void()>& function);

// Sets has_infrastructure_error in the monitor of the active run_with_error_recording, if there is one, unless the
// strategy has closed or leaked descriptors. The process must then exit with status 2 or 3.
void record_infrastructure_error(const std::exception& error);

// Passes a failed check to the parent, if run_with_error_recording is active. Its memory is read-only at all other
// times, so that no stray write erases it.
void record_failed_check(const CallMonitor::FailedCheckRecord& check);

// Returns whether the strategy has closed a descriptor of Lomond, also if it has reused the number. Of direct system
// calls, this notices those that close the sentinel, which is an unused file that run_with_error_recording opens.
bool has_closed_descriptor(pid_t pid, const CallMonitor& monitor);

}  // namespace lomond
