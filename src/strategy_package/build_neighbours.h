// Gives a snapshot the names of the files that its callbacks can reach and its constructor has not read.
#pragma once

#include "strategy_package/build_archive.h"
#include "strategy_package/search_paths.h"

namespace lomond {

// Every process of the strategy creates these entries.
inline constexpr std::size_t kMaxNamedEntryCount = 1000;

void add_file_status(BuildArchive& archive, const Path& path);

class NeighbourCollector {
 public:
  // `names` has the components of the strategy's string constants. `outputs` are the constructor's.
  NeighbourCollector(BuildArchive& archive, InstalledFiles& installed_files, const std::set<Path>& names,
                     const std::set<Path>& outputs)
      : archive_(archive), installed_files_(installed_files), names_(names), outputs_(outputs) {}

  // Adds a placeholder or an empty directory, unless the snapshot has the path.
  void add_path(const Path& path);
  // Adds the entries of a directory, without code that no constant names.
  void add_entries(const Path& directory, bool needs_name = false);
  // Adds what lies below the directories, within limits. Returns the named ones that exceed them.
  std::vector<Path> add_trees(std::vector<Path> directories);

 private:
  BuildArchive& archive_;
  InstalledFiles& installed_files_;
  const std::set<Path>& names_;
  const std::set<Path>& outputs_;
};

}  // namespace lomond
