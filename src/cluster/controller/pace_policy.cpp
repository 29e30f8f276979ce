#include "cluster/controller/pace_policy.h"

#include <algorithm>
#include <utility>

namespace lomond {
namespace {

// A session with this much lead for the time so far has that much less to do for the same part of the tape.
constexpr double kMinRelativeLead = 0.1;
constexpr double kMinLeadSliceCount = 2;
// Twice the time from a session's step until every machine knows the resulting position.
constexpr Duration kMinLeadDuration = 4 * kSecond;
// Of a session's time. Otherwise its books or its strategy limit it, which would gain nothing from idle cores.
constexpr double kMinQuorumShare = 0.4;

bool is_bound_by_commits(const MachineHealth& health) {
  return std::ranges::any_of(health.session_loads, [&](const SessionLoad& load) {
    return load.step_count * health.quorum_latency > kMinQuorumShare * load.total_time;
  });
}

void select_paced_machines(const LaunchSetup& setup, const Configuration& configuration, ClusterView& view) {
  const std::vector<std::vector<MachineIndex>> peer_machines = configuration.list_peer_machines(setup);
  for (MachineView& machine : view.machines) machine.must_pace_books = false;
  for (MachineIndex machine = 0; machine < view.machines.size(); ++machine) {
    const MachineHealth& health = view.machines[machine].health;
    if (!view.is_responsive(machine) || health.slowest_position.value_or(view.ahead_position) >= view.ahead_position ||
        !is_bound_by_commits(health))
      continue;
    view.machines[machine].must_pace_books = true;
    for (const MachineIndex peer : peer_machines.at(machine)) view.machines[peer].must_pace_books = true;
  }
}

}  // namespace

void PacePolicy::update_pace(const LaunchSetup& setup, const Configuration& configuration, ClusterView& view) {
  // Multicast and the wall clock keep all hosts together, and their packets do not wait.
  if (!setup.has_virtual_clock || setup.has_multicast_feed ||
      view.now - update_time_ < setup.settings.heartbeat_interval)
    return;
  const auto interval = static_cast<double>(view.now - std::exchange(update_time_, view.now));
  std::optional<double> slowest;
  for (MachineIndex machine = 0; machine < view.machines.size(); ++machine) {
    const std::optional<double> position = view.machines[machine].health.slowest_position;
    if (position && view.is_responsive(machine)) slowest = std::min(*position, slowest.value_or(*position));
  }
  const double previous = std::exchange(view.slowest_position, slowest.value_or(0));
  const double reporting_lead = std::max(view.slowest_position - previous, 0.0) * kMinLeadDuration / interval;
  view.ahead_position = slowest ? (1 + kMinRelativeLead) * *slowest + kMinLeadSliceCount + reporting_lead : 0;
  select_paced_machines(setup, configuration, view);
}

}  // namespace lomond
