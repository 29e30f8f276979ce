#include "cluster/controller/node_policy.h"

#include "cluster/controller/replica_policy.h"

namespace lomond {
namespace {

// A moved session repeats work until it has caught up, and a replay all of it.
constexpr double kCatchUpLoadFactor = 3;

// A machine with the role is expected to have it until it reports otherwise.
bool may_have_tape(const ConfigurationDraft& draft, MachineIndex machine) {
  const MachineView& view = draft.view.machines[machine];
  return view.health.has_tape && (view.version != 0 || draft.setup.machines[machine].has_role(Role::kSequencer));
}

void avoid_reserved_machines(const ConfigurationDraft& draft, std::vector<MachineIndex>& targets) {
  std::vector<bool> is_reserved(draft.machines.size());
  for (NodeIndex index = 0; index < draft.setup.topology.size(); ++index) {
    const MachineIndex machine = draft.nodes[index].machine;
    if (draft.setup.topology[index].reserves_machine && machine != kNoMachine) is_reserved[machine] = true;
  }
  const auto has_reservation = [&](MachineIndex machine) -> bool { return is_reserved[machine]; };
  if (!std::ranges::all_of(targets, has_reservation)) std::erase_if(targets, has_reservation);
}

std::vector<MachineIndex> list_targets(const ConfigurationDraft& draft, NodeIndex index, Exclusion max_exclusion) {
  const NodeAssignment& node = draft.nodes[index];
  const Role role = draft.get_spec(index).role;
  const std::vector<bool> is_unavailable = draft.list_unavailable_machines(max_exclusion);
  std::vector<MachineIndex> targets;
  for (MachineIndex machine = 0; machine < is_unavailable.size(); ++machine) {
    if (is_unavailable[machine] || machine == node.machine || std::ranges::count(node.failed_machines, machine) > 0)
      continue;
    if (role != Role::kSequencer || may_have_tape(draft, machine)) targets.push_back(machine);
  }
  const auto lacks_role = [&](MachineIndex machine) { return !draft.setup.machines[machine].has_role(role); };
  // These two need nothing from their machines but the tape, so their roles are only a preference.
  if ((role != Role::kCoordinator && role != Role::kSequencer) || !std::ranges::all_of(targets, lacks_role))
    std::erase_if(targets, lacks_role);
  const auto lacks_memory = [&](MachineIndex machine) {
    return draft.view.machines[machine].health.load.is_memory_low(draft.setup.settings);
  };
  if (!std::ranges::all_of(targets, lacks_memory)) std::erase_if(targets, lacks_memory);
  avoid_reserved_machines(draft, targets);
  return targets;
}

}  // namespace

// Any machine that answers is better than one that does not.
std::vector<MachineIndex> list_targets(const ConfigurationDraft& draft, NodeIndex index) {
  std::vector<MachineIndex> targets = list_targets(draft, index, Exclusion::kNone);
  if (std::ranges::count(targets, draft.find_replacement(index)) > 0) return {draft.find_replacement(index)};
  if (!targets.empty() || draft.machines[draft.nodes[index].machine].exclusion < Exclusion::kSilent) return targets;
  return list_targets(draft, index, Exclusion::kCutOff);
}

namespace {

// A finished `live` host still holds the window for its suspended sessions.
bool has_ended(const ConfigurationDraft& draft, NodeIndex index) {
  const NodeSpec& spec = draft.get_spec(index);
  if (spec.role == Role::kCoordinator) return false;
  return spec.role == Role::kSequencer ? draft.is_tape_journalled : draft.is_done(index) && !spec.holds_window;
}

// `loads` is by machine, and empty until its first use.
MachineIndex reserve_machine(const ConfigurationDraft& draft, const std::vector<MachineIndex>& targets, double load,
                             std::vector<double>& loads) {
  if (loads.empty()) loads = draft.list_machine_loads();
  const MachineIndex target = std::ranges::min(targets, {}, [&](MachineIndex machine) {
    return (draft.view.machines[machine].health.other_load + loads[machine] + load) /
           draft.setup.machines[machine].core_count;
  });
  loads[target] += load;
  return target;
}

class NodeMover {
 public:
  explicit NodeMover(ConfigurationDraft& draft) : draft_(draft) {}

  // Returns false if no machine can take the node.
  bool move_node(NodeIndex index) {
    draft_.end_moves_of(index);
    if (draft_.nodes[index].machine == kNoMachine) return true;
    if (has_ended(draft_, index)) {
      draft_.assign_node(index, kNoMachine);
      return true;
    }
    const std::vector<MachineIndex> targets = list_targets(draft_, index);
    if (targets.empty()) return false;
    if (draft_.machines[draft_.nodes[index].machine].exclusion != Exclusion::kLeaving) ++draft_.counters.node_failovers;
    NodeAssignment& node = draft_.nodes[index];
    node.has_left_slow_machine |= draft_.machines[node.machine].exclusion == Exclusion::kSlow;
    const NodeSpec spec = draft_.get_spec(index);
    if (spec.role == Role::kHost) {
      spread_host(index, targets);
    } else {
      const MachineIndex host_machine = spec.live_host ? draft_.nodes[*spec.live_host].machine : kNoMachine;
      const bool follows_host = std::ranges::count(targets, host_machine) > 0;
      draft_.assign_node(
          index, reserve_machine(draft_, follows_host ? std::vector{host_machine} : targets, spec.load, loads_));
    }
    return true;
  }

 private:
  void spread_host(NodeIndex index, const std::vector<MachineIndex>& targets) {
    const std::vector<SessionAssignment> sessions = draft_.list_sessions(index);
    draft_.counters.sessions_moved += sessions.size();
    const auto hosts = spread_sessions(draft_, index, sessions, targets, loads_);
    if (hosts.size() == 1) return draft_.assign_node(index, hosts.begin()->first);
    for (const auto& [machine, part] : hosts) draft_.add_host(index, part, machine);
    draft_.end_host(index);
  }

  ConfigurationDraft& draft_;
  std::vector<double> loads_;
};

// A gateway or publisher stays as long as its machine has hosts that use it.
bool awaits_handover(const ConfigurationDraft& draft, NodeIndex index) {
  const Role role = draft.get_spec(index).role;
  if (role != Role::kGateway && role != Role::kPublisher) return can_hand_over(draft, index);
  return std::ranges::any_of(draft.list_stateless_nodes(draft.nodes[index].machine),
                             [&](NodeIndex other) { return can_hand_over(draft, other); });
}

// A replay that moves starts again, so it stays on a slow machine while it keeps up with the run. So does its feed.
bool serves_caught_up_replays(const ConfigurationDraft& draft, NodeIndex index) {
  const NodeSpec& spec = draft.get_spec(index);
  const bool is_replay = spec.role == Role::kHost && spec.path == SessionPath::kReplay;
  if (is_replay && draft.get_health(index).is_nearly_done) return true;
  return (is_replay || spec.role == Role::kPublisher) && draft.view.slowest_position > 0 &&
         draft.view.machines[draft.nodes[index].machine].health.slowest_replay_position >=
             draft.setup.settings.min_replay_progress * draft.view.slowest_position;
}

// Returns whether the sequencer's machine lacks the tape, and another one has it or has not said.
bool may_find_tape_elsewhere(const ConfigurationDraft& draft, const NodeAssignment& sequencer) {
  if (draft.view.machines[sequencer.machine].health.has_tape) return false;
  for (MachineIndex other = 0; other < draft.machines.size(); ++other) {
    if (may_have_tape(draft, other) && std::ranges::count(sequencer.failed_machines, other) == 0) return true;
  }
  return false;
}

}  // namespace

// A strategy's replay and checks stay together, because they need the same books.
SessionsByMachine spread_sessions(const ConfigurationDraft& draft, NodeIndex host,
                                  const std::vector<SessionAssignment>& sessions, std::vector<MachineIndex> targets,
                                  std::vector<double>& loads) {
  std::map<std::uint32_t, std::vector<SessionAssignment>> strategies;
  for (const SessionAssignment session : sessions) strategies[session.strategy_index].push_back(session);
  const double strategy_load = draft.get_spec(host).load / static_cast<double>(strategies.size());
  const std::size_t max_host_count = draft.nodes.size() + 2 * draft.setup.settings.max_hosts_per_split <= kMaxNodeCount
                                         ? draft.setup.settings.max_hosts_per_split
                                         : 1;
  SessionsByMachine hosts;
  for (const auto& [strategy_index, part] : strategies) {
    if (hosts.size() == max_host_count)
      std::erase_if(targets, [&](MachineIndex machine) { return !hosts.contains(machine); });
    std::ranges::copy(
        part, std::back_inserter(hosts[reserve_machine(draft, targets, kCatchUpLoadFactor * strategy_load, loads)]));
  }
  return hosts;
}

bool can_hand_over(const ConfigurationDraft& draft, NodeIndex index) {
  const NodeSpec& spec = draft.get_spec(index);
  return spec.role == Role::kHost && has_dependent_steps(spec.path) && draft.setup.has_virtual_clock &&
         !draft.get_health(index).is_done && draft.find_move_to(index) == nullptr;
}

bool force_move(ConfigurationDraft& draft, NodeIndex index) { return NodeMover(draft).move_node(index); }

bool can_leave_machine(const ConfigurationDraft& draft, NodeIndex index) {
  return has_ended(draft, index) || !list_targets(draft, index).empty();
}

void handle_failed_nodes(ConfigurationDraft& draft) {
  NodeMover mover(draft);
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const NodeHealth& health = draft.get_health(index);
    const MachineIndex machine = draft.nodes[index].machine;
    if (!draft.is_replica(index) && health.disk_wait >= draft.setup.timeouts.get_silence_timeout() &&
        mover.move_node(index)) {
      draft.exclude_machine(machine, Exclusion::kFaulty, "its disk has stalled");
      continue;
    }
    if (!health.has_failed()) continue;
    const std::string reason = fmt::format("{} keeps failing: {}", draft.get_spec(index).name, health.failure);
    if (draft.get_spec(index).role == Role::kSequencer &&
        (draft.is_tape_journalled || may_find_tape_elsewhere(draft, draft.nodes[index]))) {
      mover.move_node(index);
    } else if (draft.get_spec(index).role == Role::kSequencer &&
               !draft.setup.machines[machine].has_role(Role::kSequencer) &&
               draft.find_first_machine(Role::kSequencer, machine) != machine) {
      // Its file may only have the tape's path.
      draft.nodes[index].failed_machines.push_back(machine);
      if (!mover.move_node(index)) draft.assign_node(index, draft.find_first_machine(Role::kSequencer, machine));
    } else if (health.is_input_error) {
      draft.end_run(RunPhase::kRejected, health.failure);
    } else if (draft.is_replica(index)) {
      continue;
    } else if (draft.nodes[index].failed_machines.empty() && can_leave_machine(draft, index)) {
      draft.nodes[index].failed_machines.push_back(machine);
      draft.exclude_machine(machine, Exclusion::kFaulty, reason);
      mover.move_node(index);
    } else {
      draft.end_run(RunPhase::kFailed, reason);
    }
  }
}

void evacuate_machines(ConfigurationDraft& draft) {
  const auto get_exclusion = [&](NodeIndex index) { return draft.machines[draft.nodes[index].machine].exclusion; };
  std::vector<NodeIndex> indices;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    if (draft.nodes[index].machine == kNoMachine || draft.is_replica(index) || get_exclusion(index) < Exclusion::kSlow)
      continue;
    if (get_exclusion(index) <= Exclusion::kLeaving && awaits_handover(draft, index)) continue;
    const bool stays_if_slow = draft.nodes[index].has_left_slow_machine || serves_caught_up_replays(draft, index);
    if (get_exclusion(index) >= (stays_if_slow ? Exclusion::kLeaving : Exclusion::kSlow)) indices.push_back(index);
  }
  // Nodes that follow a live host come last. The others keep their order, so engines and live hosts get the spares.
  std::ranges::stable_sort(indices, {}, [&](NodeIndex index) { return draft.get_spec(index).live_host.has_value(); });
  NodeMover mover(draft);
  for (const NodeIndex index : indices) {
    if (draft.nodes[index].machine == kNoMachine || mover.move_node(index) ||
        get_exclusion(index) != Exclusion::kLost || draft.get_spec(index).role == Role::kSequencer)
      continue;
    draft.end_run(RunPhase::kFailed, fmt::format("machine {} does not answer, and no other reachable machine can run "
                                                 "{}; check the roles, that `lomond node` runs, and the secret",
                                                 draft.get_machine_name(index), draft.get_spec(index).name));
  }
}

void add_missing_publishers(ConfigurationDraft& draft) {
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const MachineIndex machine = draft.nodes[index].machine;
    if (draft.nodes[index].number == draft.version && machine != kNoMachine &&
        draft.get_spec(index).role == Role::kHost && draft.machines[machine].exclusion == Exclusion::kNone)
      draft.add_missing_publisher(machine);
  }
}

void limit_sequencer_wait(ConfigurationDraft& draft, ConditionTimer<NodeIndex>& waits) {
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    // Replicas come first. Until they serve, nobody knows whether the journal has the whole tape.
    if (draft.is_replica(index) && is_replica_recovering(draft, index)) return;
    const MachineIndex machine = draft.nodes[index].machine;
    if (draft.get_spec(index).role != Role::kSequencer || machine == kNoMachine ||
        draft.machines[machine].exclusion != Exclusion::kLost ||
        waits.observe_condition(index, draft.view.now) < draft.setup.timeouts.get_return_timeout())
      continue;
    draft.end_run(RunPhase::kFailed, fmt::format("machine {} does not answer, and no other machine has the tape; "
                                                 "restore it and repeat the command",
                                                 draft.get_machine_name(index)));
  }
}

}  // namespace lomond
