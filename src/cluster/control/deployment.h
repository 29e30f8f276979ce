// Starts a run's nodes on this machine or on those of its cluster file, and moves the nodes of lost machines.
#pragma once

#include <set>

#include "cluster/control/agent.h"
#include "cluster/control/cluster_layout.h"

namespace lomond {

// Returns the group of the run's first engine. Each run has its own in 239.255.0.0/16, the local scope.
Endpoint choose_multicast_group(std::uint64_t run_id);

class Deployment {
 public:
  // on_event receives NodeStarted, NodeReport and NodeExited. A replica may start again after a final NodeExited.
  // abandoned_disks holds values of get_disk_name. Destroying the deployment kills the nodes.
  Deployment(EventLoop& loop, const RunArchive& archive, const ClusterLayout& layout,
             std::span<const std::string> abandoned_disks, Machine::EventHandler on_event);

  // Throws if a machine refused the run or a node has no machine. Call it after each pass of the loop.
  void check_health() const;
  void inject_fault(const InjectFault& fault);
  // Runs the loop until all nodes have ended.
  void stop_nodes();

  const std::vector<NodeSpec>& get_topology() const { return topology_; }
  const ClusterPlan& get_plan() const { return std::get<OpenRun>(first_request_).plan; }
  bool is_bound() const { return unbound_nodes_.empty(); }
  const NodeAddress& get_address(NodeIndex index) const { return bindings_[index].address; }
  const std::string& get_machine_name(NodeIndex index) const { return cluster_.machines[placement_[index]].name; }
  // The value of --abandon-disk that selects the replica: the name of its machine, or its own in a local run.
  const std::string& get_disk_name(NodeIndex replica) const;

 private:
  enum class ReplicaState : std::uint8_t { kStarting, kReady, kRetiring, kStopped };

  struct Replica {
    ReplicaState state = ReplicaState::kStarting;
    bool has_failed = false;           // It has not been ready since it was last kStopped.
    bool accepts_any_machine = false;  // The operator abandoned its disk, and it has not been ready since.
    Timestamp retry_time = 0;
    std::set<MachineIndex> failed_machines;  // It does not move to these.
  };

  bool is_local() const { return get_plan().record.cluster_file.empty(); }
  void connect_machine(MachineIndex machine);
  void handle_connection(MachineIndex machine);
  void handle_event(MachineIndex machine, const MachineEvent& event);
  void handle_loss(MachineIndex machine);
  // Moves the nodes whose leases have expired, where a machine that answers can run them.
  void fail_over_nodes();
  std::vector<NodeIndex> list_nodes(MachineIndex machine) const;
  void bind_nodes(MachineIndex machine, std::span<const NodeIndex> candidates);
  void publish_addresses();
  void broadcast_command(const MachineCommand& command);
  std::vector<NodeIndex> update_placement();

  // Defined in deployment_replicas.cpp.
  void load_placement(std::span<const std::string> abandoned_disks);
  void save_placement() const;
  std::set<NodeIndex> find_abandoned_replicas(std::span<const std::string> disk_names) const;
  void abandon_disk(NodeIndex replica);
  bool is_reachable(MachineIndex machine) const;
  void check_peers(NodeIndex lost_replica) const;
  void handle_lost_replica(NodeIndex replica);
  void track_replica(const MachineEvent& event);
  // Moves or restarts a stopped replica, and separates one that shares a machine with a peer.
  void restore_replica(NodeIndex index);
  std::optional<MachineIndex> find_move_target(NodeIndex replica) const;
  void move_replica(NodeIndex replica, MachineIndex target);
  bool is_replica(NodeIndex index) const { return index < replicas_.size(); }
  bool has_recovered(NodeIndex replica) const { return std::ranges::count(unrecovered_replicas_, replica) == 0; }

  EventLoop& loop_;
  Path directory_;
  Machine::EventHandler on_event_;
  ClusterFile cluster_;
  AgentRequest first_request_;
  std::vector<NodeSpec> topology_;
  std::vector<NodeIndex> all_nodes_;
  std::vector<MachineIndex> placement_;
  std::vector<Replica> replicas_;
  std::vector<NodeIndex> unrecovered_replicas_;  // Moved to another disk, and not ready since.
  std::vector<NodeBinding> bindings_;
  std::set<NodeIndex> unbound_nodes_;
  std::set<MachineIndex> running_machines_;
  std::vector<bool> is_lost_;
  AssignmentNumber last_assignment_ = 0;
  std::string refusal_;
  bool has_journal_ = false;  // The replicas may have started, in this process or an earlier one.
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Machine>> machines_;
  Timer restore_timer_;
};

}  // namespace lomond
