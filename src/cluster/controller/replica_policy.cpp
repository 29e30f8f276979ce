#include "cluster/controller/replica_policy.h"

#include "base/planted_bug.h"

namespace lomond {
namespace {

bool is_replica_lost(const ConfigurationDraft& draft, NodeIndex replica) {
  return draft.machines[draft.nodes[replica].machine].exclusion == Exclusion::kLost;
}

bool has_recovered(const ConfigurationDraft& draft, NodeIndex replica) {
  return std::ranges::count(draft.unrecovered_replicas, replica) == 0;
}

// Returns why the replica's disk may lack its commits, or nullptr.
const char* find_disk_problem(const ConfigurationDraft& draft, NodeIndex replica) {
  if (!has_recovered(draft, replica) && !is_bug_planted("move_two_replicas")) return "has not recovered yet";
  if (is_replica_lost(draft, replica)) return "does not answer either";
  return draft.get_health(replica).has_failed() ? "has failed too" : nullptr;
}

// A peer that has not finished its recovery may have lost records that only `replica` still has. No process can rule
// that out, because an old or truncated disk looks intact. The disks of a new group hold nothing.
bool may_need_disk(const ConfigurationDraft& draft, NodeIndex peer, NodeIndex replica) {
  if (is_bug_planted("move_two_replicas") || is_bug_planted("move_beside_recovering_peer")) return false;
  const auto is_new = [&](NodeIndex index) { return draft.nodes[index].scope == ReplicaScope::kSeparateMachines; };
  return draft.get_health(peer).state != NodeState::kReady && !(is_new(peer) && is_new(replica));
}

bool needs_other_machine(const ConfigurationDraft& draft, NodeIndex replica) {
  if (is_replica_lost(draft, replica)) return true;
  const NodeAssignment& node = draft.nodes[replica];
  const NodeHealth& health = draft.get_health(replica);
  bool is_colocated = false;
  for (const NodeIndex peer : get_peers(replica)) {
    // A peer that is not ready may have lost its own disk. The disks of a new group hold nothing.
    if (!is_replica_serving(draft, peer) && node.scope != ReplicaScope::kSeparateMachines) return false;
    is_colocated |= draft.setup.are_colocated(draft.nodes[peer].machine, node.machine);
  }
  return health.has_failed() || health.disk_wait >= draft.setup.timeouts.get_loss_timeout() ||
         (is_colocated && health.state == NodeState::kReady);
}

// Returns why the replica flushes nothing, or nullptr.
const char* find_replica_outage(const ConfigurationDraft& draft, NodeIndex replica) {
  if (is_replica_lost(draft, replica)) return "does not answer";
  const NodeHealth& health = draft.get_health(replica);
  if (health.has_failed()) return "has failed";
  return health.disk_wait >= draft.setup.timeouts.get_loss_timeout() ? "waits for its disk" : nullptr;
}

}  // namespace

bool is_replica_serving(const ConfigurationDraft& draft, NodeIndex replica) {
  const NodeHealth& health = draft.get_health(replica);
  return health.state == NodeState::kReady && draft.view.is_responsive(draft.nodes[replica].machine) &&
         health.disk_wait < draft.setup.timeouts.get_silence_timeout();
}

bool is_replica_recovering(const ConfigurationDraft& draft, NodeIndex replica) {
  const NodeHealth& health = draft.get_health(replica);
  const bool is_silent = draft.machines[draft.nodes[replica].machine].exclusion == Exclusion::kSilent;
  if (is_replica_lost(draft, replica) || (is_silent && health.assignment == 0 && has_recovered(draft, replica)))
    return false;
  return health.state == NodeState::kStarting && health.disk_wait < draft.setup.timeouts.get_loss_timeout();
}

std::optional<MachineIndex> find_replica_target(const ConfigurationDraft& draft, NodeIndex replica) {
  const NodeAssignment& node = draft.nodes[replica];
  std::vector<bool> is_excluded = draft.list_unavailable_machines();
  for (const MachineIndex machine : node.failed_machines) is_excluded[machine] = true;
  if (node.machine != kNoMachine) is_excluded[node.machine] = true;
  for (const NodeIndex peer : get_peers(replica)) {
    if (node.scope != ReplicaScope::kAllMachines) is_excluded[draft.nodes[peer].machine] = true;
  }
  if (std::ranges::count(is_excluded, false) == 0) return std::nullopt;
  return find_replica_machine(draft.list_specs(), draft.setup.machines, is_excluded, draft.list_node_machines(),
                              replica, node.scope != ReplicaScope::kJournalMachines);
}

void move_replica(ConfigurationDraft& draft, NodeIndex replica, MachineIndex target) {
  draft.assign_node(replica, target);
  if (has_recovered(draft, replica)) draft.unrecovered_replicas.push_back(replica);
  draft.placement_version = draft.version;
  draft.add_incident(fmt::format("{} starts on {} without its former disk", draft.get_spec(replica).name,
                                 draft.get_machine_name(replica)));
}

bool try_moving_replica(ConfigurationDraft& draft, NodeIndex replica) {
  for (const NodeIndex peer : get_peers(replica)) {
    if (find_disk_problem(draft, peer) != nullptr || !draft.view.is_responsive(draft.nodes[peer].machine)) return false;
    if (may_need_disk(draft, peer, replica)) return false;
  }
  const std::optional<MachineIndex> target = find_replica_target(draft, replica);
  if (!target) return false;
  if (!is_replica_lost(draft, replica)) draft.nodes[replica].failed_machines.push_back(draft.nodes[replica].machine);
  move_replica(draft, replica, *target);
  return true;
}

std::optional<NodeIndex> find_peer_without_placement(const ConfigurationDraft& draft, NodeIndex index) {
  // A local run has one placement, which its launcher has flushed.
  if (draft.setup.is_local || has_recovered(draft, index) || is_bug_planted("start_before_placement_flush"))
    return std::nullopt;
  for (const NodeIndex peer : get_peers(index)) {
    if (draft.view.machines[draft.nodes[peer].machine].health.saved_placement_version < draft.placement_version)
      return peer;
  }
  return std::nullopt;
}

void ReplicaPolicy::repair_groups(ConfigurationDraft& draft) {
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (draft.get_health(replica).state != NodeState::kReady) continue;
    draft.nodes[replica].scope = ReplicaScope::kJournalMachines;
    draft.nodes[replica].has_served = true;
    if (std::erase(draft.unrecovered_replicas, replica) > 0) draft.placement_version = draft.version;
  }
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (needs_other_machine(draft, replica) && try_moving_replica(draft, replica)) continue;
    if (is_replica_lost(draft, replica) || draft.get_health(replica).has_failed()) check_peers(draft, replica);
    if (find_replica_outage(draft, replica) != nullptr) check_blocked_peers(draft, replica);
    check_quorum(draft, replica);
    const std::optional<NodeIndex> peer = find_peer_without_placement(draft, replica);
    if (peer &&
        peers_without_placement_.observe_condition(*peer, draft.view.now) > draft.setup.timeouts.get_long_timeout()) {
      draft.end_run(
          RunPhase::kFailed,
          fmt::format("{} cannot start, because machine {} cannot write {}; repair its disk and repeat the command",
                      draft.get_spec(replica).name, draft.get_machine_name(*peer), kPlacementFile));
    }
  }
}

void ReplicaPolicy::check_quorum(ConfigurationDraft& draft, NodeIndex replica) {
  const auto [first_peer, second_peer] = get_peers(replica);
  std::string outages;
  for (const NodeIndex index : {replica, first_peer, second_peer}) {
    const NodeIndex peer = get_peers(index)[0];
    if (const char* outage = find_replica_outage(draft, index)) {
      outages += fmt::format("{} on {} {}; ", draft.get_spec(index).name, draft.get_machine_name(index), outage);
    } else if (find_replica_outage(draft, peer) == nullptr) {
      if (!draft.setup.are_colocated(draft.nodes[index].machine, draft.nodes[peer].machine)) return;
      outages += fmt::format("{} and {} are on one machine; ", draft.get_spec(index).name, draft.get_spec(peer).name);
    }
  }
  if (awaited_replicas_.observe_condition(replica, draft.view.now) < draft.setup.timeouts.get_return_timeout()) return;
  draft.end_run(RunPhase::kFailed,
                fmt::format("a journal group cannot commit: {}repair that and repeat the command", outages));
}

void ReplicaPolicy::check_peers(ConfigurationDraft& draft, NodeIndex failed_replica) {
  const std::string& name = draft.get_spec(failed_replica).name;
  const std::string& machine = draft.get_machine_name(failed_replica);
  const NodeHealth& health = draft.get_health(failed_replica);
  const bool is_lost = is_replica_lost(draft, failed_replica);
  for (const NodeIndex peer : get_peers(failed_replica)) {
    const std::string& peer_name = draft.get_spec(peer).name;
    if (const char* problem = find_disk_problem(draft, peer); problem != nullptr && is_lost) {
      draft.end_run(RunPhase::kFailed,
                    fmt::format("moving {} could lose commits, because {} on {} {}; restore {} and repeat the command",
                                name, peer_name, draft.get_machine_name(peer), problem, machine));
    }
    if (health.state == NodeState::kFailed && draft.get_health(peer).has_failed())
      draft.end_run(RunPhase::kFailed, fmt::format("{} keeps failing: {}", name, health.failure));
  }
}

// A recovery needs both peers.
void ReplicaPolicy::check_blocked_peers(ConfigurationDraft& draft, NodeIndex failed_replica) {
  const std::string& name = draft.get_spec(failed_replica).name;
  const std::string& machine = draft.get_machine_name(failed_replica);
  const NodeHealth& health = draft.get_health(failed_replica);
  const bool is_lost = is_replica_lost(draft, failed_replica);
  const bool is_stalled = !is_lost && !health.has_failed();
  const Duration timeout = is_stalled ? draft.setup.timeouts.get_return_timeout() : draft.setup.timeouts.failure;
  for (const NodeIndex peer : get_peers(failed_replica)) {
    if (!is_replica_recovering(draft, peer) || blocked_replicas_.observe_condition(peer, draft.view.now) <= timeout)
      continue;
    if (!is_lost && !is_stalled && health.state != NodeState::kFailed) continue;
    const std::string reason = is_lost      ? fmt::format("machine {} does not answer", machine)
                               : is_stalled ? "it waits for its disk"
                                            : health.failure;
    draft.end_run(RunPhase::kFailed,
                  fmt::format("{} cannot recover, because {} has failed: {}. Repair it and repeat the command, or "
                              "repeat the command with --abandon-disk {}",
                              draft.get_spec(peer).name, name, reason, draft.setup.is_local ? name : machine));
  }
}

}  // namespace lomond
