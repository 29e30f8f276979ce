// Divides a machine's cores among the threads of dependent steps. A lane is a core that runs some sessions' workers,
// their gateway and the engines' threads for that gateway, so that a step wakes no other core. See journal/lanes.md.
#pragma once

#include "io/scheduling.h"
#include "spec/run_archive.h"

namespace lomond {

// An empty list leaves a thread's cores unchanged.
struct LaneLayout {
  CoreList lane_cores;
  CoreList shared_cores;  // For all threads without a core of their own.
  // On a machine with enough cores, each of these threads has one to itself. They and the lanes then poll.
  std::array<CoreList, 3> replica_cores;
  CoreList live_relay_cores;
  CoreList sim_relay_cores;

  // Lane n is served by gateway n modulo gateway_count. A gateway with several lanes is not pinned.
  CoreList get_gateway_cores(std::size_t gateway_count, std::size_t strategy_count) const;
};

// Returns the number of lanes that `strategy_count` sessions on each of `sim` and `live` use.
std::size_t count_lanes(std::size_t core_count, std::size_t strategy_count);

// The layout is empty unless the run has dependent steps in virtual time, all on this machine.
LaneLayout plan_lane_layout(const RunRecord& record, CoreList cores);

// Moves the calling thread of a gateway or an engine to a lane.
void join_lane(int core);

struct SessionLoad {
  std::size_t lane_index = 0;
  double load = 0;
};

// Moves as few sessions as it takes to make the lanes' loads nearly equal.
void balance_lanes(std::span<SessionLoad> sessions, std::size_t lane_count);

}  // namespace lomond
