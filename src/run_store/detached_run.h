// Finds out whether a run continues on its cluster without a launcher.
#pragma once

#include "spec/run_archive.h"
#include "telemetry/run_status.h"

namespace lomond {

// Throws Error if no machine runs it, but too few answer to tell.
bool is_running_on_cluster(const RunRecord& record);
// As read_run_status, but the state is `detached` if the launcher has died and a machine says that the run continues.
RunStatus fetch_run_status(const RunArchive& archive);

}  // namespace lomond
