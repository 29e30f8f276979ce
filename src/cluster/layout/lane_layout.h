// Divides a machine's cores among the threads of dependent steps. A lane is a core to which the workers of some
// sessions are pinned. See journal/lanes.md.
#pragma once

#include "io/scheduling.h"
#include "spec/run_archive.h"

namespace lomond {

// Each stage of a step has its own cores and polls, so that no step needs an interrupt. An empty list leaves a
// thread's cores unchanged.
struct LaneLayout {
  CoreList live_lane_cores;
  CoreList sim_lane_cores;
  CoreList gateway_cores;
  CoreList engine_cores;
  CoreList replica_cores;
  CoreList log_cores;     // For the log threads of all replicas.
  CoreList relay_cores;   // Of `live` and `sim`.
  CoreList shared_cores;  // For the feed, the replays and the workers that are on no lane.
  CoreList spare_cores;   // Workers also use these while the shared cores are saturated.
};

// Returns the core of the index-th thread that `cores` serve, or none.
CoreList select_core(const CoreList& cores, std::size_t index);

// Returns the number of gateways that suits a machine.
std::size_t count_gateways(std::size_t core_count, std::size_t strategy_count);

// Returns the element of gateway_indices that a strategy's session uses. The first polling_count gateways have their
// own cores. If there are both kinds, the others serve the sessions that send bursts of orders.
std::uint32_t select_gateway(std::span<const std::uint32_t> gateway_indices, std::size_t polling_count,
                             std::size_t strategy_index, bool has_bursts);

// The layout is empty unless the run has dependent steps in virtual time, all on this machine, and enough cores.
LaneLayout plan_lane_layout(const RunRecord& record, CoreList cores);

struct SessionLoad {
  std::size_t lane_index = 0;
  double load = 0;
};

// Moves as few sessions as it takes to make the lanes' loads nearly equal.
void balance_lanes(std::span<SessionLoad> sessions, std::size_t lane_count);

}  // namespace lomond
