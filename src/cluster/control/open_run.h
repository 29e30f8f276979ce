#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Opens a run for reading. If its journal is on other machines, they serve it while the result lives.
RunArchive open_run(const Path& directory);

// Deletes the run's files on every machine of its cluster that answers. Throws Error if one does not.
void delete_remote_data(const RunRecord& record);

// Deletes a run's directory, and its data on the machines of its cluster. Returns false if it is running.
bool delete_run(const Path& directory);

}  // namespace lomond
