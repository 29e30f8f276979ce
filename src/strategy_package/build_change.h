// Compares two builds of a strategy, and tells the files that a run's strategies have written from edits.
#pragma once

#include "strategy_package/build_archive.h"
#include "strategy_package/build_collector.h"
#include "strategy_package/written_files.h"

namespace lomond {

// Returns those of archive.fingerprints that something other than the run has changed.
std::set<Path> list_edited_files(const BuildArchive& archive, const WrittenFiles& written_files);
// The same for the build stored_name of the run in run_directory, or none if that is unreadable.
std::set<Path> list_edited_files(const Path& run_directory, const std::string& stored_name,
                                 const WrittenFiles& written_files);
std::string describe_edited_file(const Path& path);

// Returns whether two builds with the same hash give their data files another order by time, which no hash covers.
bool has_reordered_data_files(const Path& left_path, const Path& right_path);

struct BuildChange {
  Path path;  // A file that differs, or that only one build has. Empty if none is known.
  bool is_own_write =
      false;  // The run's strategies have written its content, and that of every other file that is new or differs.
};

// Compares the build stored_name of the run in run_directory with the one that its original files give now.
BuildChange find_build_change(const Path& run_directory, const std::string& stored_name, const CollectedBuild& current,
                              const WrittenFiles& written_files);

}  // namespace lomond
