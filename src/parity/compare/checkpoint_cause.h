// Attributes a `strategy` divergence to a checkpoint that lost some of the strategy's state.
#pragma once

#include "parity/compare/reconciliation.h"

namespace lomond {

// Returns an explanation if one of the sessions resumed from a checkpoint at or before event_index and then left the
// course that its strategy repeatably takes from on_start.
std::optional<std::string> explain_checkpoint(const SessionPair& sessions, std::uint64_t event_index,
                                              const Replayer& replay_session);

}  // namespace lomond
