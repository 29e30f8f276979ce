// Checks of a spec that need its strategies' code, made before anything is written.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Throws InputError, with the spec's file and line, for a build that does not load, or a parameter that its strategy
// rejects.
void check_strategies(const RunSpec& spec);

// The child process of check_strategies: constructs the strategies on its standard input.
void run_strategy_check_process();

}  // namespace lomond
