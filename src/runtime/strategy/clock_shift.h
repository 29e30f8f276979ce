// Gives each path its own system time, because the paths start within a second and would seed a generator alike.
#pragma once

#include <pthread.h>

#include <string_view>

#include "runtime/strategy/call_monitor.h"

namespace lomond {

// From now on, this thread's system clock has the offset of `path` during the calls that `monitor` shows. Timed waits
// keep their duration, and libraries that check certificates get the real time. The monitor must outlive the object.
class ClockShift {
 public:
  ClockShift(const CallMonitor& monitor, std::string_view path);
  ClockShift(const ClockShift&) = delete;
  ClockShift& operator=(const ClockShift&) = delete;
  ~ClockShift();
};

// Calls pthread_create. A pool replaces its processes from a thread that it starts after its first fork, so such a
// thread's children get the clock of that first child.
int create_thread_with_fork_clock(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*),
                                  void* argument);

}  // namespace lomond
