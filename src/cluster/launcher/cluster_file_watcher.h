// Turns edits of a running launch's cluster file into requests to its controller.
#pragma once

#include "cluster/agent/launch_plan.h"

namespace lomond {

class ClusterFileWatcher {
 public:
  explicit ClusterFileWatcher(Path path);

  // Call it periodically. An edit counts once the file is valid and has not changed for cluster_file_settle_time.
  // Returns nullopt if the configuration has the file's machines.
  std::optional<MembershipChange> poll_change(const LaunchPlan& plan, const Configuration& configuration);

 private:
  void load_edit(const std::vector<MachineSpec>& launch_machines);

  const Path path_;
  std::string content_;
  std::optional<Timestamp> edit_time_;                 // Of content_, until it is loaded.
  std::optional<std::vector<AddedMachine>> machines_;  // Of the last valid edit. Only new ones have their agent.
};

}  // namespace lomond
