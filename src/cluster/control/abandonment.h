// Checks the disks on which a group depends once the operator has given up its third.
#pragma once

#include <set>

#include "cluster/controller/configuration.h"

namespace lomond {

// Reads all files of the peers of abandoned_replicas, and changes none. Throws InputError if a peer's directory is
// unreadable, damaged or unrecovered, because an abandoned disk could then have the only copy of a commit.
void check_remaining_disks(const RunArchive& archive, const LaunchSetup& setup, const StoredPlacement& placement,
                           const std::set<NodeIndex>& abandoned_replicas);

}  // namespace lomond
