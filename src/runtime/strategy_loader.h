// Creates a strategy from its configuration: a bundled type, a shared library or a Python file.
#pragma once

#include <memory>

#include "io/file.h"
#include "lomond/strategy.h"
#include "runtime/session_config.h"

namespace lomond {

// config.build is resolved against builds_directory unless it is absolute. Throws InputError if the build cannot be
// loaded, its constructor throws, or a parameter is unknown or has the wrong type.
std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory);

}  // namespace lomond
