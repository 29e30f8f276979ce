// Observes and redirects the paths that this process passes to the C library, whichever code passes them.
#pragma once

#include <optional>

#include "runtime/loading/file_status.h"

namespace lomond {

enum class PathUse : std::uint8_t {
  kInspect,  // stat, access, readlink and chdir.
  kList,
  kRead,
  kWrite,   // Also renaming and deleting.
  kUpdate,  // Opening for writing and for reading the earlier content.
  kMakeDirectory,
  kLoad,             // dlopen.
  kLocate,           // The result of dladdr.
  kLocateDirectory,  // The result of getcwd.
};

constexpr bool is_modification(PathUse use) {
  return use == PathUse::kWrite || use == PathUse::kUpdate || use == PathUse::kMakeDirectory;
}

class PathHook {
 public:
  virtual ~PathHook() = default;

  // Returns the path to use instead, or nullopt. `path` is normal, except that kLoad can have a name that the dynamic
  // linker searches for. Calls do not overlap, and the hook's own file operations bypass it.
  virtual std::optional<Path> redirect_path(const Path& path, PathUse use) = 0;
  // Returns what stat and readlink report for `path`, or null for the status of the file that they reach.
  virtual const FileStatus* find_status(const Path& /*path*/) const { return nullptr; }
};

// A null `hook` removes the current one. In a build with sanitizers, which wrap the same functions, no hook is called.
void set_path_hook(PathHook* hook);

// Python accepts cached bytecode by its source's size and time in seconds, so it can differ from the archived source.
// Returns a path that does not exist for such a file, and otherwise nullopt.
std::optional<Path> hide_cached_bytecode(const Path& path);

}  // namespace lomond
