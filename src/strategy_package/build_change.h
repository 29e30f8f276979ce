// Compares two builds of a strategy.
#pragma once

#include <optional>

#include "strategy_package/build_collector.h"

namespace lomond {

// Compares a run's build with the one that its original files give now. Returns a file that differs or that only one
// has, or an empty path if none is known. Returns nullopt if only the constructor's own writes have changed the build.
std::optional<Path> find_edited_file(const Path& stored_path, const LoadTrace& stored_trace,
                                     const BuildSources& sources);

// These take two runs' copies of a build with the same hash, which covers neither neighbouring names nor file times.
// Whether they may give a deterministic strategy different outputs. Throws if a copy is missing or damaged.
bool have_different_file_metadata(const Path& left_path, const Path& right_path);
// Whether they give their data files another order by time.
bool has_reordered_data_files(const Path& left_path, const Path& right_path);

}  // namespace lomond
