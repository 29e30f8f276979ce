// Gives a strategy the snapshot's content of the files that it opens by their original absolute paths.
#pragma once

#include "io/seccomp/path_listener.h"
#include "runtime/stream/session_config.h"
#include "strategy_package/private_directory.h"

namespace lomond {

// Calls redirect_files if the strategy can construct the original path of one of the archive's files, or shares a data
// file with other processes, or if `guard` is not null.
void redirect_original_paths(const BuildArchive& archive, const StrategyConfig& config,
                             const PrivateDirectory& directory, const AccessGuard* guard);

}  // namespace lomond
