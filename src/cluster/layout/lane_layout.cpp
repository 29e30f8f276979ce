#include "cluster/layout/lane_layout.h"

#include <cmath>

namespace lomond {
namespace {

// A session moves only if its new lane then has this share less load than its old lane had, so noise moves none.
constexpr double kMinLaneImbalance = 0.08;

// With fewer cores, those that poll would leave too few for the rest. Pinning without polling gains nothing.
constexpr std::size_t kMinPollingCoreCount = 16;
constexpr std::size_t kReplicaCoreCount = 3;
constexpr std::size_t kLogCoreCount = 1;
constexpr std::size_t kRelayCoreCount = 2;
constexpr std::size_t kCoresPerBurstGateway = 16;
// Each stage's share of the other cores follows its share of the CPU time of a step.
constexpr double kGatewayShare = 0.15;
constexpr double kEngineShare = 0.11;
constexpr double kLiveLaneShare = 0.24;
constexpr double kSimLaneShare = 0.17;

std::size_t count_stage_cores(double share, std::size_t core_count, std::size_t strategy_count) {
  const auto other_core_count = static_cast<double>(core_count - kReplicaCoreCount - kLogCoreCount - kRelayCoreCount);
  return std::min<std::size_t>(std::lround(share * other_core_count), strategy_count);
}

}  // namespace

CoreList select_core(const CoreList& cores, std::size_t index) {
  return cores.empty() ? CoreList() : CoreList{cores[index % cores.size()]};
}

std::size_t count_gateways(std::size_t core_count, std::size_t strategy_count) {
  if (core_count < kMinPollingCoreCount) return std::min(core_count, strategy_count) / 4;
  return count_stage_cores(kGatewayShare, core_count, strategy_count) +
         std::min(core_count, strategy_count) / kCoresPerBurstGateway;
}

std::uint32_t select_gateway(std::span<const std::uint32_t> gateway_indices, std::size_t polling_count,
                             std::size_t strategy_index, bool has_bursts) {
  if (polling_count > 0 && polling_count < gateway_indices.size()) {
    gateway_indices = has_bursts ? gateway_indices.subspan(polling_count) : gateway_indices.first(polling_count);
  }
  return gateway_indices[strategy_index % gateway_indices.size()];
}

LaneLayout plan_lane_layout(const RunRecord& record, CoreList cores) {
  const RunSpec& spec = record.spec;
  const bool has_local_steps =
      record.cluster_file.empty() && record.kind == RunKind::kParity && spec.clock == ClockMode::kVirtual;
  if (!has_local_steps || cores.size() < kMinPollingCoreCount || spec.cluster.hosts > 1 ||
      spec.cluster.journal_groups > 1) {
    return {};
  }
  // Simultaneous small runs get different cores. The last core, which a disk with one queue interrupts, stays last.
  std::rotate(cores.begin(), cores.begin() + static_cast<std::ptrdiff_t>(record.run_id % cores.size()),
              cores.end() - kLogCoreCount);
  auto next_core = cores.begin();
  const auto take_cores = [&](std::size_t count) {
    const auto first_core = next_core;
    std::advance(next_core, count);
    return CoreList(first_core, next_core);
  };
  const auto take_share = [&](double share) {
    return take_cores(count_stage_cores(share, cores.size(), spec.strategies.size()));
  };
  LaneLayout layout{.live_lane_cores = take_share(kLiveLaneShare),
                    .sim_lane_cores = take_share(kSimLaneShare),
                    .gateway_cores = take_share(kGatewayShare),
                    .engine_cores = take_share(kEngineShare),
                    .replica_cores = take_cores(kReplicaCoreCount),
                    .log_cores = {cores.back()},
                    .relay_cores = take_cores(kRelayCoreCount),
                    .shared_cores = {next_core, cores.end() - kLogCoreCount}};
  layout.spare_cores = layout.live_lane_cores;
  std::ranges::copy(layout.sim_lane_cores, std::back_inserter(layout.spare_cores));
  return layout;
}

void balance_lanes(std::span<SessionLoad> sessions, std::size_t lane_count) {
  std::vector<double> loads(lane_count);
  for (const SessionLoad& session : sessions) loads.at(session.lane_index) += session.load;
  for (;;) {
    const auto lightest = std::ranges::min_element(loads);
    // The decrease in the sum of the squared loads, halved.
    const auto get_gain = [&](const SessionLoad& session) {
      const double difference = loads[session.lane_index] - *lightest;
      const bool reduces_imbalance = difference - session.load > kMinLaneImbalance * loads[session.lane_index];
      return reduces_imbalance ? session.load * (difference - session.load) : 0;
    };
    const auto session = std::ranges::max_element(sessions, {}, get_gain);
    if (session == sessions.end() || get_gain(*session) <= 0) return;
    loads[session->lane_index] -= session->load;
    *lightest += session->load;
    session->lane_index = lightest - loads.begin();
  }
}

}  // namespace lomond
