// A *launch* is one start or resumption of a run. Its assignments exceed those of all earlier launches.
#pragma once

#include "io/file.h"
#include "journal/writer_epoch.h"

namespace lomond {

using LaunchNumber = std::uint32_t;

inline constexpr AssignmentNumber kAssignmentsPerLaunch = 1 << 18;

constexpr AssignmentNumber get_first_assignment(LaunchNumber launch) { return launch * kAssignmentsPerLaunch; }
constexpr LaunchNumber get_launch_number(AssignmentNumber assignment) { return assignment / kAssignmentsPerLaunch; }

// The file launch.bin of a run's directory holds an assignment of the latest launch. Returns 0 if it is absent.
AssignmentNumber read_last_assignment(const Path& run_directory);
void write_last_assignment(const Path& run_directory, AssignmentNumber assignment);

}  // namespace lomond
