// The lock that a run's writer holds. It is a record lock on a regular file, which NFS shares among its clients.
#pragma once

#include <optional>

#include "io/file.h"

namespace lomond {

inline constexpr std::string_view kRunLockFile = "lock";

// Returns a descriptor that holds the lock, or a closed one if another process holds it.
FileDescriptor lock_run_directory(const Path& directory);
// Returns the process ID of the holder, which may be on another machine. It never takes the lock.
std::optional<int> find_run_lock_holder(const Path& directory);

}  // namespace lomond
