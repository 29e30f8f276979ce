// Asks a cluster's machines which files their strategies have written to a file system that they share with this one.
#pragma once

#include "cluster/placement/cluster_file.h"
#include "strategy_package/written_files.h"

namespace lomond {

inline constexpr const char* kWrittenFilesTaskCommand = "internal-written-files";

// A machine that does not answer contributes nothing.
WrittenFiles fetch_written_files(const ClusterFile& cluster, std::uint64_t run_id);

// The process of kWrittenFilesTaskCommand.
void run_written_files_task();

}  // namespace lomond
