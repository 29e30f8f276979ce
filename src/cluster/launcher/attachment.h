// Lets the repeated command of a cluster run take the place of a launcher that has died, on any machine.
#pragma once

#include "cluster/launcher/cluster_layout.h"

namespace lomond {

// Returns the layout of the run's launch if that still runs, or has finished without a launcher, and otherwise the
// result of prepare_layout. Completes spec.cluster. It also restores a missing output directory from such a launch.
ClusterLayout find_or_prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& directory,
                                     const MachineChoice& choice, bool abandons_disk);

}  // namespace lomond
