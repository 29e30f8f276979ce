// Gives each path its own system time, because the paths start within a second and would seed a generator alike.
#pragma once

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

}  // namespace lomond
