// The `sim` path, which backtests and reconciliation also use.
#pragma once

#include "runtime/order_timing.h"
#include "runtime/session.h"

namespace lomond {

// `slices` must have the book index. `recorded` is required if and only if the session has stamps.
SessionEnd run_simulation(const SessionSetup& setup, JournalStore& store, SliceSource& slices, CallMonitor& monitor,
                          const RecordedEnvironment* recorded = nullptr);

}  // namespace lomond
