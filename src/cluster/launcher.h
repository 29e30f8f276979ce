// Runs a cluster to the end of the tape: progress, scheduled faults, counters and failures.
#pragma once

#include "cluster/deployment.h"
#include "cluster/run_status.h"

namespace lomond {

// Returns after every stream is sealed and the nodes have stopped. Throws Error if the run is interrupted or a node
// keeps failing; the same call then resumes it. An interrupt is the normal end of `lomond serve`, so it returns then
// too. on_ready is called when every node has been ready, and again whenever a node has moved.
RunStatus run_cluster(const RunArchive& archive, const std::function<void(const Deployment&)>& on_ready = {});

}  // namespace lomond
