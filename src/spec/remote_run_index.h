// Lists the runs of one parent directory that have files on a cluster, also after their output directories are gone.
#pragma once

#include "spec/run_record.h"

namespace lomond {

inline constexpr std::string_view kRemoteRunFile = "remote.bin";

struct RemoteRun {
  std::uint64_t run_id = 0;
  std::string cluster_file;
  Duration failure_timeout = 0;
  // The canonical output directory of the latest launch, or empty if unknown. A directory elsewhere may be a copy.
  std::string launch_directory;

  static RemoteRun from_record(const RunRecord& record) {
    return {record.run_id, record.cluster_file, record.spec.cluster.failure_timeout};
  }
};

// Records a launch from run_directory. The entry replaces any other of this run, is a hard link to the directory's
// kRemoteRunFile, and has the modification time of run.bin.
void add_remote_run(const Path& run_directory, RemoteRun run);
// As add_remote_run, but only if run_directory is that of the run's latest launch.
void update_remote_run(const Path& run_directory, const RemoteRun& run);
// Makes sure that the run has an entry, before run_directory is deleted. If that is the run's launch_directory and
// is_finished is set, the entry becomes a request to delete the run's files on the cluster. An unfinished run may have
// continued in another directory, which leaves no trace in this one.
void record_directory_deletion(const Path& run_directory, RemoteRun run, bool is_finished);
void remove_remote_run(const Path& parent_directory, std::uint64_t run_id);

// The names of the machines whose replicas of the run are not deleted yet. The cluster file may no longer have them.
// Storing is skipped if it fails, as on a full disk, and the result is nullopt unless an intact list is stored.
void store_replica_machines(const Path& parent_directory, std::uint64_t run_id, const std::vector<std::string>& names);
std::optional<std::vector<std::string>> read_replica_machines(const Path& parent_directory, std::uint64_t run_id);
// Removes `entry`, and the list of its run's machines.
void remove_entry(const Path& entry);

// Returns the entries to which no output directory links. Their runs may still exist, as copies.
std::vector<Path> list_orphaned_entries(const Path& parent_directory);
bool is_deletion_request(const Path& entry);
// Throws Error if the entry is damaged.
RemoteRun read_remote_run(const Path& entry);

}  // namespace lomond
