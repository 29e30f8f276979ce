#include "cluster/controller/membership_policy.h"

#include "cluster/controller/node_policy.h"
#include "cluster/controller/replica_policy.h"

namespace lomond {
namespace {

// Any two may fail at once.
constexpr std::size_t kMaxVoterCount = 5;

std::vector<MachineIndex> list_voter_candidates(const ConfigurationDraft& draft) {
  const std::vector<bool> is_unavailable = draft.list_unavailable_machines();
  std::vector<MachineIndex> candidates;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    if (!is_unavailable[machine] && std::ranges::count(draft.voters, machine) == 0) candidates.push_back(machine);
  }
  return candidates;
}

// The controller's heartbeats should delay no step, so machines without a replica and with little load come first.
void add_voters(ConfigurationDraft& draft, std::vector<MachineIndex> candidates, std::size_t voter_count) {
  const std::vector<double> loads = draft.list_machine_loads();
  std::vector<bool> has_replica(draft.machines.size());
  for (const MachineIndex machine : draft.get_placement(draft.setup).machines) has_replica[machine] = true;
  const FailureDomains domains(draft.setup.machines);
  while (draft.voters.size() < voter_count) {
    draft.voters.push_back(std::ranges::min(candidates, {}, [&](MachineIndex machine) {
      return std::tuple<DomainOverlap, bool, double>(
          domains.count_overlap(machine, draft.voters), has_replica[machine],
          (draft.setup.machines[machine].other_load + loads[machine]) / draft.setup.machines[machine].core_count);
    }));
    std::erase(candidates, draft.voters.back());
  }
}

bool can_leave(const ConfigurationDraft& draft, NodeIndex index) {
  return draft.is_replica(index) ? find_replica_target(draft, index).has_value() : can_leave_machine(draft, index);
}

}  // namespace

void choose_voters(ConfigurationDraft& draft) {
  const std::vector<MachineIndex> candidates = list_voter_candidates(draft);
  add_voters(draft, candidates, std::min(kMaxVoterCount, (candidates.size() - 1) | 1));
}

void replace_voters(ConfigurationDraft& draft) {
  if (!draft.former_voters.empty()) {
    // A reader that knows only the former voters must learn the new ones from them.
    if (draft.is_stored_by_voters(draft.placement_version)) draft.former_voters.clear();
    return;
  }
  const auto is_gone = [&](MachineIndex voter) {
    const Exclusion exclusion = draft.machines[voter].exclusion;
    return exclusion == Exclusion::kLeaving || exclusion >= Exclusion::kSilent;
  };
  if (std::ranges::none_of(draft.voters, is_gone)) return;
  const std::vector<MachineIndex> candidates = list_voter_candidates(draft);
  if (candidates.empty()) return;
  draft.former_voters = draft.voters;
  draft.placement_version = draft.version;
  std::size_t removed_count = 0;
  std::erase_if(draft.voters,
                [&](MachineIndex voter) { return is_gone(voter) && ++removed_count <= candidates.size(); });
  add_voters(draft, candidates, draft.former_voters.size());
}

void choose_replacements(ConfigurationDraft& draft) {
  const auto needs_replacement = [](const MachineEntry& entry) {
    return entry.exclusion == Exclusion::kLeaving && !entry.may_exit && entry.replacement == kNoMachine;
  };
  if (std::ranges::none_of(draft.machines, needs_replacement)) return;
  const std::vector<double> loads = draft.list_machine_loads();
  const auto get_load = [&](MachineIndex machine) {
    return (draft.view.machines[machine].health.other_load + loads[machine]) / draft.setup.machines[machine].core_count;
  };
  const std::vector<bool> is_unavailable = draft.list_unavailable_machines();
  std::vector<MachineIndex> candidates;
  double load_sum = 0;
  double core_count = 0;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    if (!is_unavailable[machine]) candidates.push_back(machine);
    load_sum += loads[machine];
    core_count += loads[machine] > 0 ? draft.setup.machines[machine].core_count : 0;
  }
  std::erase_if(candidates, [&](MachineIndex machine) {
    return get_load(machine) > draft.setup.settings.max_replacement_load * load_sum / core_count;
  });
  // The machines that came last are the least likely to leave next.
  std::ranges::reverse(candidates);
  std::ranges::stable_sort(candidates, {}, get_load);
  for (const MachineEntry& entry : draft.machines) {
    if (entry.exclusion == Exclusion::kLeaving && !entry.may_exit) std::erase(candidates, entry.replacement);
  }
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    if (!needs_replacement(draft.machines[machine])) continue;
    const std::vector<NodeIndex> nodes = draft.list_stateless_nodes(machine);
    const bool has_host =
        std::ranges::any_of(nodes, [&](NodeIndex index) { return draft.get_spec(index).role == Role::kHost; });
    std::vector<MachineIndex> suitable = candidates;
    std::erase_if(suitable,
                  [&](MachineIndex other) { return has_host && !draft.setup.machines[other].has_role(Role::kHost); });
    if (nodes.empty() || suitable.empty()) continue;
    // Its replicas can then follow too.
    const MachineIndex replacement = std::ranges::max(suitable, {}, [&](MachineIndex other) {
      return draft.setup.machines[other].zone == draft.setup.machines[machine].zone;
    });
    draft.machines[machine].replacement = replacement;
    std::erase(candidates, replacement);
  }
}

void release_leaving_machines(ConfigurationDraft& draft) {
  const auto is_leaving = [&](MachineIndex machine) {
    return machine != kNoMachine && draft.machines[machine].exclusion == Exclusion::kLeaving;
  };
  std::vector<bool> is_needed(draft.machines.size());
  bool has_unplaceable_node = false;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const MachineIndex machine = draft.nodes[index].machine;
    if (!is_leaving(machine) || (draft.is_replica(index) && try_moving_replica(draft, index))) continue;
    const bool has_destination = can_leave(draft, index);
    is_needed[machine] = is_needed[machine] || has_destination;
    has_unplaceable_node |= !has_destination;
  }
  for (const MachineIndex voter : draft.former_voters) is_needed[voter] = true;
  std::size_t signalled_count = 0;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    if (!is_leaving(machine)) continue;
    draft.machines[machine].may_exit = !is_needed[machine];
    if (draft.view.machines[machine].health.is_leaving && draft.view.is_responsive(machine)) ++signalled_count;
  }
  if (has_unplaceable_node && 2 * signalled_count > draft.machines.size()) draft.end_run(RunPhase::kStopped);
}

void apply_membership_change(ConfigurationDraft& draft) {
  for (const MachineView& view : draft.view.machines) {
    const std::optional<MembershipChange>& change = view.health.membership_change;
    if (!change || change->previous_change_count != draft.membership_change_count) continue;
    ++draft.membership_change_count;
    for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine)
      draft.machines[machine].is_removed = std::ranges::count(change->removed_machines, machine) > 0;
    for (const AddedMachine& machine : change->added_machines) {
      draft.added_machines.push_back(machine);
      draft.machines.push_back({.exclusion = Exclusion::kSilent});
      draft.add_incident(machine.spec.name + " is added to the cluster");
    }
    return;
  }
}

}  // namespace lomond
