// Finds the moves that shorten the remaining time of one machine's slowest session. That session gets a better
// machine, or its *neighbors* leave, which are the other sessions of its machine and of its peers, or both.
#pragma once

#include <functional>

#include "cluster/controller/balance/placement_model.h"

namespace lomond {

struct PlannedMove {
  NodeIndex host = 0;
  SessionAssignment session;
  MachineIndex target = 0;
};

// Returns the machines that can run the host instead of its own.
using TargetLister = std::function<const std::vector<MachineIndex>&(NodeIndex host)>;

// Applies the moves to `model` too. Requires that `source` has a session.
std::vector<PlannedMove> plan_moves(const ControlSettings& settings, const TargetLister& list_targets,
                                    MachineIndex source, PlacementModel& model);

}  // namespace lomond
