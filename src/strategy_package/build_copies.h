// Compares two runs' copies of one build.
#pragma once

#include "strategy_package/build_archive.h"

namespace lomond {

// Returns whether two copies with the same hash may give a deterministic strategy different outputs: the hash omits the
// names of the nearby files and the status of each file. Throws if a copy is missing or damaged.
bool have_different_surroundings(const Path& left_path, const Path& right_path);

}  // namespace lomond
