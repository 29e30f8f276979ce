// Creates a strategy from its configuration: a bundled type, a shared library or a Python file.
#pragma once

#include <memory>

#include "format/rule_versions.h"
#include "io/file.h"
#include "io/seccomp/path_listener.h"
#include "lomond/strategy.h"
#include "runtime/stream/session_config.h"
#include "strategy_package/load_trace.h"

namespace lomond {

// config.build names an archived build in builds_directory, unless it is absolute. A process can load only one library
// or script, and then runs in its private directory, work/PROCESS_NAME/STRATEGY beside builds_directory.
//
// Throws InfrastructureError if an archived build is damaged or this machine cannot load it, and std::bad_alloc or
// Error if its constructor throws. Throws InputError for any other failure, such as an unknown parameter. If
// `rejection` is not empty, it loads nothing and throws that. The import of a changed installed package ends the
// process as an infrastructure error.
std::unique_ptr<Strategy> load_strategy(const StrategyConfig& config, const Path& builds_directory,
                                        std::string_view process_name = {}, std::string_view rejection = {});

// As load_strategy, but `directory` has the private directory and is TMPDIR. `guard` must never be destroyed.
std::unique_ptr<Strategy> load_confined_strategy(const StrategyConfig& config, const Path& builds_directory,
                                                 const Path& directory, const AccessGuard& guard);

// For the replay of a stored session, whose private directory is temporary. It can still match after an installed
// package has changed, so an import only stores the message in package_change, which must outlive the strategy.
std::unique_ptr<Strategy> load_stored_strategy(const StrategyConfig& config, const Path& builds_directory,
                                               const RuleVersions& rules, std::string& package_change);

// What only the interpreter knows of a constructor.
struct ConstructorReport {
  LoadTrace trace;  // Its kImportRoot and kModule entries.
  std::vector<InstalledPackage> installed_packages;
  std::vector<std::string> library_imports;  // See PythonScript.
};

// Loads a strategy whose config.build is absolute, under observe_constructor. declared_paths are the matches of
// `files`.
std::unique_ptr<Strategy> trace_strategy(const StrategyConfig& config, const std::vector<Path>& declared_paths,
                                         int trace_descriptor, ConstructorReport& report);

// Runs the strategy's exit handlers and static destructors, flushes its files, deletes all but its outputs from the
// private directory, and exits with status 0. It waits for no thread.
[[noreturn]] void exit_after_strategy();

// If `path` is a build archive, unpacks it, so that the processes which are about to load it do not all try to. It
// leaves any error for them to report.
void unpack_run_build(const Path& path);

}  // namespace lomond
