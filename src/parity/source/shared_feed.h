// Reads many sessions in one pass over the feed, so that each message is decoded and normalized once.
#pragma once

#include "parity/source/session_scan.h"

namespace lomond {

// `session` is a copy of sessions[index] for the calling thread.
using SessionVisitor =
    std::function<void(std::size_t index, const SessionScan& session, std::unique_ptr<SliceSource> slices)>;

// Calls `visitor` for each session, on a thread of its own. The sessions belong to `run` and have headers.
void visit_sessions(const RunReader& run, std::span<const SessionScan* const> sessions, const SessionVisitor& visitor);

}  // namespace lomond
