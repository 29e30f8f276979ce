// A strategy's snapshot as one file: its script or library, and the files that this uses. docs/reference/formats.md has
// the format.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "io/file.h"

namespace lomond {

inline constexpr std::string_view kPythonArchiveExtension = ".pybuild";
inline constexpr std::string_view kLibraryArchiveExtension = ".sobuild";

struct FileStatus {
  std::uint32_t mode = 0644;
  std::int64_t size = 0;
  std::int64_t modification_time = 0;  // Nanoseconds.
};

// Paths are absolute and lexically normal, and refer to the machine on which the build was collected.
struct BuildArchive {
  // The hash covers these, except the links that lead to no file.
  Path entry_path;                         // The script or library that the spec names.
  std::map<Path, std::string_view> files;  // It does not own the contents.
  std::map<Path, Path> links;              // Symbolic links, with their canonical targets.
  std::vector<Path> import_roots;          // The directories of PYTHONPATH that have some of the files.
  bool is_location_dependent = false;      // The code asks for its own path, and can thus reach the files beside it.

  std::set<Path> placeholders;        // Files of which it has only the status.
  std::set<Path> directories;         // Besides those that have other entries.
  std::set<Path> external_paths;      // A process gets a symbolic link to the original.
  std::set<Path> writable_paths;      // The files that the constructor opens for writing.
  std::set<Path> library_paths;       // The libraries that other code finds by their name or original path.
  std::set<Path> listed_directories;  // Data directories that the constructor lists, of which it has every name.
  std::map<Path, FileStatus> statuses;
  Path working_directory;            // If it is empty, that of entry_path.
  bool uses_original_paths = false;  // Also when it runs in a private directory.
  int version = 8;

  bool has_file_within(const Path& directory) const;
};

bool is_build_archive(const Path& path);
// True for a script or its archive.
bool is_python_build(const Path& path);

std::string encode_build_archive(const BuildArchive& archive);
// `content` is that of the file `path`, and the result points into it. Throws InputError if it is invalid.
BuildArchive decode_build_archive(std::string_view content, const Path& path);
// Returns consecutive parts of the file `path`. If it is a valid archive, each of its large files is one of them.
std::vector<std::string_view> split_build(std::string_view content, const Path& path);
// Before version 6, a strategy saw the original of each path that its build omitted. This gives it a link to those.
void convert_earlier_archive(BuildArchive& archive);

// It covers the build's location only if the build depends on that.
std::uint64_t hash_build_archive(const BuildArchive& archive);
// Returns whether the build `path` with this content has the hash in its name.
bool has_named_hash(const Path& path, std::string_view content);
// Throws Error unless the file `path` in a run's builds/ directory has the hash in its name.
void check_run_build(const Path& path);

}  // namespace lomond
