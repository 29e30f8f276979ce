// Deletes runs, in their output directories and on the machines of their clusters.
#pragma once

#include <map>
#include <set>

#include "spec/remote_run_index.h"

namespace lomond {

class RemoteRunDeleter {
 public:
  // Deletes the run's files on every machine of its cluster that answers. Returns the reason of each other machine, by
  // name. Throws Error if the cluster file is unusable. With keeps_attached_run, machines refuse if a launcher has
  // attached from a directory other than run.launch_directory.
  std::map<std::string, std::string> delete_files(const RemoteRun& run, bool keeps_attached_run = false);

 private:
  // The cluster file and name of each machine that has not answered. It gets no second timeout.
  std::set<std::pair<std::string, std::string>> silent_machines_;
};

// Deletes the run's own files in the output directory, and the directory if nothing else is in it. Leaves an orphaned
// entry for any files on a cluster. Returns false if the run is running, and throws Error if that is unknown.
bool delete_run_directory(const Path& directory);

}  // namespace lomond
