#include "cluster/controller/first_configuration.h"

#include <fmt/format.h>

#include "base/planted_bug.h"
#include "base/text/suggestion.h"
#include "cluster/controller/membership_policy.h"
#include "cluster/controller/node_policy.h"
#include "cluster/controller/recomputation.h"
#include "cluster/controller/replica_policy.h"

namespace lomond {
namespace {

void place_new_replica(ConfigurationDraft& draft, NodeIndex replica,
                       const std::set<MachineIndex>& unwritable_machines) {
  NodeAssignment& node = draft.nodes[replica];
  node.scope = ReplicaScope::kSeparateMachines;
  node.failed_machines.assign(unwritable_machines.begin(), unwritable_machines.end());
  if (draft.view.is_responsive(node.machine) && !unwritable_machines.contains(node.machine)) return;
  const std::optional<MachineIndex> target = find_replica_target(draft, replica);
  if (!target) {
    throw Error(
        "no reachable machine can run {} (each replica of a group needs its own machine); check that `lomond node` "
        "runs, its disk and the secret",
        draft.get_spec(replica).name);
  }
  node.machine = *target;
}

// Recovery needs all three replicas, so this one goes to any machine rather than to none.
void abandon_disk(ConfigurationDraft& draft, NodeIndex replica) {
  NodeAssignment& node = draft.nodes[replica];
  node.scope = ReplicaScope::kAllMachines;
  if (node.machine != kNoMachine) node.failed_machines.push_back(node.machine);
  const std::optional<MachineIndex> target = draft.setup.is_local ? 0 : find_replica_target(draft, replica);
  if (!target) {
    throw InputError("the cluster has no other machine for {}; a journal group needs two machines",
                     draft.get_spec(replica).name);
  }
  move_replica(draft, replica, *target);
}

// As after any move, it starts once its peers' machines have stored the placement. But it keeps the directory.
void start_from_copy(ConfigurationDraft& draft, NodeIndex replica) {
  if (std::ranges::count(draft.unrecovered_replicas, replica) == 0) draft.unrecovered_replicas.push_back(replica);
  draft.add_incident(fmt::format("{} starts on {} from the copy that its former machine has handed over",
                                 draft.get_spec(replica).name, draft.get_machine_name(replica)));
}

// The launcher may not have seen an earlier launch's rebuild, and nobody knows any more which sessions it affected.
void inherit_rebuild(ConfigurationDraft& draft, const LaunchRequest& request) {
  if (!request.missing_voters.empty() && draft.setup.can_recompute()) {
    draft.add_incident(
        explain_missing_voters(draft.setup.machines, request.missing_voters) + "; any such records are computed again",
        true);
  }
  if (request.last_rebuild_version == 0 || is_bug_planted("forget_rebuild_of_earlier_launch")) return;
  draft.last_rebuild_version = request.last_rebuild_version;
  for (const NodeSpec& node : draft.setup.topology) {
    for (const SessionAssignment session : node.sessions) draft.session_rebuilds.push_back({session, draft.version});
  }
}

void rebuild_groups(ConfigurationDraft& draft, const LaunchRequest& request) {
  const auto may_lack_commits = [&](NodeIndex peer) {
    return request.damaged_replicas.contains(peer) || std::ranges::count(draft.unrecovered_replicas, peer) > 0;
  };
  std::set<std::uint32_t> group_indices;
  for (const NodeIndex replica : request.abandoned_replicas) {
    if (!draft.setup.can_recompute() || std::ranges::none_of(get_peers(replica), may_lack_commits)) continue;
    accept_lost_commits(draft, replica);
    group_indices.insert(replica / kGroupSize);
  }
  // The last launch has ended during a rebuild. A directory that exists stays, because it may have commits since then.
  const auto was_unrecovered = [&](NodeIndex replica) {
    return request.stored && std::ranges::count(request.stored->unrecovered_replicas, replica) > 0;
  };
  for (const NodeIndex replica : draft.unrecovered_replicas) {
    if (!was_unrecovered(replica) || std::ranges::none_of(get_peers(replica), was_unrecovered)) continue;
    draft.nodes[replica].accepts_lost_commits = true;
    group_indices.insert(replica / kGroupSize);
  }
  for (const std::uint32_t group_index : group_indices) restart_group_users(draft, group_index, kNoMachine, false);
}

}  // namespace

std::set<NodeIndex> find_abandoned_replicas(const LaunchSetup& setup, const std::optional<StoredPlacement>& stored,
                                            std::span<const std::string> disk_names) {
  if (!stored && disk_names.empty()) return {};
  if (!stored) throw InputError("--abandon-disk applies only to a run that is resumed");
  std::vector<std::string> known_names;
  std::set<NodeIndex> replicas;
  for (NodeIndex replica = 0; replica < stored->machines.size(); ++replica) {
    if (stored->machines[replica] == kNoMachine) {
      replicas.insert(replica);
      continue;
    }
    const std::string& name =
        setup.is_local ? setup.topology[replica].name : setup.machines[stored->machines[replica]].name;
    if (setup.is_local) known_names.push_back(name);
    if (std::ranges::count(disk_names, name) > 0) replicas.insert(replica);
  }
  if (!setup.is_local) std::ranges::transform(setup.machines, std::back_inserter(known_names), &MachineSpec::name);
  for (const std::string& name : disk_names) {
    if (std::ranges::count(known_names, name) > 0) continue;
    throw InputError("--abandon-disk: there is no {} '{}'{}", setup.is_local ? "replica" : "machine", name,
                     suggest_or_list_names(name, known_names));
  }
  // A cluster file without most of the replicas' machines is probably the wrong one.
  if (setup.can_recompute() && 2 * std::ranges::count(stored->machines, kNoMachine) <= std::ssize(stored->machines))
    return replicas;
  for (const NodeIndex replica : replicas) {
    for (const NodeIndex peer : get_peers(replica)) {
      if (std::ranges::count(stored->unrecovered_replicas, peer) == 0 && !replicas.contains(peer)) continue;
      const bool is_removed = stored->machines[replica] == kNoMachine || stored->machines[peer] == kNoMachine;
      throw InputError("abandoning the disk of {} could lose commits, because the disk of {} is abandoned too{}",
                       setup.topology[replica].name, setup.topology[peer].name,
                       is_removed ? "; removing a machine from the cluster file abandons its disk" : "");
    }
  }
  return replicas;
}

std::string explain_missing_replicas(const LaunchSetup& setup, const LaunchRequest& request,
                                     const std::vector<NodeIndex>& missing_replicas) {
  const StoredPlacement& placement = request.stored.value();
  const auto get_machine_name = [&](NodeIndex index) { return setup.machines[placement.machines[index]].name; };
  const auto describe_replica = [&](NodeIndex index) {
    return fmt::format("{} on {}", setup.topology[index].name, get_machine_name(index));
  };
  const NodeIndex replica = missing_replicas.front();
  std::string refusal_reason;
  for (const NodeIndex peer : get_peers(replica)) {
    if (request.abandoned_replicas.contains(peer)) {
      refusal_reason = fmt::format("the disk of {} is abandoned", setup.topology[peer].name);
    } else if (std::ranges::count(missing_replicas, peer) > 0) {
      refusal_reason = describe_replica(peer) + " is missing too";
    } else if (std::ranges::count(placement.unrecovered_replicas, peer) > 0) {
      refusal_reason = describe_replica(peer) + " has not recovered yet";
    }
  }
  std::string remedy = ", or repeat the command with --abandon-disk " + get_machine_name(replica);
  if (!refusal_reason.empty()) {
    remedy = setup.can_recompute() ? remedy + " and the other missing machines, which recomputes their records"
                                   : ". Abandoning its disk could lose commits, because " + refusal_reason;
  }
  return fmt::format(
      "the run cannot resume without {}, which has not joined. Check its disk, its secret and that `lomond node` runs, "
      "and repeat the command{}",
      describe_replica(replica), remedy);
}

std::string explain_missing_voters(const std::vector<MachineSpec>& machines,
                                   const std::vector<MachineIndex>& missing_voters) {
  std::vector<std::string_view> names;
  for (const MachineIndex voter : missing_voters) names.push_back(machines[voter].name);
  return fmt::format("the voters {} do not answer, and may have continued the run on other disks",
                     fmt::join(names, ", "));
}

Configuration plan_first_configuration(const LaunchSetup& setup, const LaunchRequest& request) {
  ClusterView view;
  ConfigurationDraft draft(setup, view, {.version = get_first_assignment(request.launch) - 1});
  draft.placement_version = draft.version;
  draft.is_tape_journalled = request.is_tape_journalled;
  for (const MachineIncarnation incarnation : request.incarnations) {
    view.machines.push_back({incarnation});
    draft.machines.push_back({incarnation});
    if (incarnation == 0)
      draft.exclude_machine(draft.machines.size() - 1, Exclusion::kSilent, "it has not joined the run");
  }
  for (const MachineIndex machine : request.planned_machines) draft.nodes.push_back({machine, draft.version});
  if (request.stored) draft.unrecovered_replicas = request.stored->unrecovered_replicas;
  for (NodeIndex replica = 0; request.stored && draft.is_replica(replica); ++replica)
    draft.nodes[replica].machine = request.stored->machines[replica];
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (request.adopted_replicas.contains(replica)) start_from_copy(draft, replica);
    if (!request.stored) place_new_replica(draft, replica, request.unwritable_machines);
    if (request.abandoned_replicas.contains(replica)) abandon_disk(draft, replica);
  }
  inherit_rebuild(draft, request);
  if (setup.streams) rebuild_groups(draft, request);
  evacuate_machines(draft);
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const Role role = draft.get_spec(index).role;
    const MachineIndex machine = draft.nodes[index].machine;
    if (role == Role::kJournal || role == Role::kSequencer || machine == kNoMachine || view.is_responsive(machine))
      continue;
    throw Error("no reachable machine can run {}; check the roles, that `lomond node` runs, and the secret",
                draft.get_spec(index).name);
  }
  choose_voters(draft);
  return static_cast<const Configuration&>(draft);
}

}  // namespace lomond
