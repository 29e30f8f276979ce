// With predictors, the books of the strategies with the most instruments set a run's duration on one-core machines.
// See journal/decisions/predicted-nights.md.
#pragma once

#include "cluster/placement/cluster_file.h"
#include "cluster/placement/load_model.h"

namespace lomond {

// A strategy whose four builders of books each have a machine to themselves.
struct WideStrategy {
  std::uint32_t strategy_index = 0;
  MachineIndex live_machine = kNoMachine;
  MachineIndex sim_machine = kNoMachine;
  MachineIndex replay_machine = kNoMachine;
  MachineIndex gateway_machine = kNoMachine;
};

// Takes the strategies that would end later on two machines than the others do on the remaining ones. The widest get
// the fastest of `host_machines`. It raises their other_load, so that any other machine is preferred to them.
std::vector<WideStrategy> reserve_wide_machines(const LoadModel& model, std::span<MachineSpec> machines,
                                                std::span<const MachineIndex> host_machines);

}  // namespace lomond
