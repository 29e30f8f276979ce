// What a later launch must know of the earlier ones: placement.bin and launch.bin.
#pragma once

#include "cluster/controller/configuration.h"

namespace lomond {

struct StoredLaunch {
  AssignmentNumber version = 0;  // Of the configuration that made `placement`; 0 if there is no launch.bin.
  std::optional<StoredPlacement> placement;
  LaunchNumber last_number = 0;  // From an agent: the latest launch that it has joined since it started.
};

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count);
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration);

}  // namespace lomond
