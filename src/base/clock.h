// The real clocks that measure intervals, in nanoseconds.
#pragma once

#include "lomond/types.h"

namespace lomond {

// CLOCK_MONOTONIC.
Timestamp get_monotonic_time();
// For simulations: on this thread, get_monotonic_time returns *time from now on. Null restores the real clock.
void replace_monotonic_clock(const Timestamp* time);
Duration get_thread_cpu_time();

}  // namespace lomond
