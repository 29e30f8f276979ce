// Locates the feed event that made a session's digest differ from the journal's feed.
#pragma once

#include "parity/source/session_event.h"
#include "parity/source/session_scan.h"

namespace lomond {

// Returns the journal's event with an index from first_index to last_index that the strategy did not receive in that
// form. Returns nullopt unless the session's checksums prove that, between two of them, it is the only such event or
// the first of a run of lost ones.
std::optional<SessionEvent> find_misdelivered_event(const SessionScan& session, std::uint64_t first_index,
                                                    std::uint64_t last_index);

}  // namespace lomond
