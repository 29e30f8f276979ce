#include "cluster/controller/placement_query.h"

#include <ranges>

#include "base/planted_bug.h"

namespace lomond {
namespace {

bool has_run_files(const std::vector<std::optional<StoredLaunch>>& answers, MachineIndex machine) {
  return machine != kNoMachine && answers[machine] && answers[machine]->has_run_files;
}

// Launches without most replicas' machines take the multiples of this, and all others skip them.
constexpr LaunchNumber kMinorityLaunchInterval = 16;

}  // namespace

StoredLaunch make_stored_launch(const LaunchSetup& setup, const Configuration& configuration) {
  const bool can_rebuild = setup.streams && configuration.phase == RunPhase::kRunning;
  return {.version = configuration.placement_version,
          .placement = configuration.get_placement(setup),
          .last_rebuild_version = configuration.last_rebuild_version,
          .voters = can_rebuild ? configuration.voters : std::vector<MachineIndex>()};
}

bool must_store_placement(const LaunchSetup& setup, const Configuration& configuration, MachineIndex machine) {
  const bool is_unchanged =
      configuration.placement_version % kAssignmentsPerLaunch == 0 && configuration.unrecovered_replicas.empty();
  // Two abandoned disks that return would be a quorum for a launch or a reader that reaches no other machine.
  if (!configuration.rebuilt_groups.empty()) return true;
  if (!configuration.former_voters.empty() &&
      std::ranges::count(configuration.voters, machine) + std::ranges::count(configuration.former_voters, machine) > 0)
    return true;
  return !is_unchanged && std::ranges::count(configuration.get_placement(setup).machines, machine) > 0;
}

const StoredLaunch& PlacementQuery::find_latest_launch() const {
  const StoredLaunch* latest = &own;
  for (const std::optional<StoredLaunch>& answer : answers) {
    if (answer && answer->version > latest->version) latest = &*answer;
  }
  return *latest;
}

LaunchNumber PlacementQuery::find_last_number() const {
  LaunchNumber number = get_launch_number(find_latest_launch().version);
  for (const std::optional<StoredLaunch>& answer : answers) number = std::max(number, answer ? answer->last_number : 0);
  return number;
}

std::vector<MachineIndex> PlacementQuery::list_missing_voters(const std::set<MachineIndex>& abandoned_machines) const {
  const StoredLaunch& latest = find_latest_launch();
  std::vector<MachineIndex> missing_voters = latest.voters;
  std::erase_if(missing_voters, [&](MachineIndex voter) {
    return voter == kNoMachine || abandoned_machines.contains(voter) ||
           (answers[voter] && answers[voter]->last_number >= get_launch_number(latest.version));
  });
  if (2 * missing_voters.size() <= latest.voters.size()) missing_voters.clear();
  return missing_voters;
}

std::set<NodeIndex> PlacementQuery::adopt_copies(const std::vector<std::string>& machine_names) {
  if (!own.placement || &find_latest_launch() != &own || machine_names.size() != own.placement->machines.size())
    return {};
  std::set<NodeIndex> replicas;
  for (MachineIndex machine = 0; machine < answers.size(); ++machine) {
    if (!answers[machine]) continue;
    for (const auto& [replica, origin] : answers[machine]->replicas) {
      if (replica >= machine_names.size() ||
          origin != ReplicaOrigin{machine_names[replica], get_launch_number(own.version)})
        continue;
      MachineIndex& location = own.placement->machines[replica];
      if (location != kNoMachine && answers[location]) continue;
      location = machine;
      replicas.insert(replica);
    }
  }
  return replicas;
}

std::vector<NodeIndex> PlacementQuery::list_missing_replicas(const std::set<NodeIndex>& abandoned_replicas) const {
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  if (!placement || is_bug_planted("launch_without_replicas")) return {};
  std::vector<NodeIndex> replicas;
  for (NodeIndex replica = 0; replica < placement->machines.size(); ++replica) {
    const MachineIndex machine = placement->machines[replica];
    if (!abandoned_replicas.contains(replica) && (machine == kNoMachine || !answers[machine]))
      replicas.push_back(replica);
  }
  return replicas;
}

std::optional<NodeIndex> PlacementQuery::find_deleted_quorum() const {
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  const auto is_deleted = [&](NodeIndex replica) {
    const MachineIndex machine = placement->machines[replica];
    return machine != kNoMachine && answers[machine] && !answers[machine]->has_run_files;
  };
  for (NodeIndex replica = 0; placement && replica < placement->machines.size(); ++replica) {
    if (is_deleted(replica) && is_deleted(get_peers(replica)[0])) return replica;
  }
  return std::nullopt;
}

bool PlacementQuery::has_majority_with_files() const {
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  const auto has_files = [this](MachineIndex machine) { return has_run_files(answers, machine); };
  return placement && 2 * std::ranges::count_if(placement->machines, has_files) > std::ssize(placement->machines);
}

// A few lost machines can hold half of the replicas. A command that lacks more of them has probably come too early.
bool PlacementQuery::can_abandon_missing_disks(bool is_relaunch) const {
  if (has_majority_with_files()) return true;
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  const auto has_files = [this](MachineIndex machine) { return has_run_files(answers, machine); };
  const auto machines = std::views::iota(MachineIndex{0}, static_cast<MachineIndex>(answers.size()));
  return placement && 2 * std::ranges::count_if(machines, has_files) > std::ssize(answers) &&
         (is_relaunch || 2 * std::ranges::count_if(placement->machines, has_files) == std::ssize(placement->machines));
}

bool PlacementQuery::has_survivors_with_files() const {
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  const auto has_files = [&](NodeIndex replica) { return has_run_files(answers, placement->machines[replica]); };
  for (NodeIndex replica = 0; placement && replica < placement->machines.size(); ++replica) {
    if (!has_files(replica) && std::ranges::none_of(get_peers(replica), has_files)) return false;
  }
  return true;
}

// Two majorities of the replicas share a machine, and so do two majorities of the machines, but not one of each.
LaunchNumber PlacementQuery::choose_launch_number(LaunchNumber last_number, bool abandons_missing_disks) const {
  const LaunchNumber number = std::max(last_number, find_last_number()) + 1;
  const LaunchNumber remainder = number % kMinorityLaunchInterval;
  if (abandons_missing_disks && !has_majority_with_files())
    return number + (kMinorityLaunchInterval - remainder) % kMinorityLaunchInterval;
  return remainder == 0 ? number + 1 : number;
}

bool PlacementQuery::has_quorums_with_files() const {
  const std::optional<StoredPlacement>& placement = find_latest_launch().placement;
  const auto has_files = [&](NodeIndex replica) { return has_run_files(answers, placement->machines[replica]); };
  for (NodeIndex replica = 0; placement && replica < placement->machines.size(); ++replica) {
    if (!has_files(replica) && !has_files(get_peers(replica)[0])) return false;
  }
  return true;
}

}  // namespace lomond
