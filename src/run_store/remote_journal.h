// Read access to a journal that is on the machines of a cluster. It starts no replica and moves none.
#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <thread>

#include "cluster/agent/remote_machine.h"
#include "journal/directory/remote_directory_store.h"

namespace lomond {

// While it lives, each reachable machine serves the files of its replicas. Any thread may call any member.
class RemoteJournal {
 public:
  // Without `placement`, it asks the machines for the latest one, unless the run has finished. Throws Error if too
  // few voters answer to rule out that they have replaced records.
  explicit RemoteJournal(const RunArchive& archive, const std::optional<StoredPlacement>& placement = std::nullopt);

  // Returns once each group has one reachable machine. Throws Error if a group has none.
  void wait_for_groups() const;
  // Calls wait_for_groups.
  std::unique_ptr<RemoteDirectoryStore> open_store() const;
  // As open_store, but other groups may be unreachable.
  std::unique_ptr<RemoteDirectoryStore> open_group(std::size_t group_index) const;
  // By replica.
  std::vector<DirectoryServerStatus> get_statuses() const;
  // Writes one verified copy of every stream, except the sessions' checkpoints, as a local journal.
  void copy_streams(const Path& journal_directory) const;

 private:
  StoredLaunch find_latest_launch(const RunArchive& archive);
  std::map<NodeIndex, MachineIndex> find_adopted_replicas(const Path& directory) const;
  void connect_machine(MachineIndex index, const std::vector<NodeIndex>& replicas);
  void compare_placement(const std::vector<NodeIndex>& replicas, const StoredLaunch& stored);
  void handle_event(Machine& machine, const MachineEvent& event);
  void set_status(std::span<const NodeIndex> replicas, const DirectoryServerStatus& status);
  DirectoryServerStatus get_status(std::size_t replica) const;
  void wait_for_group(std::size_t group_index) const;

  ClusterFile cluster_;
  SecretKey key_;
  Duration failure_timeout_;
  const StreamGroups groups_;
  AgentRequest first_request_;
  const FetchPlacement placement_request_;
  std::set<std::size_t> uncertain_groups_;  // They may have been rebuilt elsewhere. find_latest_launch fills it.
  const StoredLaunch launch_;
  std::map<NodeIndex, MachineIndex> adopted_replicas_;
  std::set<NodeIndex> current_replicas_;  // See DirectoryServerStatus::is_current.
  mutable std::mutex mutex_;
  mutable std::condition_variable status_changed_;
  std::vector<DirectoryServerStatus> statuses_;
  EventLoop loop_;
  RemoteCluster remote_cluster_;
  std::list<std::optional<RemoteMachine>> machines_;
  std::jthread thread_;
};

}  // namespace lomond
