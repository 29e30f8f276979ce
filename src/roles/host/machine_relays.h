// A machine's commit relays. Each runs in whichever host has its name, and serves all paths of some strategies.
#pragma once

#include "adapters/ring/slice_ring.h"
#include "roles/node/node_context.h"

namespace lomond {

// Starts a thread for each relay, which waits while another host runs it.
void start_machine_relays(NodeContext& context);
std::string get_relay_name(const NodeContext& context, std::uint32_t strategy_index);

// Returns the slices that the session has passed, with a fraction.
double read_session_position(const RingHeader& ring, const WorkerPage& page);

}  // namespace lomond
