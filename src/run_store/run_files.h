// Tells the files that a run has written in its output directory from those of its user.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Deletes them, apart from run.bin, remote.bin and the lock, and each of the run's subdirectories that is then empty.
// Throws Error, and deletes nothing, if a subdirectory contains another run.
void delete_run_content(const RunArchive& archive);

}  // namespace lomond
