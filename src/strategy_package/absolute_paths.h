// Gives a strategy the snapshot's content of the files that it opens by their original absolute paths.
#pragma once

#include "io/seccomp/path_listener.h"
#include "strategy_package/load_trace.h"
#include "strategy_package/private_directory.h"

namespace lomond {

// Whether the archive's text or a string parameter has the start of a data file's absolute path, or a way to get one
// from the environment. No construction shows the paths that callbacks use.
bool can_spell_original_path(const BuildArchive& archive, const std::set<Path>& parameters);
// Whether the archive has data files, and nothing shows yet that the strategy needs their redirection.
bool needs_private_construction(const BuildArchive& archive);
// `trace` is that of a construction in a private directory without redirection.
bool has_used_original(const BuildArchive& archive, const LoadTrace& trace);

// Calls redirect_files if the strategy can use the original path of one of the archive's files, or shares a data file
// with other processes, or if `guard` is not null. The execution of a changed original ends the process as an
// infrastructure error. `archive` must never be destroyed.
void redirect_original_paths(const BuildArchive& archive, const PrivateDirectory& directory, const AccessGuard* guard);

}  // namespace lomond
