// Deletes runs, in their output directories and on the machines of their clusters.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/agent/agent.h"
#include "spec/remote_run_index.h"

namespace lomond {

class RemoteRunDeleter {
 public:
  // Deletes the run's files on every machine of its cluster that answers. Returns the reason of each other machine, by
  // name. Throws Error if the cluster file is unusable. With keeps_claimed_run, it deletes nothing if a machine
  // knows of an output directory other than run.launch_directory.
  std::map<std::string, std::string> delete_files(const RemoteRun& run, bool keeps_claimed_run = false);
  // Tells the machines that run.launch_directory no longer needs the files. Returns and throws as delete_files.
  std::map<std::string, std::string> release_files(const RemoteRun& run);

 private:
  std::map<std::string, std::string> query_machines(const RemoteRun& run, const AgentRequest& request,
                                                    const std::function<void(const AgentReply&)>& on_reply = {});

  // The cluster file and name of each machine that has not answered. It gets no second timeout.
  std::set<std::pair<std::string, std::string>> silent_machines_;
};

// Must follow a deletion on all machines of the run's cluster file. Stores and returns those of `names`, the machines
// with replicas, that this file lacks.
std::vector<std::string> record_remaining_machines(const Path& parent_directory, const RemoteRun& run,
                                                   const std::vector<std::string>& names);

// Deletes the run's own files in the output directory, and the directory if nothing else is in it. Leaves an orphaned
// entry for any files on a cluster. Returns false if the run is running, and throws Error if that is unknown.
bool delete_run_directory(const Path& directory, RemoteRunDeleter& deleter);

}  // namespace lomond
