// Divides a large machine's cores so that the threads of the slowest session's steps never wait for one, and keep
// their caches. See journal/core-layout.md.
#pragma once

#include <array>

#include "io/scheduling.h"
#include "spec/run_archive.h"

namespace lomond {

// An empty list leaves a thread's cores unchanged.
struct CoreLayout {
  ClassCores class_cores;
  std::array<CoreList, 3> replica_cores;
  CoreList live_relay_cores;
  CoreList sim_relay_cores;
  CoreList gateway_cores;  // One per gateway, shared with the engines' threads that serve it.

  CoreList get_gateway_cores(std::size_t index) const {
    return index < gateway_cores.size() ? CoreList{gateway_cores[index]} : CoreList();
  }
};

// The layout is empty unless the run is a large one in virtual time, on one machine, with one host per path and one
// journal group.
CoreLayout plan_core_layout(const RunRecord& record, const CoreList& cores);

}  // namespace lomond
