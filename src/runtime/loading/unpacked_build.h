// A build archive as files, which the dynamic linker and the strategy can open.
#pragma once

#include "runtime/loading/build_archive.h"

namespace lomond {

class UnpackedBuild {
 public:
  // Writes `directory` atomically and durably, unless it exists. Several processes may do so at once.
  UnpackedBuild(BuildArchive archive, Path directory);

  const BuildArchive& get_archive() const { return archive_; }
  // Whether the archive has a file or an omitted path below `directory`.
  bool has_directory(const Path& directory) const { return directories_.contains(directory); }
  // Whether the copy of `directory` has all the names that the original had. An omitted one is a symbolic link.
  bool has_listing(const Path& directory) const { return listed_directories_.contains(directory); }

  // Returns the copy of a file or directory of the archive.
  Path get_copy_path(const Path& original_path) const;
  // The inverse of get_copy_path. Returns any other path unchanged.
  Path get_original_path(const Path& path) const;
  // Returns the argument with which dlopen loads the copies of a library and of the libraries that it needs.
  Path get_loadable_path(const Path& library_path) const;
  // Returns the path in the archive of a file with this name, or null.
  const Path* find_file_name(const Path& name) const;

 private:
  std::vector<Path> list_dependencies(const Path& library_path) const;
  std::string make_stub(const Path& library_path) const;
  void write_files(const Path& target) const;

  BuildArchive archive_;
  Path directory_;
  std::set<Path> directories_;
  std::set<Path> listed_directories_;
};

}  // namespace lomond
