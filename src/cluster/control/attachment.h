// Lets the repeated command of a cluster run take the place of a launcher that has died, on any machine.
#pragma once

#include "cluster/control/cluster_layout.h"

namespace lomond {

// Asks the machines for the run in `directory`. If that holds none, it looks for a run of the same spec and tape whose
// output directory had the same name, and restores run.bin and the placement.
//
// Returns nullopt unless the run's launch still runs, or has finished without a launcher, with the same spec text and
// machines. Otherwise it gives `spec` that launch's node counts.
std::optional<ClusterLayout> find_running_layout(RunSpec& spec, RunKind kind, const Path& cluster_file,
                                                 const Path& directory);

}  // namespace lomond
