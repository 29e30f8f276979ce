// Checks of a spec against its tape.
#pragma once

#include "journal/store.h"
#include "spec/run_spec.h"

namespace lomond {

// Throws InputError for a symbol that the tape never lists, a start time after the tape, or a scripted order outside
// its strategy's symbols or time range. Accepts any time beyond the first 256 MiB of the tape.
void check_against_tape(const RunSpec& spec);

// Completes the check of times after the run, when the end of the tape is known.
void check_against_journalled_tape(const RunSpec& spec, JournalStore& store);

}  // namespace lomond
