// `lomond import`: turns a capture of real order entry into a run; see docs/production.md.
#pragma once

#include "io/file.h"

namespace lomond {

// Returns the table of results. output_directory holds a run only after a success. Throws InputError unless it is
// absent or empty, and for an unusable capture or tape.
std::string import_production(const Path& capture_path, const Path& tape_path, const Path& output_directory);

}  // namespace lomond
