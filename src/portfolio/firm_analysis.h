// Reads all sessions of one path together with the tape.
#pragma once

#include "parity/stored_run/run_reader.h"
#include "portfolio/firm_ledger.h"
#include "portfolio/journal_follower.h"

namespace lomond {

// The result depends only on the tape and the sessions' reports. Throws Error if a session or the feed is unfinished or
// damaged.
FirmPortfolio analyze_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits);
// For a reader with the stores of `follower`. It reads no session further ahead than it must, and returns after
// leave_replicas. It gives the same result, or throws Error; see FirmEventReader. After a rebuild, it starts again only
// if a recomputed session has other orders.
FirmPortfolio analyze_running_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits,
                                        std::size_t thread_count, JournalFollower& follower);

}  // namespace lomond
