// Records or redirects the paths that a thread and its descendants pass to the kernel, by seccomp user notification. It
// needs no privilege. A process can do only one of the two.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/file.h"

namespace lomond {

enum class FileUse : char {
  kExamine = 'e',
  kList = 'l',
  kRead = 'r',
  kUpdate = 'u',   // It is opened for reading and writing.
  kAppend = 'a',   // It is opened only for writing, and keeps its content.
  kReplace = 'w',  // It is created, truncated, renamed or deleted.
};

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

using FileRedirections = std::map<std::string, std::string, std::less<>>;  // The keys are lexically normal.

// Sees a system call before the kernel executes it. To prevent the call, it ends the process.
class AccessGuard {
 public:
  virtual ~AccessGuard() = default;

  // The call can create, change or delete the absolute `path`.
  virtual void check_write(pid_t thread_id, const char* path) const = 0;
  // The call creates a socket that can reach another program, or binds or connects one.
  virtual void check_network_use(pid_t thread_id) const = 0;
};

// From now on, an open, stat, access, truncate or unlink of a key uses its value instead, until a process renames the
// key, or another file to it, or changes another entry of a directory that is a key. The hard links shared_paths are
// replaced by copies before they are opened for writing. It covers the same threads as observe_file_accesses. Throws if
// the kernel refuses. `guard` may be null, and must never be destroyed.
void redirect_files(FileRedirections redirections, const std::vector<Path>& shared_paths,
                    const AccessGuard* guard = nullptr);

}  // namespace lomond
