// Keeps a worker on the cores and in the scheduling class that its host assigns.
#pragma once

#include "adapters/ring/slice_ring.h"
#include "io/scheduling.h"

namespace lomond {

// A host's part of the LaneLayout.
struct WorkerCores {
  CoreList lanes;
  CoreList shared;
  CoreList spare;
  std::size_t polling_gateway_count = 0;
};

class WorkerScheduler {
 public:
  WorkerScheduler(WorkerPage& page, WorkerCores cores)
      : page_(page), cores_(std::move(cores)), current_cores_(cores_.shared) {}

  // Call it on the session's thread, between slices.
  void update_schedule();

 private:
  WorkerPage& page_;
  const WorkerCores cores_;
  CoreList current_cores_;
  bool is_on_lane_ = false;
  std::optional<bool> is_urgent_;
  Duration last_cpu_time_ = 0;
  std::uint64_t last_step_count_ = 0;
  // Sums in which each slice counts half as much as the next.
  double recent_cpu_time_ = 0;
  double recent_step_count_ = 0;
};

}  // namespace lomond
