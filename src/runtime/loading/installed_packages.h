// Identifies the installed Python packages that a strategy imports, which its build does not include.
#pragma once

#include "python/python_script.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// Returns the names of the packages that both have, with different code.
std::vector<std::string> list_changed_packages(const StrategyConfig& left, const StrategyConfig& right);

// The remaining functions require that the constructor of `script` has returned or thrown.

// One of expected_packages that has only generated code since keeps its hash.
std::vector<InstalledPackage> list_installed_packages(const PythonScript& script,
                                                      const std::vector<InstalledPackage>& expected_packages);
// Returns a message that names the first of expected_packages whose code differs here, or that is missing.
// Returns an empty string if there is none.
std::string describe_changed_package(const PythonScript& script, const std::vector<InstalledPackage>& expected_packages,
                                     std::string_view constructor_error);

}  // namespace lomond
