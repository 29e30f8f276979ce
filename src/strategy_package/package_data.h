// Detects edits to the data files of installed Python packages that a run's strategies have read on this machine.
#pragma once

#include <set>

#include "strategy_package/path_hook.h"

namespace lomond {

// The first reader of a file stores its hash in the run's directory. A file that a strategy opens for writing is a
// package's cache, and is exempt.
class PackageDataRecorder {
 public:
  explicit PackageDataRecorder(const Path& run_directory);

  // `path` is an installed file that is about to be read or written. A failure only leaves it unrecorded.
  void record_use(const Path& path, PathUse use);

 private:
  Path directory_;
  std::set<std::pair<Path, PathUse>> recorded_uses_;
};

// Returns a message that names a recorded file whose content has changed, or an empty string.
std::string describe_changed_package_data(const Path& run_directory);

}  // namespace lomond
