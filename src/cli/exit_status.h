// The exit status of the commands that give verdicts.
#pragma once

#include "cli/command.h"
#include "parity/report/run_outcome.h"

namespace lomond {

inline ExitStatus get_exit_status(RunResult result) {
  if (result == RunResult::kFailed) return ExitStatus::kDivergence;
  return result == RunResult::kIncomplete ? ExitStatus::kIncomplete : ExitStatus::kSuccess;
}

}  // namespace lomond
