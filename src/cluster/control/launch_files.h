// What a later launch must know of the earlier ones: placement.bin, launch.bin and a machine's joined.bin.
#pragma once

#include "cluster/controller/placement_survey.h"

namespace lomond {

StoredLaunch read_launch_files(const Path& run_directory, const std::vector<MachineSpec>& machines,
                               std::size_t replica_count);
void write_launch_files(const Path& run_directory, const LaunchSetup& setup, const Configuration& configuration);

// The latest launch that this machine has joined, or 0.
LaunchNumber read_joined_launch(const Path& run_directory);
void write_joined_launch(const Path& run_directory, LaunchNumber number);

}  // namespace lomond
