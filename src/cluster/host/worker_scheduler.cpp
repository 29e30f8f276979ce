#include "cluster/host/worker_scheduler.h"

#include "base/counters.h"
#include "cluster/layout/lane_layout.h"

namespace lomond {
namespace {

// A session that computes longer than a flush between two steps gains nothing from a lane, and would delay the others
// on it. The kernel balances it instead.
constexpr Duration kMaxLaneStepDuration = 250 * kMicrosecond;

}  // namespace

void WorkerScheduler::update_schedule() {
  static const Counter& commit_count = get_counter("dependent_commits");
  static const Counter& predicted_step_count = get_counter("predicted_steps");
  const std::uint64_t step_count = commit_count + predicted_step_count;
  const Duration cpu_duration = get_thread_cpu_time() - last_cpu_time_;
  last_cpu_time_ += cpu_duration;
  recent_cpu_time_ = recent_cpu_time_ / 2 + static_cast<double>(cpu_duration);
  recent_step_count_ = recent_step_count_ / 2 + static_cast<double>(step_count - last_step_count_);
  last_step_count_ = step_count;
  if (is_on_lane_) page_.lane_cpu_time += cpu_duration;

  is_on_lane_ = !cores_.lanes.empty() && recent_cpu_time_ < recent_step_count_ * kMaxLaneStepDuration;
  CoreList cores = is_on_lane_ ? select_core(cores_.lanes, page_.lane_index) : cores_.shared;
  if (!is_on_lane_ && page_.may_use_spare_cores) std::ranges::copy(cores_.spare, std::back_inserter(cores));
  if (cores != current_cores_) set_thread_cores(cores);
  current_cores_ = std::move(cores);

  // A worker without steps stays in the bulk class.
  if (step_count == 0 || is_urgent_ == page_.is_urgent.load()) return;
  is_urgent_ = page_.is_urgent.load();
  set_thread_class(*is_urgent_ ? ThreadClass::kUrgent : ThreadClass::kNormal);
}

}  // namespace lomond
