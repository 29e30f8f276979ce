// Sets the system clock of a replay back, so that a dependence on the date shows although all paths run on one day.
//
// A shifted time is wrong wherever it meets the real one: in a deadline, in a certificate or in another thread. The
// kernel therefore reports each system call of the strategy, and the shift lasts only while all are on a list of
// harmless ones. A process that both reads the clock and makes another call, or fails, exits before that has any
// effect. Its successor has the real clock. See journal/decisions/shifted-clock.md.
#pragma once

#include "runtime/strategy/call_monitor.h"

namespace lomond {

// From now on, this thread's system clock is shifted during the calls that `monitor` shows. The host must start another
// process after an exit with has_read_shifted_clock or has_requested_real_clock. It has no effect under sanitizers,
// which wrap the same functions.
void shift_system_clock(CallMonitor& monitor);

// Call it before an exception of the strategy has any effect. It exits if the shifted clock can be the cause.
void exit_if_clock_was_shifted();

}  // namespace lomond
