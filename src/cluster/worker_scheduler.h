// Keeps a `sim` or `live` worker on the lane and in the scheduling class that its host assigns.
#pragma once

#include "adapters/slice_ring.h"
#include "io/scheduling.h"

namespace lomond {

class WorkerScheduler {
 public:
  WorkerScheduler(WorkerPage& page, CoreList lane_cores)
      : page_(page), lane_cores_(std::move(lane_cores)), lane_index_(page.lane_index) {}

  // Call it on the session's thread, between slices. Moving to another gateway is cheapest then.
  void update_schedule();
  std::uint32_t get_lane_index() const { return lane_index_; }

 private:
  WorkerPage& page_;
  const CoreList lane_cores_;
  const CoreList shared_cores_ = get_thread_cores();
  std::uint32_t lane_index_;
  bool is_pinned_ = false;
  bool is_urgent_ = true;
  Duration last_cpu_time_ = 0;
  std::uint64_t last_step_count_ = 0;
  // Sums in which each slice counts half as much as the next.
  Duration recent_cpu_time_ = 0;
  double recent_step_count_ = 0;
};

}  // namespace lomond
