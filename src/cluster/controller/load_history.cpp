#include "cluster/controller/load_history.h"

#include <algorithm>

namespace lomond {
namespace {

// In reports.
constexpr double kMedianLatencyWeight = 1;

}  // namespace

void LoadHistory::add_reports(const ClusterView& view, double decay) {
  latencies_.resize(view.machines.size());
  for (MachineIndex machine = 0; machine < view.machines.size(); ++machine) {
    const MachineHealth& health = view.machines[machine].health;
    WeightedSum& latency = latencies_[machine];
    latency = {decay * latency.sum, decay * latency.weight};
    if (!view.is_responsive(machine)) continue;
    if (health.quorum_latency > 0) latency.add_value(health.quorum_latency, 1);
    for (const SessionLoad& load : health.session_loads) {
      if (load.remaining_share <= 0) continue;
      SessionSums& sums = sessions_[load.session];
      if (std::exchange(sums.machine, machine) != machine) sums.members = {};
      for (std::size_t index = 0; index < sums.members.size(); ++index)
        sums.members[index].add_value(load.*kSessionLoadMembers[index] / load.remaining_share, decay);
      sums.step_count.add_value(load.step_count / load.remaining_share, decay);
    }
  }
}

SessionLoad LoadHistory::get_session_load(const SessionLoad& latest) const {
  const auto entry = sessions_.find(latest.session);
  if (entry == sessions_.end()) return latest;
  const SessionSums& sums = entry->second;
  SessionLoad load = latest;
  for (std::size_t index = 0; index < sums.members.size(); ++index)
    load.*kSessionLoadMembers[index] = sums.members[index].get_mean() * latest.remaining_share;
  if (load.step_count == 0) return load;
  // The steps per slice vary during the day, so all sessions are compared over the same period, even if they have
  // moved.
  const double factor = sums.step_count.get_mean() * latest.remaining_share / load.step_count;
  for (const auto member : kSessionLoadMembers) load.*member *= factor;
  return load;
}

std::vector<double> LoadHistory::list_quorum_latencies() const {
  std::vector<double> latencies;
  for (const WeightedSum& sums : latencies_) {
    if (sums.weight > 0) latencies.push_back(sums.get_mean());
  }
  std::ranges::sort(latencies);
  const double median = latencies.empty() ? 0 : latencies[latencies.size() / 2];
  latencies.clear();
  for (const WeightedSum& sums : latencies_)
    latencies.push_back((sums.sum + kMedianLatencyWeight * median) / (sums.weight + kMedianLatencyWeight));
  return latencies;
}

}  // namespace lomond
