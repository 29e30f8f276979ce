// Creates a strategy from its configuration: a bundled type, a shared library or a Python file.
#pragma once

#include <memory>

#include "io/file.h"
#include "lomond/strategy.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// config.build names an archived build in builds_directory, unless it is absolute. A process can load only one library
// or script. Throws InfrastructureError if an archived build is damaged or cannot be unpacked, and std::bad_alloc or
// Error if its constructor throws. Throws InputError for any other failure, such as an unknown parameter. If
// `rejection` is not empty, it loads nothing and throws that. The import of a changed installed package ends the
// process as an infrastructure error.
std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory,
                                        std::string_view rejection = {});

// For the replay of a stored session, which can still match after an installed package has changed. Instead of
// ending the process, an import then stores the message in package_change, which must outlive the strategy. It also
// receives that of an edited database. `is_legacy`
// selects the behaviour of the releases that looked up Python callbacks once and let a callback load any code.
std::unique_ptr<Strategy> load_stored_strategy(const StrategyConfig& config, const Path& builds_directory,
                                               bool is_legacy, std::string& package_change);

// Loads a strategy whose config.build is absolute, and writes the records of a LoadRecorder to trace_descriptor.
std::unique_ptr<Strategy> trace_strategy(const StrategyConfig& config, int trace_descriptor);

}  // namespace lomond
