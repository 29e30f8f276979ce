// What the threads of a strategy's process are doing, according to /proc.
#pragma once

#include <sys/types.h>

#include <vector>

#include "lomond/types.h"

namespace lomond {

struct ThreadActivity {
  bool is_runnable = false;
  Duration cpu_time = 0;
};

// Returns the default value if /proc does not show the thread. A process's pid is the id of its main thread.
ThreadActivity read_thread_activity(pid_t thread_id);

// Returns the threads of the process and of its descendants, except its main thread.
std::vector<pid_t> list_helper_threads(pid_t pid);

// Returns the activity of the main thread if that is runnable. Otherwise it may be waiting for its helper threads, and
// the result has the CPU time of the process and all its descendants, including those that have ended.
ThreadActivity read_call_activity(pid_t pid);

// Lowers the priority of the runnable helper threads, until together they have the weight of the main thread. They
// still use all idle cores. Does nothing if at most tolerated_count are runnable.
void limit_helper_weight(pid_t pid, std::size_t tolerated_count);

}  // namespace lomond
