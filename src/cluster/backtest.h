// The `sim` path alone, with no cluster and a single local copy of the journal.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Discards any journal in the archive, and runs each strategy in a process of its own.
void run_backtest(const RunArchive& archive);

// The child process of run_backtest.
[[noreturn]] void run_backtest_process();

}  // namespace lomond
