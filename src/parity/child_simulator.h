// Runs each reconciliation in its own process, because a strategy can crash, hang or keep state in static variables.
#pragma once

#include "parity/run_reader.h"
#include "runtime/order_timing.h"

namespace lomond {

// The internal subcommand that must call serve_simulation_request.
inline constexpr const char* kSimulationCommand = "reconcile";

// A Simulator. A strategy that crashes or hangs is halted before that callback.
std::shared_ptr<JournalStore> simulate_in_child_process(const RunReader& run, const SessionConfig& config,
                                                        const std::optional<RecordedEnvironment>& stamps);

void serve_simulation_request();

}  // namespace lomond
