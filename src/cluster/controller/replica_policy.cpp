#include "cluster/controller/replica_policy.h"

#include "base/planted_bug.h"
#include "cluster/controller/recomputation.h"
#include "cluster/placement/failure_domains.h"

namespace lomond {
namespace {

bool is_replica_lost(const ConfigurationDraft& draft, NodeIndex replica) {
  return draft.machines[draft.nodes[replica].machine].exclusion == Exclusion::kLost;
}

bool is_replica_silent(const ConfigurationDraft& draft, NodeIndex replica) {
  return draft.machines[draft.nodes[replica].machine].exclusion >= Exclusion::kSilent;
}

// The reserve lets the three replicas of a group move one after the other, while their disks keep filling.
bool is_disk_low(const MachineHealth& health) {
  constexpr std::uint64_t kMinReserveSize = std::uint64_t{2} << 30;
  return health.free_disk_size < std::max(health.disk_size / 10, std::min(health.disk_size / 2, kMinReserveSize));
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
  if (is_replica_silent(draft, replica)) return true;
  const NodeAssignment& node = draft.nodes[replica];
  const NodeHealth& health = draft.get_health(replica);
  bool is_colocated = false;
  for (const NodeIndex peer : get_peers(replica)) {
    // A peer that is not ready may have lost its own disk. The disks of a new group hold nothing.
    if (!is_replica_serving(draft, peer) && node.scope != ReplicaScope::kSeparateMachines) return false;
    is_colocated |= draft.setup.are_colocated(draft.nodes[peer].machine, node.machine);
  }
  return health.has_failed() || health.disk_wait >= draft.setup.timeouts.get_silence_timeout() ||
         (is_colocated && health.state == NodeState::kReady);
}

// Returns why the replica flushes nothing, or nullptr.
const char* find_replica_outage(const ConfigurationDraft& draft, NodeIndex replica) {
  if (is_replica_lost(draft, replica)) return "does not answer";
  const NodeHealth& health = draft.get_health(replica);
  if (health.has_failed()) return "has failed";
  return health.disk_wait >= draft.setup.timeouts.get_loss_timeout() ? "waits for its disk" : nullptr;
}

// Returns whether the replica and both peers serve, so that the group can do without any one disk.
bool is_group_healthy(const ConfigurationDraft& draft, NodeIndex replica) {
  const auto is_healthy = [&](NodeIndex index) {
    return is_replica_serving(draft, index) && has_recovered(draft, index);
  };
  return is_healthy(replica) && std::ranges::all_of(get_peers(replica), is_healthy);
}

std::array<MachineIndex, 2> list_peer_machines(const ConfigurationDraft& draft, NodeIndex replica) {
  const auto [first_peer, second_peer] = get_peers(replica);
  return {draft.nodes[first_peer].machine, draft.nodes[second_peer].machine};
}

DomainOverlap count_peer_overlap(const ConfigurationDraft& draft, NodeIndex replica, MachineIndex machine) {
  return FailureDomains(draft.setup.machines, Role::kJournal)
      .count_overlap(machine, list_peer_machines(draft, replica));
}

// Of the journal machines that could take a replica. Returns 0 if all their disks are low.
std::uint64_t find_max_free_size(const ConfigurationDraft& draft) {
  const std::vector<bool> is_unavailable = draft.list_unavailable_machines();
  std::uint64_t max_size = 0;
  for (MachineIndex machine = 0; machine < is_unavailable.size(); ++machine) {
    const MachineHealth& health = draft.view.machines[machine].health;
    if (!is_unavailable[machine] && draft.setup.machines[machine].has_role(Role::kJournal) && !is_disk_low(health))
      max_size = std::max(max_size, health.free_disk_size);
  }
  return max_size;
}

// max_free_size spares the search for a target, which every replica would repeat in every plan while all disks are low.
void move_before_disk_is_full(ConfigurationDraft& draft, NodeIndex replica, std::uint64_t max_free_size) {
  const MachineIndex machine = draft.nodes[replica].machine;
  const MachineHealth& health = draft.view.machines[machine].health;
  if (!is_disk_low(health) || max_free_size <= 2 * health.free_disk_size || !is_group_healthy(draft, replica)) return;
  const std::optional<MachineIndex> target = find_replica_target(draft, replica);
  if (!target) return;
  const MachineHealth& target_health = draft.view.machines[*target].health;
  if (is_disk_low(target_health) || target_health.free_disk_size <= 2 * health.free_disk_size) return;
  draft.add_incident(
      fmt::format("the disk of {} has only {} MiB free", draft.get_machine_name(replica), health.free_disk_size >> 20));
  draft.nodes[replica].failed_machines.push_back(machine);
  move_replica(draft, replica, *target);
}

// A machine that has returned or joined has no replica, so its sessions' commits wait for two other machines. It gets
// one from a machine that has several. Only one such move runs at a time.
void move_replica_to_sessions(ConfigurationDraft& draft) {
  if (draft.setup.is_local || !draft.unrecovered_replicas.empty()) return;
  std::vector<int> replica_counts(draft.machines.size());
  std::vector<NodeIndex> surplus_replicas;
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) ++replica_counts[draft.nodes[replica].machine];
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (replica_counts[draft.nodes[replica].machine] > 1 && is_group_healthy(draft, replica))
      surplus_replicas.push_back(replica);
  }
  if (surplus_replicas.empty()) return;
  // The sessions of its machine are least likely to use the replica that came last.
  std::ranges::stable_sort(surplus_replicas, std::greater(),
                           [&](NodeIndex replica) { return draft.nodes[replica].number; });
  const FailureDomains domains(draft.setup.machines, Role::kJournal);
  const std::vector<bool> is_unavailable = draft.list_unavailable_machines();
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const MachineIndex target = draft.nodes[index].machine;
    const NodeSpec& spec = draft.get_spec(index);
    if (spec.role != Role::kHost || spec.path == SessionPath::kReplay || target == kNoMachine ||
        replica_counts[target] > 0 || is_unavailable[target] ||
        !draft.setup.machines[target].has_role(Role::kJournal) || is_disk_low(draft.view.machines[target].health) ||
        draft.get_health(index).is_nearly_done)
      continue;
    for (const NodeIndex replica : surplus_replicas) {
      const NodeAssignment& node = draft.nodes[replica];
      const std::array peer_machines = list_peer_machines(draft, replica);
      if (std::ranges::count(node.failed_machines, target) == 0 &&
          domains.count_overlap(target, peer_machines) <= domains.count_overlap(node.machine, peer_machines))
        return move_replica(draft, replica, target);
    }
  }
}

// A replica that has failed on several machines is itself the cause.
bool is_disk_lost(const ConfigurationDraft& draft, NodeIndex replica) {
  return is_replica_lost(draft, replica) ||
         (draft.get_health(replica).has_failed() && draft.nodes[replica].failed_machines.size() < 2);
}

// Returns whether a peer has every commit of the group, except those that the other two made while it lagged.
bool has_surviving_peer(const ConfigurationDraft& draft, NodeIndex replica) {
  return std::ranges::any_of(get_peers(replica), [&](NodeIndex peer) {
    return is_replica_serving(draft, peer) && has_recovered(draft, peer);
  });
}

// Beside a survivor, a rebuild loses at most the last commits of writers that are gone too. Where those follow from the
// tape, that costs less than any wait.
bool is_disk_given_up(const ConfigurationDraft& draft, NodeIndex replica) {
  return is_disk_lost(draft, replica) ||
         (is_replica_silent(draft, replica) && draft.setup.can_recompute() && has_surviving_peer(draft, replica));
}

// Replaces the lost disks of a group that may lack commits without them. Returns true if it has, or if it must wait
// until a silent peer answers or is lost too.
bool rebuild_group(ConfigurationDraft& draft, NodeIndex lost_replica, bool is_recovery_blocked) {
  const bool has_survivor = has_surviving_peer(draft, lost_replica);
  const bool can_recompute = draft.setup.can_recompute();
  if (!can_recompute && !(draft.setup.streams && has_survivor && is_replica_lost(draft, lost_replica))) return false;
  std::vector<NodeIndex> replaced_replicas{lost_replica};
  bool needs_lost_disk = false;
  for (const NodeIndex peer : get_peers(lost_replica)) {
    const bool is_given_up = can_recompute ? is_disk_given_up(draft, peer) : is_replica_lost(draft, peer);
    if (!is_given_up && !draft.view.is_responsive(draft.nodes[peer].machine)) return true;
    if (is_given_up) replaced_replicas.push_back(peer);
    // A peer that restarts cannot recover without the lost one.
    needs_lost_disk |= is_given_up || !has_recovered(draft, peer) ||
                       (can_recompute && (find_disk_problem(draft, peer) != nullptr ||
                                          (is_recovery_blocked && is_replica_recovering(draft, peer))));
  }
  if (!needs_lost_disk) return false;
  ConfigurationDraft trial = draft;
  const MachineIndex lost_machine = draft.nodes[lost_replica].machine;
  for (const NodeIndex replica : replaced_replicas) {
    // The former disk may hold records that the new attempt writes differently.
    trial.nodes[replica].failed_machines.push_back(trial.nodes[replica].machine);
    const std::optional<MachineIndex> target = find_replica_target(trial, replica);
    if (!target) return false;
    move_replica(trial, replica, *target);
    accept_lost_commits(trial, replica);
  }
  restart_group_users(trial, lost_replica / kGroupSize, lost_machine, has_survivor);
  static_cast<Configuration&>(draft) = static_cast<const Configuration&>(trial);
  return true;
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
  const auto find_machine = [&](const std::vector<bool>& exclusions) -> std::optional<MachineIndex> {
    if (std::ranges::count(exclusions, false) == 0) return std::nullopt;
    return find_replica_machine(draft.setup.machines, exclusions, draft.list_machine_loads(),
                                list_peer_machines(draft, replica), node.scope != ReplicaScope::kJournalMachines);
  };
  std::vector<bool> is_excluded_or_low = is_excluded;
  for (MachineIndex machine = 0; machine < is_excluded.size(); ++machine) {
    if (is_disk_low(draft.view.machines[machine].health)) is_excluded_or_low[machine] = true;
  }
  const std::optional<MachineIndex> target = find_machine(is_excluded_or_low);
  // The replica stays with the sessions that write to it, unless that brings the group's zones closer.
  if (const MachineIndex replacement = draft.find_replacement(replica);
      target && replacement != kNoMachine && !is_excluded_or_low[replacement] &&
      draft.setup.machines[replacement].has_role(Role::kJournal) &&
      count_peer_overlap(draft, replica, replacement) <=
          std::max(count_peer_overlap(draft, replica, node.machine), count_peer_overlap(draft, replica, *target)))
    return replacement;
  return target ? target : find_machine(is_excluded);
}

void move_replica(ConfigurationDraft& draft, NodeIndex replica, MachineIndex target) {
  draft.assign_node(replica, target);
  // The target may have a copy from before a rebuild, with commits that differ from the group's. The rebuilds of
  // earlier launches are unknown.
  if (draft.setup.streams &&
      (get_launch_number(draft.version) > 1 || std::ranges::count(draft.rebuilt_groups, replica / kGroupSize) > 0))
    draft.nodes[replica].move_number = draft.version;
  if (has_recovered(draft, replica)) draft.unrecovered_replicas.push_back(replica);
  draft.placement_version = draft.version;
  draft.add_incident(fmt::format("{} starts on {} without its former disk", draft.get_spec(replica).name,
                                 draft.get_machine_name(replica)));
}

void accept_lost_commits(ConfigurationDraft& draft, NodeIndex replica) {
  draft.nodes[replica].accepts_lost_commits = true;
  draft.nodes[replica].move_number = draft.version;
}

bool try_moving_replica(ConfigurationDraft& draft, NodeIndex replica) {
  const auto get_report_time = [&](NodeIndex index) {
    return draft.view.machines[draft.nodes[index].machine].report_time;
  };
  for (const NodeIndex peer : get_peers(replica)) {
    if (find_disk_problem(draft, peer) != nullptr || !draft.view.is_responsive(draft.nodes[peer].machine)) return false;
    // The machines of one outage fall silent one after another, and may all return.
    if (is_replica_silent(draft, replica) &&
        get_report_time(peer) < get_report_time(replica) + draft.setup.timeouts.get_suspicion_timeout())
      return false;
    if (may_need_disk(draft, peer, replica)) return false;
  }
  const std::optional<MachineIndex> target = find_replica_target(draft, replica);
  if (!target) return false;
  if (!is_replica_silent(draft, replica)) draft.nodes[replica].failed_machines.push_back(draft.nodes[replica].machine);
  move_replica(draft, replica, *target);
  return true;
}

std::optional<MachineIndex> find_machine_without_placement(const ConfigurationDraft& draft, NodeIndex index) {
  // A local run has one placement, which its launcher has flushed.
  if (draft.setup.is_local || has_recovered(draft, index) || is_bug_planted("start_before_placement_flush"))
    return std::nullopt;
  const auto get_saved_version = [&](MachineIndex machine) {
    return draft.view.machines[machine].health.saved_placement_version;
  };
  for (const NodeIndex peer : get_peers(index)) {
    if (get_saved_version(draft.nodes[peer].machine) < draft.placement_version) return draft.nodes[peer].machine;
  }
  if (!draft.nodes[index].accepts_lost_commits || draft.is_stored_by_voters(draft.last_rebuild_version))
    return std::nullopt;
  return std::ranges::min(draft.voters, {}, get_saved_version);
}

bool is_group_unreachable(const ConfigurationDraft& draft, NodeIndex replica) {
  const auto is_unreachable = [&](NodeIndex index) { return !draft.view.is_responsive(draft.nodes[index].machine); };
  return draft.setup.can_recompute() && is_unreachable(replica) &&
         std::ranges::all_of(get_peers(replica), is_unreachable);
}

void ReplicaPolicy::repair_groups(ConfigurationDraft& draft) {
  if (const std::size_t visit_count = draft.visited_groups.size(); draft.version != visited_version_) {
    record_visited_groups(draft);
    if (draft.visited_groups.size() == visit_count) visited_version_ = draft.version;
  }
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (draft.get_health(replica).state != NodeState::kReady) continue;
    draft.nodes[replica].scope = ReplicaScope::kJournalMachines;
    draft.nodes[replica].has_served = true;
    draft.nodes[replica].accepts_lost_commits = false;
    if (std::erase(draft.unrecovered_replicas, replica) > 0) draft.placement_version = draft.version;
  }
  report_restored_copies(draft);
  // Groups with one copy or none choose their machines first.
  std::vector<bool> is_rebuilding(count_replicas(draft.setup));
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    is_rebuilding[replica] =
        is_disk_given_up(draft, replica) && rebuild_group(draft, replica, is_replica_silent(draft, replica));
  }
  restart_finished_writers(draft);
  const std::uint64_t max_free_size = find_max_free_size(draft);
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (is_rebuilding[replica] || (needs_other_machine(draft, replica) && try_moving_replica(draft, replica))) continue;
    move_before_disk_is_full(draft, replica, max_free_size);
    if (is_replica_lost(draft, replica) || draft.get_health(replica).has_failed()) check_peers(draft, replica);
    if (find_replica_outage(draft, replica) != nullptr) check_blocked_peers(draft, replica);
    check_quorum(draft, replica);
    const std::optional<MachineIndex> machine = find_machine_without_placement(draft, replica);
    if (machine && machines_without_placement_.observe_condition(*machine, draft.view.now) >
                       draft.setup.timeouts.get_long_timeout()) {
      draft.end_run(
          RunPhase::kFailed,
          fmt::format("{} cannot start, because machine {} cannot write {}; repair its disk and repeat the command",
                      draft.get_spec(replica).name, draft.setup.machines[*machine].name, kPlacementFile));
    }
  }
  move_replica_to_sessions(draft);
}

void ReplicaPolicy::report_restored_copies(ConfigurationDraft& draft) {
  bool has_all_copies = draft.unrecovered_replicas.empty();
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (!is_replica_silent(draft, replica)) continue;
    has_all_copies = false;
    loss_time_ = std::min(loss_time_, draft.view.machines[draft.nodes[replica].machine].report_time);
  }
  if (!has_all_copies || loss_time_ == kNever) return;
  const Duration duration = draft.view.now - std::exchange(loss_time_, kNever);
  const double seconds = static_cast<double>(duration) / kSecond;
  draft.add_incident(fmt::format("every journal group has three copies again, after {:.1f} s", seconds), true);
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
    if ((is_stalled || is_disk_lost(draft, failed_replica)) && rebuild_group(draft, failed_replica, true)) return;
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
