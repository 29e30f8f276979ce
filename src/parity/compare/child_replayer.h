// Runs each replay in its own process, because a strategy can crash, hang or keep state in static variables.
#pragma once

#include "adapters/checks/check_result.h"
#include "parity/source/session_scan.h"

namespace lomond {

// The internal subcommand that must call serve_replay_request.
inline constexpr const char* kReplayCheckCommand = "internal-replay";

// A Replayer.
CheckResult replay_in_child_process(const SessionScan& session, const SessionScan& strategy_owner,
                                    const std::string& process_path);

void serve_replay_request();

}  // namespace lomond
