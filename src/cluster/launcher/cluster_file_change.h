// Decides whether a run stores another path of its cluster file. Readers and retention look for the run there.
#pragma once

#include "cluster/placement/cluster_file.h"
#include "spec/run_archive.h"

namespace lomond {

// For a resume. Throws InputError if cluster_file is another file, and `cluster`, its content, lacks the run's files.
void check_cluster_has_run(const RunArchive& archive, const Path& cluster_file, const ClusterFile& cluster,
                           Duration timeout);

// For a finished run, whose lock the caller holds. The run keeps its age.
void store_cluster_file_path(const RunArchive& archive, const Path& cluster_file);
// The same, but only if cluster_file leads to the run's files and the stored path does not. A failure only causes a
// warning.
void update_cluster_file_path(const RunArchive& archive, const Path& cluster_file);

}  // namespace lomond
