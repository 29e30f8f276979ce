// Executes the system calls that name certain paths on the copies of those paths below another root.
// journal/decisions/session-interception.md has the alternatives.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "io/file.h"
#include "io/seccomp/path_listener.h"

namespace lomond {

// The paths are absolute and lexically normal.
struct FileRedirections {
  std::string root;  // The copy of a path is the concatenation of the two.
  std::set<std::string, std::less<>> files;
  std::set<std::string, std::less<>> listed_directories;
  std::map<std::string, std::string, std::less<>> links;          // With their canonical targets.
  std::vector<Path> shared_copies;                                // Hard links, which are replaced before a write.
  std::map<std::string, std::string_view, std::less<>> programs;  // The executable files, with their expected contents.
  void (*on_changed_program)(std::string_view path) = nullptr;    // It must end the process.
};

// From now on, each call of this thread, or of a thread or process that it starts, uses the copy of:
// - a member of `redirections`;
// - a missing path that is in a listed directory, or extends the name of a file as lots.csv.tmp does;
// - a directory above a member that is missing now, and everything below it.
// The kernel cannot redirect execve, chdir and O_PATH, so on_changed_program precedes the execution of a program that
// is missing or has another content. Throws if the kernel refuses the listener. `guard` may be null, and must never be
// destroyed.
void redirect_files(FileRedirections redirections, const AccessGuard* guard);

}  // namespace lomond
