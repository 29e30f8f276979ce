// Measures how much of their time some cores are idle.
#pragma once

#include <istream>

#include "io/scheduling.h"

namespace lomond {

class IdleMeter {
 public:
  explicit IdleMeter(CoreList cores) : cores_(std::move(cores)) {}

  // `statistics` is the content of /proc/stat. Returns the idle share since the previous call, or 1 if no time passed.
  double measure_idle_share(std::istream&& statistics);

 private:
  CoreList cores_;
  double idle_ticks_ = 0;
  double total_ticks_ = 0;
};

}  // namespace lomond
