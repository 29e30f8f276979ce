// Starts a run's nodes on this machine or on those of its cluster file, and moves the nodes of lost machines.
#pragma once

#include <set>

#include "cluster/agent.h"
#include "cluster/placement.h"

namespace lomond {

// Returns the group of the run's first engine. Each run has its own in 239.255.0.0/16, the local scope.
Endpoint choose_multicast_group(std::uint64_t run_id);

class Deployment {
 public:
  enum class Scope : std::uint8_t { kAllNodes, kJournalOnly };

  // on_event receives NodeStarted, NodeReport and NodeExited. Destroying the deployment kills the nodes.
  Deployment(EventLoop& loop, const RunArchive& archive, Scope scope, Machine::EventHandler on_event);

  // Throws if a machine refused the run or a node has no machine. Call it after each pass of the loop.
  void check_health() const;
  void inject_fault(const InjectFault& fault);
  // Runs the loop until all nodes have ended.
  void stop_nodes();

  const std::vector<NodeSpec>& get_topology() const { return topology_; }
  const ClusterPlan& get_plan() const { return std::get<OpenRun>(greeting_).plan; }
  bool is_bound() const { return unbound_nodes_.empty(); }
  const NodeAddress& get_address(NodeIndex index) const { return bindings_[index].address; }
  const std::string& get_machine_name(NodeIndex index) const { return cluster_.machines[placement_[index]].name; }

 private:
  void connect_machine(MachineIndex machine);
  void handle_event(MachineIndex machine, const MachineEvent& event);
  void handle_loss(MachineIndex machine);
  bool is_replica(NodeIndex index) const { return index < topology_.size() && topology_[index].role == Role::kJournal; }
  void check_replica_moves(MachineIndex lost_machine) const;
  void bind_nodes(MachineIndex machine, std::span<const NodeIndex> candidates);
  void broadcast_command(const MachineCommand& command);
  std::vector<NodeIndex> update_placement();
  void save_placement() const;
  void load_placement();

  EventLoop& loop_;
  Path placement_path_;
  Machine::EventHandler on_event_;
  ClusterFile cluster_;
  AgentRequest greeting_;
  std::vector<NodeSpec> topology_;
  std::vector<NodeIndex> all_nodes_;
  std::vector<MachineIndex> placement_;
  std::vector<NodeIndex> unrecovered_replicas_;  // Moved to an empty disk, and not ready since.
  std::vector<NodeBinding> bindings_;
  std::set<NodeIndex> unbound_nodes_;
  std::set<MachineIndex> running_machines_;
  std::vector<bool> is_lost_;
  std::string refusal_;
  bool has_journal_ = false;  // The replicas may have started, in this process or an earlier one.
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace lomond
