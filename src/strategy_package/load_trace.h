// Records what a strategy loads while it is constructed from its original files.
#pragma once

#include <set>

#include "runtime/stream/session_config.h"
#include "strategy_package/path_hook.h"
#include "strategy_package/search_paths.h"

namespace lomond {

// Paths of the libraries and other files that were read, sorted. Then the directories of sys.path in their order, each
// with a trailing separator. Then the paths that the strategy wrote, each after one of the prefixes below. Installed
// files are left out.
using LoadTrace = std::vector<std::string>;

inline constexpr char kOutputPrefix = '>';     // It has created the path, or has not read it.
inline constexpr char kUpdatePrefix = '+';     // It can depend on the earlier content.
inline constexpr char kUnchangedPrefix = '=';  // It has opened the file for an update, and has only read it.

inline bool is_change_entry(std::string_view entry) {
  return entry.starts_with(kOutputPrefix) || entry.starts_with(kUpdatePrefix);
}

// These entries of a LoadTrace have no effect on a build's hash.
inline bool is_write_entry(std::string_view entry) {
  return is_change_entry(entry) || entry.starts_with(kUnchangedPrefix);
}

struct ConstructorTrace {
  LoadTrace loaded_paths;
  std::vector<std::string>
      created_paths;  // The files that were missing when the constructor first used them, and exist now.
  std::vector<InstalledPackage> installed_packages;
};

// Records from its construction to its destruction. It writes each path at once, so that a crash loses none.
class LoadRecorder final : private PathHook {
 public:
  LoadRecorder(const Path& entry_path, int output_descriptor);
  LoadRecorder(const LoadRecorder&) = delete;
  LoadRecorder& operator=(const LoadRecorder&) = delete;
  ~LoadRecorder() override;

  // The dynamic linker bypasses the hook, so this reads its list of libraries.
  void record_libraries();
  void record_import_roots(const std::vector<std::string>& directories) const;
  void record_packages(const std::vector<InstalledPackage>& packages) const;

 private:
  std::optional<Path> redirect_path(const Path& path, PathUse use) override;
  void write_record(char kind, const Path& path) const;

  int output_descriptor_;
  InstalledFiles installed_files_;  // Only for redirect_path.
  std::set<Path> earlier_libraries_;
};

// `records` is the output of a LoadRecorder.
ConstructorTrace decode_constructor_trace(std::string_view records, const Path& entry_path);

}  // namespace lomond
