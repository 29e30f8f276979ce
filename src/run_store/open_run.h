#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Opens a run for reading. If its journal is on other machines, they serve it while the result lives.
RunArchive open_run(const Path& directory);

}  // namespace lomond
