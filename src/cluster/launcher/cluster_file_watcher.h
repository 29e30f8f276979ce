// Turns edits of a running launch's cluster file into requests to its controller.
#pragma once

#include "cluster/agent/launch_plan.h"

namespace lomond {

class EditDetector {
 public:
  explicit EditDetector(Path path) : path_(std::move(path)) {}

  // Call it periodically. Returns true once for each edit, when the file has not changed for settle_time. The first
  // content counts as an edit, because the caller may have read an earlier one.
  bool poll_edit(Duration settle_time);
  const Path& get_path() const { return path_; }

 private:
  const Path path_;
  std::string content_;
  std::optional<Timestamp> edit_time_;  // Of content_, until it is reported.
};

class ClusterFileWatcher {
 public:
  explicit ClusterFileWatcher(Path path) : detector_(std::move(path)) {}

  // Call it periodically. An edit counts once the file is valid and has not changed for cluster_file_settle_time.
  // Returns nullopt if the configuration has the file's machines.
  std::optional<MembershipChange> poll_change(const LaunchPlan& plan, const Configuration& configuration);

 private:
  void load_edit(const std::vector<MachineSpec>& launch_machines);

  EditDetector detector_;
  std::optional<std::vector<AddedMachine>> machines_;  // Of the last valid edit. Only new ones have their agent.
};

}  // namespace lomond
