#include "base/trace.h"
#include "io/scheduler/core_policy.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace lomond {
namespace {

// A move leaves warm caches behind, so noise in the measurements must cause none.
constexpr double kCoreCountHysteresis = 0.2;
constexpr double kMinCoreImbalance = 0.08;
// At this factor about 3% of a stage's work waits for a core, so further cores would only poll.
constexpr double kMaxStaffingFactor = 2;
// Covers the kernel's own threads, and tasks that end between two measurements.
constexpr double kMaxForeignShare = 0.15;

}  // namespace

CorePolicy::CorePolicy(CoreList cores) : core_count_(cores.size()) {
  std::ranges::reverse(cores);
  cores_[Stage::kBulk] = std::move(cores);
}

void CorePolicy::update_loads(const MachineLoads& loads) {
  std::ranges::transform(mean_loads_, loads.stages, mean_loads_.begin(), update_mean);
  mean_excess_load_ = update_mean(mean_excess_load_, loads.foreign - loads.idle);
  // The kernel keeps foreign work off the reserved cores only while others are idle.
  const bool is_contended = mean_excess_load_ > kMaxForeignShare * static_cast<double>(core_count_);
  const StageArray<double> shares = compute_shares();
  for (const Stage stage : kStepStages) {
    double share = is_contended ? 0 : std::min(shares[stage], static_cast<double>(loads.task_counts[stage]));
    if (const auto k = knob(11 + int(stage)); k && share > 0.5) share = std::max<std::int64_t>(k, 0);
    if (std::abs(share - static_cast<double>(cores_[stage].size())) > 0.5 + kCoreCountHysteresis) {
      resize_stage(stage, std::lround(share));
    }
  }
  if (knob(10) && !cores_[Stage::kCommit].empty()) {
    for (CoreList& cores : cores_) {
      if (const auto core = std::ranges::find(cores, loads.disk_core); core != cores.end()) std::swap(*core, cores_[Stage::kCommit].front());
    }
  }
}

// Square-root staffing: with spare capacity in proportion to the root of its load, work is equally likely to wait in
// each stage.
StageArray<double> CorePolicy::compute_shares() const {
  auto spare_count = static_cast<double>(core_count_);
  double root_sum = 0;
  for (const double load : mean_loads_) {
    spare_count -= load;
    root_sum += std::sqrt(load);
  }
  const double factor = std::clamp(spare_count / (root_sum + 1e-9), 0.0, knob(6, 20) / 10.0);
  StageArray<double> shares{};
  std::ranges::transform(mean_loads_, shares.begin(), [&](double load) { return load + factor * std::sqrt(load); });
  return shares;
}

void CorePolicy::resize_stage(Stage stage, std::size_t core_count) {
  const auto move_core = [](CoreList& source, CoreList& target) {
    target.push_back(source.back());
    source.pop_back();
  };
  CoreList& bulk_cores = cores_[Stage::kBulk];
  while (cores_[stage].size() > core_count) move_core(cores_[stage], bulk_cores);
  while (cores_[stage].size() < core_count && bulk_cores.size() > 1) move_core(bulk_cores, cores_[stage]);
}

void balance_threads(std::span<ThreadLoad> threads, const CoreList& cores) {
  std::map<int, double> loads;
  for (const int core : cores) loads[core] = 0;
  for (ThreadLoad& thread : threads) {
    if (!loads.contains(thread.core)) thread.core = cores.back();
    loads[thread.core] += thread.load;
  }
  for (;;) {
    auto& lightest = *std::ranges::min_element(loads, {}, [](const auto& entry) { return entry.second; });
    // The decrease in the sum of the squared loads, halved.
    const auto get_gain = [&](const ThreadLoad& thread) {
      const double reduction = loads[thread.core] - lightest.second - thread.load;
      return reduction > kMinCoreImbalance * loads[thread.core] ? thread.load * reduction : 0;
    };
    const auto thread = std::ranges::max_element(threads, {}, get_gain);
    if (thread == threads.end() || get_gain(*thread) <= 0) return;
    loads[thread->core] -= thread->load;
    lightest.second += thread->load;
    thread->core = lightest.first;
  }
}

}  // namespace lomond
