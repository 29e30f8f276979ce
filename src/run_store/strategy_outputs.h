// Copies the files that a run's strategies have written from the machines of its cluster.
#pragma once

#include <map>

#include "spec/remote_run_index.h"

namespace lomond {

// Writes each machine's work/PATH/STRATEGY to work/PATH/STRATEGY@MACHINE in output_directory. Returns the reason of
// each machine whose files it has not copied, by name. Throws Error if it cannot write a file.
std::map<std::string, std::string> fetch_strategy_outputs(const RemoteRun& run, const Path& output_directory);

}  // namespace lomond
