// Keeps a process from using a path that has come to name another directory, as after `mv latest previous`.
#pragma once

#include "io/file.h"

namespace lomond {

// Returns false if `path` is missing or names another file. Throws Error if that is unknown.
bool is_same_file(const FileDescriptor& file, const Path& path);

// Identifies the directory of member_path by that file, for the rest of this process's life. At most one call.
void guard_directory(const Path& member_path);
// Exits with status 3 if the guarded directory has left its path. An exception would let handlers write to that path.
// open_file, ChildProcess and FileDisk call it. Thread-safe.
void check_guarded_directory();

}  // namespace lomond
