// Identifies the installed Python packages that a strategy imports, which its build does not include.
#pragma once

#include <mutex>
#include <set>

#include "io/file.h"
#include "python/python_script.h"
#include "runtime/stream/session_config.h"

namespace lomond {

bool is_package_data(const Path& path);
bool is_in_python_package(const Path& path);
// A file above 16 MiB counts by its size.
std::uint64_t hash_package_file(const Path& path);

// Returns the names of the packages that both have, with different hashes.
std::vector<std::string> list_changed_packages(const StrategyConfig& left, const StrategyConfig& right);

// Requires that the constructor of `script` has returned. One of expected_packages that has only generated code since
// keeps its hash.
std::vector<InstalledPackage> list_installed_packages(const PythonScript& script,
                                                      const std::vector<InstalledPackage>& expected_packages);

// A run's package that differs or is missing on this machine matters only once the strategy tries to import it. Both
// functions return a message that names such a package, or an empty string. They are thread-safe.
class PackageChanges {
 public:
  // Before find_changes, it only remembers the name.
  std::string use_package(const std::string& name);
  // Requires that the constructor of `script` has returned or thrown.
  std::string find_changes(const PythonScript& script, const std::vector<InstalledPackage>& expected_packages);

 private:
  std::mutex mutex_;
  std::set<std::string> used_names_;
  std::map<std::string, std::string> messages_;  // By package name.
};

}  // namespace lomond
