#include "cluster/controller/placement_survey.h"

#include "base/planted_bug.h"

namespace lomond {

const StoredLaunch& PlacementSurvey::find_latest_launch() const {
  const StoredLaunch* latest = &own;
  for (const std::optional<StoredLaunch>& answer : answers) {
    if (answer && answer->version > latest->version) latest = &*answer;
  }
  return *latest;
}

LaunchNumber PlacementSurvey::find_last_number() const {
  LaunchNumber number = get_launch_number(find_latest_launch().version);
  for (const std::optional<StoredLaunch>& answer : answers) number = std::max(number, answer ? answer->last_number : 0);
  return number;
}

std::vector<NodeIndex> PlacementSurvey::list_missing_replicas(const std::set<NodeIndex>& abandoned_replicas) const {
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

}  // namespace lomond
