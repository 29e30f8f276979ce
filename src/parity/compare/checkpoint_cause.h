// Finds out whether a `strategy` divergence can come from a checkpoint that lost some of the strategy's state.
#pragma once

#include "parity/compare/reconciliation.h"

namespace lomond {

struct CheckpointCause {
  const SessionScan* session = nullptr;
  std::string explanation;
};

// Returns a cause if one of the sessions resumed from a checkpoint at or before event_index, and there left the course
// that its strategy takes from on_start in the process of every path.
std::optional<CheckpointCause> explain_checkpoint(const SessionPair& sessions, std::uint64_t event_index,
                                                  const Replayer& replay_session);

}  // namespace lomond
