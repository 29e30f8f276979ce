// The replicas that a rebuild has replaced keep their files. They can have the last commits of a session that it
// halted.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Returns the run once for each pair of such replicas that answer, with that pair as its journal group.
std::vector<RunArchive> open_abandoned_disks(const Path& run_directory);

}  // namespace lomond
