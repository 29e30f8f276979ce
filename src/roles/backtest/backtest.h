// The `sim` path alone, with no cluster and a single local copy of the journal.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// The default. Each slice costs time for every instrument that has orders, and a backtest has no window to keep short.
inline constexpr std::uint32_t kBacktestSliceMessages = 1 << 18;

// Discards any journal in the archive, and runs each strategy in a process of its own.
// Returns the reason for the first suspended session, or an empty string if all are sealed.
std::string run_backtest(const RunArchive& archive);

// The child process of run_backtest.
[[noreturn]] void run_backtest_process();
// A template that forks such processes for Python strategies.
inline constexpr const char* kBacktestTemplateCommand = "internal-backtest-template";
[[noreturn]] void run_backtest_template_process();

}  // namespace lomond
