#include "runtime/loading/build_change.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "runtime/loading/build_archive.h"
#include "runtime/loading/elf_library.h"
#include "runtime/loading/mapped_file.h"
#include "runtime/loading/search_paths.h"

namespace lomond {
namespace {

// Each of its paths ends with a null byte.
constexpr std::string_view kWrittenPathsFile = "written-paths";

std::set<Path> read_written_paths(const Path& unpacked_directory) {
  std::set<Path> paths;
  std::ifstream file(unpacked_directory / kWrittenPathsFile);
  for (std::string path; std::getline(file, path, '\0').good();) paths.insert(path);
  return paths;
}

// Returns the data files in the order of one of their times, or none if the archive has no statuses.
std::vector<Path> sort_data_files(const BuildArchive& archive, timespec FileStatus::* member) {
  std::vector<Path> paths;
  for (const auto& [path, status] : archive.statuses) {
    if (archive.files.contains(path) && path.extension() != ".py" && !is_elf_image(archive.files.at(path)))
      paths.push_back(path);
  }
  std::ranges::stable_sort(paths, {}, [&](const Path& path) {
    const timespec& time = archive.statuses.at(path).*member;
    return std::pair(time.tv_sec, time.tv_nsec);
  });
  return paths;
}

BuildChange compare_archives(const BuildArchive& stored, const BuildArchive& current,
                             const std::set<Path>& written_paths) {
  if (stored.entry_path != current.entry_path) return {current.entry_path};
  std::vector<Path> changed_paths;
  Path unused_path;
  for (const auto& [path, content] : stored.files) {
    // A constructor that finds its cache may not read the cache's sources.
    if (!has_path(path) || MappedFile(path).get_content() != content) {
      changed_paths.push_back(path);
    } else if (!current.files.contains(path)) {
      unused_path = path;
    }
  }
  for (const auto& [path, content] : current.files) {
    if (!stored.files.contains(path)) changed_paths.push_back(path);
  }
  for (const Path& path : changed_paths) {
    if (path == stored.entry_path || (!written_paths.contains(path) && !stored.output_paths.contains(path)))
      return {path};
  }
  return changed_paths.empty() ? BuildChange{unused_path} : BuildChange{changed_paths.front(), true};
}

}  // namespace

void record_written_path(const Path& unpacked_directory, const Path& path) {
  try {
    const FileDescriptor file = open_file(unpacked_directory / kWrittenPathsFile, O_WRONLY | O_CREAT | O_APPEND);
    write_all(file.get(), to_bytes(path.native() + '\0'));
  } catch (const std::exception&) {
    // The disk is full, or the cache has been deleted.
  }
}

bool has_reordered_data_files(const Path& left_path, const Path& right_path) {
  if (left_path == right_path || !is_build_archive(left_path)) return false;
  try {
    const MappedFile left_file(left_path);
    const MappedFile right_file(right_path);
    const BuildArchive left = decode_build_archive(left_file.get_content(), left_path);
    const BuildArchive right = decode_build_archive(right_file.get_content(), right_path);
    const auto is_reordered = [&](timespec FileStatus::* member) {
      return sort_data_files(left, member) != sort_data_files(right, member);
    };
    return left.is_location_dependent && !left.statuses.empty() && !right.statuses.empty() &&
           (is_reordered(&FileStatus::modification_time) || is_reordered(&FileStatus::change_time));
  } catch (const std::exception&) {
    return false;  // A replay reports a missing or damaged build.
  }
}

BuildChange find_build_change(const Path& run_directory, const std::string& stored_name,
                              const CollectedBuild& current) {
  const Path stored_path = run_directory / "builds" / stored_name;
  if (!is_build_archive(stored_path) || !is_build_archive(current.name)) return {};
  try {
    const MappedFile stored_file(stored_path);
    if (!has_named_hash(stored_path, stored_file.get_content())) return {};
    return compare_archives(decode_build_archive(stored_file.get_content(), stored_path),
                            decode_build_archive(current.content, current.name),
                            read_written_paths(run_directory / "unpacked"));
  } catch (const std::exception&) {
    return {};  // The stored build is missing, or an original file is unreadable.
  }
}

}  // namespace lomond
