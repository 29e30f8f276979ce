// Selects the files of a strategy's build. journal/decisions/snapshots.md gives the reasons for the rules.
#pragma once

#include "strategy_package/load_trace.h"

namespace lomond {

inline constexpr std::size_t kMaxBuildSize = 512 << 20;

struct BuildSources {
  Path path;  // Of the script, library or build archive that the spec names.
  bool is_python = false;
  LoadTrace trace;
};

struct CollectedBuild {
  std::string name;  // The file name in the run's builds/ directory, which includes the build's hash.
  std::string content;
  std::vector<Path> incomplete_directories;  // Its code names them, and it lacks some of their names.
};

// Returns the path under which the script or library at `path` runs. As in Python, that of a script has no symbolic
// link.
Path get_entry_path(const Path& path, bool is_python);

// Returns the name of a build that is only the file `path`.
std::string format_build_name(const Path& path, std::string_view content);

// The build has the files that the constructor has loaded, and the code that those name for later use. It is a
// BuildArchive, or the script or library itself if that needs no other file. Throws InputError above kMaxBuildSize.
CollectedBuild collect_build(const BuildSources& sources);

}  // namespace lomond
