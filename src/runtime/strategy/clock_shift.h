// Sets the system clock of a replay ahead, so that a dependence on the date shows although all paths run on one day.
//
// A shifted time is wrong wherever it meets the real one. The shift therefore lies below every library: the vDSO leads
// here, and the kernel reports each system call of the strategy. It lasts only while all calls are on a list of those
// that behave as they would at the shifted time. A process that both reads the clock and makes another call, or fails,
// exits before that has any effect. Its successor has the real clock. See journal/decisions/shifted-clock.md.
#pragma once

#include <pthread.h>

#include "io/file.h"
#include "runtime/strategy/call_monitor.h"

namespace lomond {

// From now on, this thread's system clock is shifted during the calls that `monitor` shows. The strategy may write
// below work_directory. No other thread may be reading a clock. The host must start another process after an exit with
// has_read_shifted_clock or has_requested_real_clock. It has no effect under sanitizers.
void shift_system_clock(CallMonitor& monitor, const Path& work_directory);

// Call it before an exception of the strategy has any effect. It exits if the shifted clock can be the cause.
void exit_if_clock_was_shifted();

// Calls the C library's pthread_create. A thread that the strategy starts has the strategy's clock.
int create_thread(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*), void* argument);

}  // namespace lomond
