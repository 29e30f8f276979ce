#include "io/scheduler/core_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/experiment.h"
namespace lomond {
namespace {

// A move leaves warm caches behind, so noise in the measurements must cause none.
constexpr double kCoreCountHysteresis = 0.2;
constexpr double kMinCoreImbalance = 0.08;
// Covers the kernel's own threads, and tasks that end between two measurements.
constexpr double kMaxForeignShare = 0.15;
// A stage's cores are saturated if they are idle for less than this share of an interval.
constexpr double kMinIdleShare = 0.04;
constexpr double kSaturationSampleCount = 8;
// What a step stage keeps of its spare cores while bulk work is saturated.
constexpr double kMinSpareShare = 0.25;

bool saturates_cores(double load, std::size_t core_count) {
  return load > static_cast<double>(core_count) * (1 - kMinIdleShare);
}

void move_core(CoreList& source, CoreList& target) {
  target.push_back(source.back());
  source.pop_back();
}

}  // namespace

CorePolicy::CorePolicy(CoreList cores) : core_count_(cores.size()), disk_core_(cores.empty() ? -1 : cores.front()) {
  std::ranges::reverse(cores);
  cores_[Stage::kBulk] = std::move(cores);
}

void CorePolicy::update_loads(const MachineLoads& loads) {
  StageArray<double> demands = loads.stages;
  demands[Stage::kBulk] += std::max(loads.foreign, 0.0);  // It includes predictors, and runs on the same cores.
  std::ranges::transform(mean_loads_, demands, mean_loads_.begin(), update_mean);
  mean_excess_load_ = update_mean(mean_excess_load_, loads.foreign - loads.idle);
  // The kernel keeps foreign work off the reserved cores only while others are idle.
  const bool is_contended = mean_excess_load_ > kMaxForeignShare * static_cast<double>(core_count_);
  const std::size_t bulk_core_count = cores_[Stage::kBulk].size();
  const bool is_saturated = saturates_cores(static_cast<double>(bulk_core_count) - loads.idle, bulk_core_count);
  bulk_saturation_ += ((is_saturated ? 1 : 0) - bulk_saturation_) / kSaturationSampleCount;
  const StageArray<double> shares = compute_shares();
  for (const Stage stage : kStepStages) {
    const double share = is_contended ? 0 : std::min(shares[stage], static_cast<double>(loads.task_counts[stage]));
    if (std::abs(share - static_cast<double>(cores_[stage].size())) > 0.5 + kCoreCountHysteresis) {
      resize_stage(stage, std::lround(share));
    }
    // Saturation hides a stage's demand, so its share may never grow. With a smaller one, it would return the core.
    const std::size_t core_count = cores_[stage].size();
    if (core_count > 0 && saturates_cores(mean_loads_[stage], core_count) &&
        share > static_cast<double>(core_count) + 0.5 - kCoreCountHysteresis) {
      take_unneeded_core(stage);
    }
  }
}

bool CorePolicy::has_unneeded_core(Stage stage) const {
  double shared_load = mean_loads_[Stage::kBulk];
  for (const Stage other : kStepStages) shared_load += cores_[other].empty() ? mean_loads_[other] : 0;
  const std::size_t core_count = cores_[stage].size();
  if (core_count > 1) return !saturates_cores(stage == Stage::kBulk ? shared_load : mean_loads_[stage], core_count - 1);
  return core_count == 1 && stage != Stage::kBulk &&
         !saturates_cores(shared_load + mean_loads_[stage], cores_[Stage::kBulk].size());
}

void CorePolicy::take_unneeded_core(Stage stage) {
  using enum Stage;
  for (const Stage source : {kBulk, kVenue, kSession, kCommit}) {
    if (!has_unneeded_core(source)) continue;
    if (source != kBulk) resize_stage(source, cores_[source].size() - 1);
    resize_stage(stage, cores_[stage].size() + 1);
    return;
  }
}

bool CorePolicy::has_spare_cores(Stage stage) const {
  return static_cast<double>(cores_[stage].size()) > mean_loads_[stage] + std::sqrt(mean_loads_[stage]);
}

// Square-root staffing: with spare capacity in proportion to the root of its load, work is equally likely to wait in
// each stage.
StageArray<double> CorePolicy::compute_shares() const {
  StageArray<double> shares = mean_loads_;
  const auto add_spare_cores = [&](std::initializer_list<Stage> stages, double max_factor) {
    const double spare_count = static_cast<double>(core_count_) - std::reduce(shares.begin(), shares.end());
    double root_sum = 0;
    for (const Stage stage : stages) root_sum += std::sqrt(mean_loads_[stage]);
    const double factor = std::clamp(spare_count / (root_sum + 1e-9), 0.0, max_factor);
    for (const Stage stage : stages) shares[stage] += factor * std::sqrt(mean_loads_[stage]);
  };
  using enum Stage;
  // The window buffers bulk work, so no step waits while that queues.
  constexpr double kBulkFactor = 0.5;
  add_spare_cores({kCommit, kVenue, kSession, kBulk}, kBulkFactor);
  add_spare_cores({kCommit, kVenue, kSession}, 1 - kBulkFactor);
  // A round waits for its relay and both replicas, and then for the turns of its urgent sessions, which all start
  // together. See journal/decisions/urgent-turns.md.
  add_spare_cores({kCommit}, 0.5);
  add_spare_cores({kSession}, 1.5);
  // At a total factor of 2, about 3% of a stage's work waits for a core, so further cores would only poll.
  add_spare_cores({kCommit, kVenue, kBulk}, 1);
  // Saturation hides the demand of bulk work. If it outlasts a burst, that work limits the run, and polling only delays
  // it.
  const double spare_share = std::clamp(2 * (1 - bulk_saturation_), XVAL("SPARE", 0.25), 1.0);
  for (const Stage stage : kStepStages) shares[stage] = std::lerp(mean_loads_[stage], shares[stage], spare_share);
  if (XVAL("C0", 0) > 0 && mean_loads_[kCommit] > 0.7) { shares[kSession] -= XVAL("C0", 0) - shares[kCommit]; shares[kCommit] = XVAL("C0", 0); }
  if (XVAL("C2", 0) > 0 && mean_loads_[kSession] > 3) shares[kSession] = XVAL("C2", 0);
  if (XVAL("C1", 0) > 0 && mean_loads_[kVenue] > 1) shares[kVenue] = XVAL("C1", 0);
  return shares;
}

void CorePolicy::resize_stage(Stage stage, std::size_t core_count) {
  CoreList& bulk_cores = cores_[Stage::kBulk];
  while (cores_[stage].size() > core_count) move_core(cores_[stage], bulk_cores);
  while (cores_[stage].size() < core_count && bulk_cores.size() > 1) {
    // A spare core that would saturate bulk work would only be returned again.
    const bool is_spare = !saturates_cores(mean_loads_[stage], std::max<std::size_t>(cores_[stage].size(), 1));
    if (is_spare && !has_unneeded_core(Stage::kBulk)) break;
    const auto disk_core = std::ranges::find(bulk_cores, disk_core_);
    if (disk_core != bulk_cores.end())
      std::iter_swap(disk_core, stage == Stage::kCommit ? bulk_cores.end() - 1 : bulk_cores.begin());
    move_core(bulk_cores, cores_[stage]);
  }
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
