// Records the paths that a thread and its descendants pass to the kernel.
#pragma once

#include <optional>
#include <vector>

#include "io/file.h"
#include "io/seccomp/path_listener.h"

namespace lomond {

struct FileAccess {
  FileUse use = FileUse::kExamine;
  bool is_relative = false;                       // To the working directory that the observation started with.
  std::optional<std::int64_t> modification_time;  // In nanoseconds, before the access. nullopt if the path was missing.
  Path path;                                      // Absolute, and not normalized.
};

// Returns nanoseconds, or nullopt if `path` cannot be examined. It follows a symbolic link.
std::optional<std::int64_t> read_modification_time(const char* path);

// From now on, a new thread writes a record to output_descriptor before each access of the calling thread, or of a
// thread or process that it starts. It skips the paths with one of ignored_prefixes. Throws if the kernel refuses.
void observe_file_accesses(int output_descriptor, std::vector<std::string> ignored_prefixes);

std::vector<FileAccess> decode_file_accesses(std::string_view records);

}  // namespace lomond
