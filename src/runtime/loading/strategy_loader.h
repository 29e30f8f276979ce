// Creates a strategy from its configuration: a bundled type, a shared library or a Python file.
#pragma once

#include <memory>

#include "io/file.h"
#include "lomond/strategy.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// config.build names an archived build in builds_directory, unless it is absolute. A process can load only one library
// or script. Throws InputError if the build cannot be loaded, its constructor throws, or a parameter is unknown or has
// the wrong type. If `rejection` is not empty, it loads nothing and throws that.
std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory,
                                        std::string_view rejection = {});

// Loads a strategy whose config.build is absolute, and writes the records of a LoadRecorder to trace_descriptor.
std::unique_ptr<Strategy> trace_strategy(const StrategyConfig& config, int trace_descriptor);

}  // namespace lomond
