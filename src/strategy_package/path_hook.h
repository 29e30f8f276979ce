// Observes and redirects the paths that this process passes to the C library, whichever code passes them.
#pragma once

#include <optional>

#include "strategy_package/file_status.h"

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

// How long a write through a descriptor counts as a change in progress.
enum class ChangeScope : std::uint8_t { kNone, kDescriptor, kCall };

class PathHook {
 public:
  virtual ~PathHook() = default;

  // Returns the path to use instead, or nullopt. `path` is normal, except that kLoad can have a name that the dynamic
  // linker searches for. Calls do not overlap, and the hook's own file operations bypass it.
  virtual std::optional<Path> redirect_path(const Path& path, PathUse use) = 0;
  // Returns what stat and readlink report for `path`, or null for the status of the file that they reach.
  virtual const FileStatus* find_status(const Path& /*path*/) const { return nullptr; }

  // These enclose each change of a file, which can nest. A descriptor's file has its canonical path.
  virtual ChangeScope begin_change(const Path& /*path*/) { return ChangeScope::kNone; }
  virtual void end_change(const Path& /*path*/, bool /*is_closing*/) {}
  virtual void end_all_changes() {}
  // The file has moved with its directory.
  virtual void record_implicit_write(const Path& /*path*/) {}
  // Follows an attempt to delete a file. Returns whether it succeeds even if the file was missing.
  virtual bool record_deletion(const Path& /*path*/) { return false; }
};

// A null `hook` removes the current one. In a build with sanitizers, which wrap the same functions, no hook is called.
void set_path_hook(PathHook* hook);

// Whether this thread is in a function of the hook.
bool is_inside_path_hook();
// Precedes an exit from a function of the hook, because a child of vfork would leave its parent's hook locked.
void abandon_path_hook_call();

// These call the hook, and keep errno. `path` is relative to the descriptor `directory`.
ChangeScope begin_file_change(const char* path, int directory);
void end_file_change(const char* path, int directory, bool is_closing);
// The process is about to end, and has flushed its streams.
void end_all_file_changes();

// Python accepts cached bytecode by its source's size and time in seconds, so it can differ from the archived source.
// Returns a path that does not exist for such a file, and otherwise nullopt.
std::optional<Path> hide_cached_bytecode(const Path& path);

}  // namespace lomond
