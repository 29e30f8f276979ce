// Assigns nodes to machines.
#pragma once

#include "cluster/cluster_file.h"

namespace lomond {

using MachineIndex = std::uint32_t;
inline constexpr MachineIndex kNoMachine = UINT32_MAX;

// Gives each node whose entry in `placement` is kNoMachine or a lost machine the least loaded machine that may run
// it, and keeps a group's replicas on three machines. Spares take only nodes of lost machines, or nodes that no other
// machine can run. Returns the nodes that it placed. Throws Error if a node has no machine.
std::vector<NodeIndex> place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                   const std::vector<bool>& is_lost, std::vector<MachineIndex>& placement);

}  // namespace lomond
