// Checks of a spec against its tape.
#pragma once

#include "journal/store.h"
#include "spec/strategy_rejection.h"
#include "spec/tape_identity.h"

namespace lomond {

// Returns each strategy's symbol that the tape never lists, start time after the tape, or scripted order outside its
// symbols or time range. Accepts any time beyond the first 256 MiB of the tape. Throws InputError for the times of
// [wall].
StrategyErrors find_tape_errors(const RunSpec& spec);

// Likewise for the whole feed of an earlier run.
StrategyErrors find_feed_errors(const RunSpec& spec, JournalStore& store);

// Leaves an earlier run's feed to find_feed_errors.
inline void check_against_tape(RunSpec& spec) {
  if (!is_run_directory(spec.tape_path)) reject_strategies(spec, find_tape_errors(spec));
}

// Completes the check of times after the run, when the end of the tape is known. Returns the errors as one text, which
// makes the run incomplete. Instead, throws InputError if no strategy is valid.
[[nodiscard]] std::string check_against_journalled_tape(const RunSpec& spec, JournalStore& store);

}  // namespace lomond
