// A process's own copy of its strategy's snapshot, in which it runs and writes.
#pragma once

#include <array>
#include <optional>

#include "strategy_package/build_archive.h"

namespace lomond {

// Writes each of the archive's files to cache_directory that is missing or differs there. Several processes may do so
// at once.
void unpack_build(const BuildArchive& archive, const Path& cache_directory);

// Whether the archive's file `path` is no ELF image, and too large for a copy in each private directory.
bool is_shared_data_file(const BuildArchive& archive, const Path& path);

class PrivateDirectory {
 public:
  // Creates `path`, or PATH+2 and so on if earlier processes have left files there. Below it, each entry of `archive`
  // has its original absolute path. Libraries and large files are read-only hard links into cache_directory.
  PrivateDirectory(const BuildArchive& archive, const Path& path, const Path& cache_directory);

  const Path& get_root() const { return root_; }
  Path get_copy_path(const Path& original_path) const { return root_ / original_path.relative_path(); }
  // Returns the argument with which dlopen loads the copies of a library and of the libraries that it needs, whatever
  // their run paths are. With is_by_name, a later dlopen of its file name or its original path finds the copy too.
  Path make_loadable_path(const Path& library_path, bool is_by_name) const;

  bool is_needed_by(const Path& library_path, const Path& dependency_path) const;

  // Returns the paths of the hard links.
  std::vector<Path> list_shared_files() const;

  // Returns a message if the process has read a placeholder, has changed a shared file, or has loaded the edited
  // original of a library.
  std::optional<std::string> find_invalid_file_use() const;
  // Deletes all but the files that the process has created or changed.
  void keep_only_outputs() const;

 private:
  struct CreatedFile {
    Path original_path;
    Path copy_path;
    std::array<std::int64_t, 3> inode;
    std::optional<std::int64_t> modification_time;
  };

  bool claim_root();
  void create_entries(const Path& cache_directory);
  void delete_unchanged_files(const Path& root) const;

  const BuildArchive& archive_;
  Path root_;
  FileDescriptor lock_;
  std::vector<CreatedFile> placeholders_;  // Those that are not empty.
  std::vector<CreatedFile> shared_files_;
};

}  // namespace lomond
