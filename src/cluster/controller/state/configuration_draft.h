// The next version of a configuration, with the queries and edits that the controller's policies share.
#pragma once

#include "cluster/controller/state/cluster_view.h"

namespace lomond {

class ConfigurationDraft : public Configuration {
 public:
  ConfigurationDraft(const LaunchSetup& setup, const ClusterView& view, const Configuration& current);

  const NodeSpec& get_spec(NodeIndex index) const { return Configuration::get_spec(setup, index); }
  const std::string& get_machine_name(NodeIndex index) const { return setup.machines[nodes[index].machine].name; }
  bool is_replica(NodeIndex index) const { return get_spec(index).role == Role::kJournal; }
  // Returns the size of the topology if it has no such node.
  NodeIndex find_first_node(Role role) const;
  // Returns default_machine if none has the role, as in a local run.
  MachineIndex find_first_machine(Role role, MachineIndex default_machine) const;
  // Returns the latest report about the node's current assignment, or one with assignment 0.
  const NodeHealth& get_health(NodeIndex index) const;
  bool is_done(NodeIndex index) const { return get_health(index).is_done && !nodes[index].may_lack_seals(); }
  // Returns the machine's nodes, except replicas.
  std::vector<NodeIndex> list_stateless_nodes(MachineIndex machine) const;
  std::vector<SessionAssignment> list_sessions(NodeIndex host) const {
    return Configuration::list_sessions(setup, host);
  }
  // By machine: whether it is unresponsive, or has an exclusion beyond max_exclusion.
  std::vector<bool> list_unavailable_machines(Exclusion max_exclusion = Exclusion::kNone) const;
  // Returns whether a quorum of the voters has flushed the placement of min_version, or a later one.
  bool is_stored_by_voters(AssignmentNumber min_version) const;
  // Returns kNoMachine unless the node's machine is leaving and has one.
  MachineIndex find_replacement(NodeIndex index) const;
  // The planned load of each machine's nodes, except finished hosts. A replica that is copying its group saturates a
  // core, and counts as the mean load of a machine.
  std::vector<double> list_machine_loads() const;

  // Gives the node a new assignment, also if it stays on its machine.
  void assign_node(NodeIndex index, MachineIndex machine);
  // Gives `spec` the next index and a name. Its role index is the one that leads to that index.
  NodeIndex add_node(NodeSpec spec, MachineIndex machine);
  // Adds a host for some sessions of `origin`. A `live` one gets its own gateway, because the engine copy of another
  // may be far ahead in the tape.
  NodeIndex add_host(NodeIndex origin, const std::vector<SessionAssignment>& sessions, MachineIndex machine);
  // Adds a publisher unless the machine has one, or the run uses none.
  void add_missing_publisher(MachineIndex machine);
  // For a host whose sessions all have another one. Also ends the gateways that only it has used.
  void end_host(NodeIndex host);
  // Gives the sessions to the successor if the source is releasing them, and otherwise ends the successor.
  void end_move(NodeIndex successor);
  // Calls end_move for the moves from or to a node whose process is about to be replaced. That may end the node.
  void end_moves_of(NodeIndex index);
  void exclude_machine(MachineIndex machine, Exclusion exclusion, std::string_view reason);
  // The moves after one large loss can reach kMaxIncidentCount, so important incidents have as many entries again.
  void add_incident(std::string text, bool is_important = false);
  // Only the first call has an effect.
  void end_run(RunPhase final_phase, std::string reason = "");

  const LaunchSetup& setup;
  const ClusterView& view;

 private:
  bool can_leave_as_planned(NodeIndex index) const;
};

}  // namespace lomond
