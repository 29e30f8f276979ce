// Lists the runs of one parent directory that have files on a cluster, also after their output directories are gone.
// Each entry is a hard link to a file in the output directory, so its link count tells a deleted run from a moved one.
#pragma once

#include "spec/run_record.h"

namespace lomond {

struct RemoteRun {
  std::uint64_t run_id = 0;
  std::string cluster_file;
  Duration failure_timeout = 0;

  static RemoteRun from_record(const RunRecord& record) {
    return {record.run_id, record.cluster_file, record.spec.cluster.failure_timeout};
  }
};

// Replaces any entry of this run, and returns the entry's path. Its modification time is that of run.bin.
Path add_remote_run(const Path& run_directory, const RemoteRun& run);
// Returns the entries whose output directories have been deleted.
std::vector<Path> list_orphaned_entries(const Path& parent_directory);
// Throws Error if the entry is damaged.
RemoteRun read_remote_run(const Path& entry);

}  // namespace lomond
