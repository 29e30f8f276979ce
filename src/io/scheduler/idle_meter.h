// Measures how much of their time some cores are idle.
#pragma once

#include "io/scheduler/cpu_times.h"

namespace lomond {

class IdleMeter {
 public:
  // `times` is from read_core_times. Returns the idle share since the previous call, or 1 if no time passed.
  double measure_idle_share(const CoreTimes& times);

 private:
  CoreTimes times_;
};

}  // namespace lomond
