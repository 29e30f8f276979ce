// The table of a run's verdicts, for the terminal and table.txt.
#pragma once

#include "parity/report/run_outcome.h"

namespace lomond {

// Returns the most important rows and the number of each verdict, for the terminal.
std::string format_verdict_table(const RunOutcome& outcome);

}  // namespace lomond
