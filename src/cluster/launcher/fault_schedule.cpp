#include "cluster/launcher/fault_schedule.h"

#include "base/hash.h"
#include "base/text/suggestion.h"

namespace lomond {
namespace {

constexpr std::array<std::string_view, 12> kDescriptions{"kill",
                                                         "worker kill",
                                                         "pause",
                                                         "partition",
                                                         "outbound partition",
                                                         "inbound partition",
                                                         "connection reset",
                                                         "disk wipe",
                                                         "disk rollback",
                                                         "slow disk",
                                                         "power loss",
                                                         "stalled disk"};
// A seed keeps its schedule when actions are added.
constexpr std::size_t kRandomActionCount = 11;

std::optional<Role> get_required_role(FaultAction action) {
  if (action == FaultAction::kKillWorker) return Role::kHost;
  return action >= FaultAction::kWipeDisk ? std::optional(Role::kJournal) : std::nullopt;
}

std::vector<FaultEvent> draw_events(std::uint32_t event_count, const std::vector<NodeSpec>& topology, Random& random) {
  std::vector<FaultEvent> events;
  bool has_lost_disk = false;
  while (events.size() < event_count) {
    const auto action = static_cast<FaultAction>(random.draw_boolean(0.3) ? 0 : random.draw_below(kRandomActionCount));
    // Losing two disks of a group before either has recovered is outside the journal's fault model.
    const bool loses_disk = action == FaultAction::kWipeDisk || action == FaultAction::kRollBackDisk;
    if (loses_disk && std::exchange(has_lost_disk, true)) continue;
    const Role role =
        get_required_role(action).value_or(static_cast<Role>(random.draw_below(kMachineRoleNames.size())));
    // `serve` has no hosts.
    if (std::ranges::count(topology, role, &NodeSpec::role) == 0) continue;
    events.push_back({.action = action,
                      .node = std::string(get_name(role)),
                      .progress = 0.9 * random.draw_fraction(),
                      .delay = static_cast<Duration>(random.draw_below(20 * kMillisecond)),
                      .duration = static_cast<Duration>(random.draw_below(kSecond))});
  }
  return events;
}

NodeIndex select_node(const FaultEvent& event, const std::vector<NodeSpec>& topology, Random& random) {
  std::vector<NodeIndex> candidates;
  std::vector<std::string> names(kRoleNames.begin(), kRoleNames.end());
  for (NodeIndex index = 0; index < topology.size(); ++index) {
    if (topology[index].name == event.node || get_name(topology[index].role) == event.node) candidates.push_back(index);
    names.push_back(topology[index].name);
  }
  if (candidates.empty()) {
    throw InputError("[[faults.event]]: the cluster has no node or role '{}'{}", event.node,
                     suggest_name(event.node, names));
  }
  if (const auto role = get_required_role(event.action); role && topology[candidates[0]].role != *role) {
    throw InputError("[[faults.event]]: a {} applies to a {} node, not to '{}'", describe_fault(event.action),
                     get_name(*role), event.node);
  }
  return candidates[random.draw_below(candidates.size())];
}

}  // namespace

FaultSchedule::FaultSchedule(const FaultConfig& config, const std::vector<NodeSpec>& topology) {
  Random random(config.seed);
  for (const auto& events : {config.events, draw_events(config.random_events, topology, random)}) {
    for (const FaultEvent& event : events) pending_.push_back({event, select_node(event, topology, random)});
  }
}

std::vector<InjectFault> FaultSchedule::take_due_faults(double progress, Timestamp tape_time, Timestamp now) {
  std::vector<InjectFault> faults;
  for (auto& [event, node_index, due_time] : pending_) {
    if (due_time == kNever && progress >= event.progress && tape_time >= event.time) due_time = now + event.delay;
    if (due_time <= now) faults.push_back({node_index, event.action, event.duration});
  }
  std::erase_if(pending_, [now](const PendingFault& fault) { return fault.due_time <= now; });
  return faults;
}

std::string_view describe_fault(FaultAction action) { return kDescriptions.at(static_cast<std::size_t>(action)); }

}  // namespace lomond
