#include "cluster/lane_layout.h"

namespace lomond {
namespace {

// Three replicas and two relays.
constexpr std::size_t kCommitThreadCount = 5;
// A session moves only if its new lane then has this share less load than its old lane had, so noise moves none.
constexpr double kMinLaneImbalance = 0.08;

// Polling may take a third of the machine at most.
bool has_commit_cores(std::size_t core_count) { return core_count >= 3 * kCommitThreadCount; }

}  // namespace

CoreList LaneLayout::get_gateway_cores(std::size_t gateway_count, std::size_t strategy_count) const {
  if (gateway_count < std::min(lane_cores.size(), strategy_count)) return {};
  return {lane_cores.begin(), lane_cores.begin() + std::min<std::ptrdiff_t>(gateway_count, std::ssize(lane_cores))};
}

std::size_t count_lanes(std::size_t core_count, std::size_t strategy_count) {
  // A polling lane looks busy to the kernel, so the feed and the replays need other cores.
  const std::size_t limit = has_commit_cores(core_count) ? (core_count - kCommitThreadCount) * 2 / 3 : core_count;
  return std::min<std::size_t>(get_tuning("LANES", limit), 2 * strategy_count);
}

LaneLayout plan_lane_layout(const RunRecord& record, CoreList cores) {
  const RunSpec& spec = record.spec;
  if (cores.empty() || !record.cluster_file.empty() || record.kind != RunKind::kParity ||
      spec.clock != ClockMode::kVirtual)
    return {};
  // Simultaneous small runs get different cores. The last core, which a disk with one queue interrupts, stays last.
  std::rotate(cores.begin(), cores.begin() + static_cast<std::ptrdiff_t>(record.run_id % cores.size()),
              cores.end() - 1);
  LaneLayout layout;
  auto core = cores.begin();
  if (has_commit_cores(cores.size()) && spec.cluster.hosts == 1 && spec.cluster.journal_groups == 1) {
    for (CoreList& replica_cores : layout.replica_cores) replica_cores = {*core++};
    layout.live_relay_cores = {*core++};
    layout.sim_relay_cores = {*core++};
  }
  layout.lane_cores.assign(core, core + static_cast<std::ptrdiff_t>(count_lanes(cores.size(), spec.strategies.size())));
  if (get_tuning("EXCLUDE", 0)) core += layout.lane_cores.size();
  layout.shared_cores.assign(core, cores.end());
  if (!get_tuning("PIN", 1)) layout.lane_cores.clear();
  return layout;
}

void join_lane(int core) {
  set_thread_cores({core});
  set_thread_class(static_cast<ThreadClass>(get_tuning("GATEWAY_CLASS", 1)));
}

void balance_lanes(std::span<SessionLoad> sessions, std::size_t lane_count) {
  std::vector<double> loads(lane_count);
  for (const SessionLoad& session : sessions) loads.at(session.lane_index) += session.load;
  for (;;) {
    const auto lightest = std::ranges::min_element(loads);
    // The decrease in the sum of the squared loads, halved.
    const auto get_gain = [&](const SessionLoad& session) {
      const double difference = loads[session.lane_index] - *lightest;
      const bool is_worthwhile = difference - session.load > kMinLaneImbalance * loads[session.lane_index];
      return is_worthwhile ? session.load * (difference - session.load) : 0;
    };
    const auto session = std::ranges::max_element(sessions, {}, get_gain);
    if (session == sessions.end() || get_gain(*session) <= 0) return;
    loads[session->lane_index] -= session->load;
    *lightest += session->load;
    session->lane_index = lightest - loads.begin();
  }
}

}  // namespace lomond
