// Moves sessions by their measured load, so that those which will finish last get fast machines with quiet peers.
#pragma once

#include "cluster/controller/balance/placement_model.h"
#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

class BalancePolicy {
 public:
  void balance_sessions(ConfigurationDraft& draft);

 private:
  PlacementModel model_placement(const ConfigurationDraft& draft, std::vector<std::vector<MachineIndex>> peer_machines);
  // Returns the critical machines that are due, the slowest first.
  std::vector<MachineIndex> list_sources(const ConfigurationDraft& draft, const PlacementModel& model);

  Timestamp start_time_ = kNever;
  Timestamp next_time_ = 0;
  LoadHistory history_;
  std::map<SessionAssignment, Timestamp> next_move_times_;
  std::map<MachineIndex, Timestamp> next_plan_times_;  // By source.
};

}  // namespace lomond
