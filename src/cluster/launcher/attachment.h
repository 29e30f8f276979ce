// Lets the repeated command of a cluster run take the place of a launcher that has died, on any machine.
#pragma once

#include "cluster/launcher/cluster_layout.h"

namespace lomond {

struct LaunchSearch {
  std::optional<ClusterLayout> layout;
  bool has_found_launch = false;
  bool has_majority = true;  // Of answers. Otherwise the machines that were late may have the launch.
};

// Asks the machines for the run in `directory`. If that holds none, it looks for a run of the same spec and tape whose
// output directory had the same name, and restores run.bin and the placement.
//
// Returns no layout unless the run's launch still runs, or has finished without a launcher, with the same spec text and
// machines. Otherwise it gives `spec` that launch's node counts.
//
// With present_count, that many machines have just answered another request. It then waits for most of that number, and
// throws Error after the long timeout. It also throws if the machines list a launch and then fall silent.
LaunchSearch find_running_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& directory,
                                 std::optional<std::size_t> present_count = std::nullopt);

}  // namespace lomond
