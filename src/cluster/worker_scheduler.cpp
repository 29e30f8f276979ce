#include "cluster/worker_scheduler.h"

#include "base/counters.h"

namespace lomond {
namespace {

// A session that computes longer than a flush between two steps gains nothing from a lane, and would delay the others
// on it. The kernel balances it instead.
constexpr Duration kMaxLaneStepDuration = 250 * kMicrosecond;

}  // namespace

void WorkerScheduler::update_schedule() {
  static const Counter& step_count = get_counter("dependent_commits");
  const Duration cpu_duration = get_thread_cpu_time() - last_cpu_time_;
  last_cpu_time_ += cpu_duration;
  recent_cpu_time_ = recent_cpu_time_ / 2 + cpu_duration;
  recent_step_count_ = recent_step_count_ / 2 + static_cast<double>(step_count - last_step_count_);
  last_step_count_ = step_count;
  if (is_pinned_) page_.lane_cpu_time += cpu_duration;

  const bool is_pinned =
      !lane_cores_.empty() &&
      static_cast<double>(recent_cpu_time_) < recent_step_count_ * get_tuning("STEP_LIMIT", kMaxLaneStepDuration);
  if (is_pinned != is_pinned_ || lane_index_ != page_.lane_index) {
    is_pinned_ = is_pinned;
    lane_index_ = page_.lane_index;
    set_thread_cores(is_pinned ? CoreList{lane_cores_.at(lane_index_)} : shared_cores_);
  }
  if (is_urgent_ != page_.is_urgent) {
    is_urgent_ = !is_urgent_;
    set_thread_class(
        static_cast<ThreadClass>(is_urgent_ ? get_tuning("URGENT_CLASS", 0) : get_tuning("OTHER_CLASS", 2)));
  }
}

}  // namespace lomond
