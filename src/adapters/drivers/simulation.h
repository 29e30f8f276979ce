// The `sim` path, which backtests and reconciliation also use.
#pragma once

#include "runtime/session.h"

namespace lomond {

// `slices` must have the book index.
SessionEnd run_simulation(const SessionSetup& setup, JournalStore& store, SliceSource& slices, CallMonitor& monitor);

}  // namespace lomond
