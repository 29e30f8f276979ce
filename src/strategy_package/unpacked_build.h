// A build archive as files, which the dynamic linker and the strategy can open.
#pragma once

#include <optional>

#include "strategy_package/build_archive.h"

namespace lomond {

class UnpackedBuild {
 public:
  // Calls restore_files.
  UnpackedBuild(BuildArchive archive, Path directory);

  // Writes each file of the directory that is missing or differs from the archive. Several processes may do so at once.
  void restore_files() const;

  const BuildArchive& get_archive() const { return archive_; }
  const Path& get_directory() const { return directory_; }
  // Whether the archive has a file or an omitted path below `directory`.
  bool has_directory(const Path& directory) const { return directories_.contains(directory); }
  // Whether one of the archive's aliases is below `directory`.
  bool has_alias_directory(const Path& directory) const { return alias_directories_.contains(directory); }
  // Whether the archive has all the names that `directory` had.
  bool has_listing(const Path& directory) const { return listed_directories_.contains(directory); }

  // Returns the copy of a file or directory of the archive.
  Path get_copy_path(const Path& original_path) const;
  // Returns a directory with those names. Its files are empty, so it exposes nothing that the build omits.
  Path get_listing_path(const Path& directory) const;
  // Returns the path of a file by which this machine's processes note that one of them writes or deletes omitted_path.
  Path get_modification_marker(const Path& omitted_path) const;
  // The same for a file by which they note that this machine lacked an omitted directory, before a write created it.
  Path get_absence_marker(const Path& omitted_directory) const;
  // The inverse of get_copy_path and get_listing_path. Returns any other path unchanged.
  Path get_original_path(const Path& path) const;
  // Returns the argument with which dlopen loads the copies of a library and of the libraries that it needs.
  Path get_loadable_path(const Path& library_path) const;
  // Returns the path in the archive of a file with this name, or null.
  const Path* find_file_name(const Path& name) const;

 private:
  std::vector<Path> list_dependencies(const Path& library_path) const;
  std::vector<Path> list_installed_dependencies(const Path& library_path) const;
  bool needs_stub(const Path& library_path) const;
  std::string make_stub(const Path& library_path) const;
  void restore_file(const Path& path, std::string_view content) const;
  void restore_listings() const;

  BuildArchive archive_;
  Path directory_;
  std::set<Path> directories_;
  std::set<Path> listed_directories_;
  std::set<Path> alias_directories_;
};

// A recursive listing can reach the output directory of a run, where it must not find the strategy's files again.
// Returns an empty directory if `directory` is an unpacked build, and otherwise nullopt.
std::optional<Path> hide_unpacked_build(const Path& directory);

}  // namespace lomond
