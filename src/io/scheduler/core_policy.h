// Divides a machine's cores among the stages by their measured loads. It does no I/O. See
// journal/decisions/scheduler.md.
#pragma once

#include <span>

#include "io/scheduler/stage.h"
#include "io/scheduling.h"

#include "base/experiment.h"
namespace lomond {

// A load is CPU time divided by elapsed time.
struct MachineLoads {
  StageArray<double> stages{};
  StageArray<std::size_t> task_counts{};
  double foreign = 0;  // Of processes that the scheduler does not know.
  double idle = 0;
};

// Each measurement counts twice as much as the one before it.
constexpr double update_mean(double mean, double measurement) { return (mean + measurement) / 2; }

class CorePolicy {
 public:
  // Stages take `cores` from the front, and only Stage::kCommit takes the first.
  explicit CorePolicy(CoreList cores);

  // Every core belongs to one stage, and Stage::kBulk has at least one.
  const CoreList& get_cores(Stage stage) const { return cores_[stage]; }
  // Whether the stage's cores exceed its load by that load's square root.
  bool has_spare_cores(Stage stage) const;
  void update_loads(const MachineLoads& loads);

  double get_mean_load(Stage stage) const { return mean_loads_[stage]; }
 private:
  StageArray<double> compute_shares() const;
  void resize_stage(Stage stage, std::size_t core_count);
  // Whether the stage's other cores, or without any those of Stage::kBulk, could take its load without saturating.
  bool has_unneeded_core(Stage stage) const;
  // Gives `stage` one more core, if another stage has an unneeded one.
  void take_unneeded_core(Stage stage);

  std::size_t core_count_;
  int disk_core_;
  StageArray<CoreList> cores_;
  StageArray<double> mean_loads_{};
  double bulk_saturation_ = 0;   // The share of the recent intervals in which no core of Stage::kBulk was idle.
  double mean_excess_load_ = 0;  // The foreign load that the idle cores could not take.
};

struct ThreadLoad {
  int core = 0;
  double load = 0;
};

// Puts each thread on one of `cores`, and moves as few as it takes to make the cores' loads nearly equal.
void balance_threads(std::span<ThreadLoad> threads, const CoreList& cores);

}  // namespace lomond
