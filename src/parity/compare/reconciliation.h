// Decides whether two environments explain why two sessions differ. docs/reference/verdicts.md describes the procedure.
#pragma once

#include "adapters/checks/check_result.h"
#include "parity/compare/evidence.h"
#include "parity/verify/session_audit.h"

namespace lomond {

// Runs the build and strategy settings of strategy_owner on the saved inputs of `session`, in a process like those of
// process_path. It may throw Error.
using Replayer = std::function<CheckResult(const SessionScan& session, const SessionScan& strategy_owner,
                                           const std::string& process_path)>;

struct ReconciliationOptions {
  Replayer replay_session;
  const SessionScan* replay_path =
      nullptr;  // Spares a second scan, if the caller has one of a session's `replay` path.
};

// Returns whether the replay that the session's own run made reproduced it. Throws Error for a damaged stream.
bool is_reproduced_in_run(const SessionScan& session);

// Adds a finding or a reason for `incomplete` unless each side's strategy replays both sessions and each side's venue
// audits both. Returns the delays of the sessions that ran on the wall clock. Requires that both have headers.
Sides<std::optional<RecordedDelays>> reconcile_sessions(const SessionPair& sessions,
                                                        const ReconciliationOptions& options, Evidence& evidence);

// Two identical sessions that both resumed from checkpoints may have lost the same state. For those, adds a finding or
// a reason for `incomplete` unless a replay from on_start reproduces them.
void check_resumed_sessions(const SessionPair& sessions, const ReconciliationOptions& options, Evidence& evidence);

}  // namespace lomond
