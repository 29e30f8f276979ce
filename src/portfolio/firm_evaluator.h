// The portfolio as a part of a run's results.
#pragma once

#include "parity/report/run_outcome.h"

namespace lomond {

// Analyzes `live`, or the `sim` of a backtest, if the run has several sessions or [firm.limits]. An unreadable journal
// throws nothing.
FirmOutcome evaluate_firm(const RunArchive& archive);

}  // namespace lomond
