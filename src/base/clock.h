// The real clocks that measure intervals, in nanoseconds.
#pragma once

#include "lomond/types.h"

namespace lomond {

// CLOCK_MONOTONIC.
Timestamp get_monotonic_time();
Duration get_thread_cpu_time();

}  // namespace lomond
