// The manifest of a collected journal. Without it, a copy that is cut between two streams looks complete.
#pragma once

#include "io/file.h"

namespace lomond {

// Stores the size of the single local copy and the states of its streams, durably.
void write_collected_manifest(const Path& journal_directory);
bool has_collected_manifest(const Path& journal_directory);
// False for a copy from a release that wrote none.
bool needs_collected_manifest(const Path& journal_directory);

}  // namespace lomond
