#pragma once

#include "spec/run_spec.h"

namespace lomond {

// An error message for each strategy of a spec, in their order. That of a valid strategy is empty.
using StrategyErrors = std::vector<std::string>;

// Sets the rejection of each strategy that has an error and no rejection yet, and prints it. Instead, throws InputError
// if that leaves no valid strategy.
void reject_strategies(RunSpec& spec, const StrategyErrors& errors);

}  // namespace lomond
