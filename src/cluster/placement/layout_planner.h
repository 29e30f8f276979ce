// Derives a run's node counts and first placement from its machines and its strategies.
#pragma once

#include "cluster/placement/load_model.h"
#include "cluster/placement/placement.h"

namespace lomond {

struct NodePlan {
  std::vector<NodeSpec> topology;
  std::vector<MachineIndex> placement;  // By node.
};

// Replaces each 0 in spec.cluster, and sets each strategy's hosts. It also assigns the journal groups, unless
// spec.cluster has the assignments of a stored run. replica_machines is empty unless the replicas have disks already.
// Throws Error if a node has no machine.
NodePlan plan_layout(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                     const std::vector<MachineIndex>& replica_machines = {});

}  // namespace lomond
