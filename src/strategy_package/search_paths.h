// Where a strategy's code comes from: its own directories, or software that is installed on every machine.
#pragma once

#include <map>
#include <vector>

#include "io/file.h"

namespace lomond {

// Returns an absolute path without ".", ".." or a trailing separator. It resolves no symbolic link.
Path normalize_path(const Path& path);
// Both paths must be normal. A directory is within itself.
bool is_within(const Path& path, const Path& directory);
// False also if `path` cannot be examined.
bool has_path(const Path& path);
bool has_regular_file(const Path& path);
// By its name: a module, a library or a source file.
bool is_code_path(const Path& path);
bool is_run_directory(const Path& path);
// Returns the regular files that a glob matches or that are below a directory which it matches, except hidden ones.
std::vector<Path> expand_file_glob(const Path& pattern);
// Returns the sorted paths in `directory`, or none if it cannot be listed.
std::vector<Path> list_paths(const Path& directory);

// Splits a list of directories at colons.
std::vector<Path> split_search_path(const std::string& text);
// Returns the directories of an environment variable.
std::vector<Path> read_search_path(const char* variable_name);

// Recognizes the system's files and installed packages, which no build includes.
class InstalledFiles {
 public:
  // own_directory has the strategy's script or library, and never counts as installed itself.
  explicit InstalledFiles(Path own_directory) : own_directory_(std::move(own_directory)) {}

  bool contains(const Path& path);

 private:
  bool is_package_directory(const Path& directory);

  Path own_directory_;
  std::map<Path, bool> package_directories_;
};

}  // namespace lomond
