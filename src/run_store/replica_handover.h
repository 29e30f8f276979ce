// A machine that leaves the cluster copies the replicas of ended runs to other machines, where readers find them.
#pragma once

#include <stop_token>

#include "io/file.h"

namespace lomond {

inline constexpr const char* kAdoptionTaskCommand = "internal-adopt";

// Copies each replica that has stopped in an orderly way, newest run first, and logs those that no machine takes. The
// machine adopts none from then on. It keeps its files.
void hand_over_stored_replicas(const Path& cluster_file, const std::string& machine_name, const Path& data_directory,
                               const std::stop_token& stop_token);

// The process of kAdoptionTaskCommand.
void run_adoption_task();

}  // namespace lomond
