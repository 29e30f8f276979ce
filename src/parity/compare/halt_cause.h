// The divergences that halts prove.
#pragma once

#include "adapters/checks/check_result.h"
#include "parity/compare/difference_cause.h"

namespace lomond {

// Returns whether the session halted because its host saved other reports than the venue sent.
bool has_altered_reply(const Halt& halt);
// Returns whether the session halted because, after a restart, its strategy did not repeat what the stream holds.
bool has_diverged_in_recovery(const SessionScan& session);

// Returns the divergence that the halt of sessions[side] proves by itself, if any.
std::optional<Finding> explain_halt(const SessionPair& sessions, std::size_t side);
// Returns a divergence if sessions[side] threw or crashed in a call from which the other session returned, after equal
// events.
std::optional<Finding> explain_one_sided_failure(const SessionPair& sessions, std::size_t side,
                                                 const Alignment& alignment);
// As explain_one_sided_failure, for a replay of `checked` with the strategy of settings_owner. Throws like EventReader.
std::optional<Finding> explain_replay_failure(const ComparedSession& checked, const SessionScan& settings_owner,
                                              const ReplayFailure& failure);

// Returns the first line of a halt's reason, with the exception in place of a Python traceback. Without includes_call,
// it omits what precedes the traceback.
std::string summarize_halt_reason(const std::string& reason, bool includes_call = true);

}  // namespace lomond
