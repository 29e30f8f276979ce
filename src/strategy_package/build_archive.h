// A strategy's build as one file: its script or library, and the files that this loads. docs/reference/formats.md has
// the format.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "strategy_package/directory_index.h"
#include "strategy_package/file_fingerprint.h"
#include "strategy_package/file_status.h"

namespace lomond {

inline constexpr std::string_view kPythonArchiveExtension = ".pybuild";
inline constexpr std::string_view kLibraryArchiveExtension = ".sobuild";

// Paths are absolute and lexically normal, and refer to the machine on which the build was collected.
struct BuildArchive {
  Path entry_path;                         // The script or library that the spec names.
  std::map<Path, std::string_view> files;  // It does not own the contents.
  std::vector<Path> import_roots;          // The directories of PYTHONPATH that have some of the files.
  // Whether the code asks for its own path, and can thus reach the files beside it.
  bool is_location_dependent = false;
  std::set<Path> omitted_paths;        // If so, the other files and directories beside it.
  std::set<Path> omitted_directories;  // Those of omitted_paths that are directories and not symbolic links.
  std::set<Path> output_paths;         // The nearby paths that the constructor creates, or writes without reading them.
  // Of the files, the directories that have them, and those omitted paths that the constructor neither reads nor
  // writes.
  std::map<Path, FileStatus> statuses;
  std::map<Path, Path> aliases;  // The files that were opened through a symbolic link, by their canonical paths.
  // The nearby files that the constructor opens for reading and writing, and leaves unchanged.
  std::map<Path, FileFingerprint> fingerprints;
  DirectoryIndex omitted_trees;  // Of omitted_paths.

  // Whether `path` is an output, or a directory above one.
  bool has_output_within(const Path& path) const;
};

bool is_build_archive(const Path& path);
// True for a script or its archive.
bool is_python_build(const Path& path);

std::string encode_build_archive(const BuildArchive& archive);
// `content` is that of the file `path`, and the result points into it. Throws InputError if it is invalid.
BuildArchive decode_build_archive(std::string_view content, const Path& path);
// In version 1, the standard library precedes the build's modules.
bool is_build_archive_version_1(std::string_view content);

// Covers the entry path, the import roots and the files, and the build's location only if the build depends on it.
std::uint64_t hash_build_archive(const BuildArchive& archive);
// Returns whether the build `path` with this content has the hash in its name.
bool has_named_hash(const Path& path, std::string_view content);

}  // namespace lomond
