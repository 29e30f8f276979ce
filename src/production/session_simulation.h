// Gives the venue a login's real orders at their real arrival times.
#pragma once

#include "journal/store.h"
#include "production/fill_comparison.h"

namespace lomond {

// Writes the session's `production` and `sim` streams to `store`, which has the cleaned tape's feed. The simulation
// stops at end_time, after which the real fills are unknown.
FillDifferences simulate_session(const ProductionSession& session, Timestamp end_time, JournalStore& store);

}  // namespace lomond
