// Confines a run to a part of a cluster.
#pragma once

#include <span>

#include "cluster/placement/cluster_file.h"

namespace lomond {

// Returns the number of machines that can run strategies and are not spares.
std::size_t count_host_machines(std::span<const MachineSpec> machines);

// Leaves about `count` such machines, and makes spares of the others. Machines with the same roles keep the same share,
// and at least three. It keeps replica_machines, as many zones as possible, and otherwise the least loaded.
void select_host_machines(std::vector<MachineSpec>& machines, std::size_t count,
                          std::span<const MachineIndex> replica_machines);

}  // namespace lomond
