// Gives each running run of a sweep a part of the cluster, and keeps the parts' cluster files up to date. Their
// launchers apply those edits as they would a user's.
#pragma once

#include "cluster/launcher/cluster_file_watcher.h"
#include "sweep/machine_pool.h"
#include "sweep/part_file.h"

namespace lomond {

// Runs are identified by their directories.
class DividedCluster {
 public:
  // Asks the machines for their core counts. The other arguments are those of MachinePool.
  DividedCluster(const Path& cluster_file, const RunSpec& spec, std::size_t run_count, std::size_t job_count);

  std::size_t get_part_count() const { return pool_.get_part_count(); }
  // Returns the options of `lomond run` that confine it to its part. waiting_count includes this run.
  std::vector<std::string> add_run(const Path& run_directory, std::size_t waiting_count);
  // A finished run then refers to the whole cluster, any machine of which can adopt its replicas.
  void remove_run(const Path& run_directory, bool is_finished);
  // Call it periodically. Applies an edit of the cluster file, and gives the machines that none of waiting_count runs
  // will take to the running ones.
  void update_parts(std::size_t waiting_count);

 private:
  void apply_edit();
  void distribute_unused_machines(std::set<Path>& changed_runs);
  Path write_part(const Path& run_directory) const;

  EditDetector edit_detector_;
  WholeCluster whole_;
  MachinePool pool_;
  std::map<Path, std::vector<std::string>> parts_;  // The machines that each run has taken from the pool.
};

}  // namespace lomond
