#include "strategy_package/build_change.h"

#include <fmt/core.h>

#include <algorithm>

#include "strategy_package/elf_library.h"
#include "strategy_package/mapped_file.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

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

// `current` was collected before written_files was read.
bool is_own_write(const Path& path, const BuildArchive& stored, const BuildArchive& current,
                  const WrittenFiles& written_files) {
  if (path == stored.entry_path) return false;
  // Earlier releases did not record the constructor's outputs.
  if (!written_files.contains(path)) return stored.output_paths.contains(path);
  if (has_written_content(written_files, path)) return true;
  // The run continues on a cluster, and has rewritten the file meanwhile.
  return current.files.contains(path) && (!has_path(path) || read_file(path) != current.files.at(path));
}

BuildChange compare_archives(const BuildArchive& stored, const BuildArchive& current,
                             const WrittenFiles& written_files) {
  if (stored.entry_path != current.entry_path) return {current.entry_path};
  std::vector<Path> changed_paths;
  Path unused_path;
  for (const auto& [path, content] : stored.files) {
    // A constructor that finds its cache may not read the cache's sources.
    if (!has_path(path) || read_file(path) != content) {
      changed_paths.push_back(path);
    } else if (!current.files.contains(path)) {
      unused_path = path;
    }
  }
  for (const auto& [path, content] : current.files) {
    if (!stored.files.contains(path)) changed_paths.push_back(path);
  }
  for (const Path& path : changed_paths) {
    if (!is_own_write(path, stored, current, written_files)) return {path};
  }
  return changed_paths.empty() ? BuildChange{unused_path} : BuildChange{changed_paths.front(), true};
}

}  // namespace

std::set<Path> list_edited_files(const BuildArchive& archive, const WrittenFiles& written_files) {
  std::set<Path> paths;
  for (const auto& [path, fingerprint] : archive.fingerprints) {
    if (has_foreign_change(written_files, path, fingerprint)) paths.insert(path);
  }
  return paths;
}

std::set<Path> list_edited_files(const Path& run_directory, const std::string& stored_name,
                                 const WrittenFiles& written_files) {
  const Path stored_path = run_directory / "builds" / stored_name;
  try {
    return list_edited_files(decode_build_archive(MappedFile(stored_path).get_content(), stored_path), written_files);
  } catch (const std::exception&) {
    return {};
  }
}

std::string describe_edited_file(const Path& path) {
  return fmt::format("{}, which the constructor reads, has changed since the run started", path.string());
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

BuildChange find_build_change(const Path& run_directory, const std::string& stored_name, const CollectedBuild& current,
                              const WrittenFiles& written_files) {
  const Path stored_path = run_directory / "builds" / stored_name;
  if (!is_build_archive(stored_path) || !is_build_archive(current.name)) return {};
  try {
    const MappedFile stored_file(stored_path);
    if (!has_named_hash(stored_path, stored_file.get_content())) return {};
    return compare_archives(decode_build_archive(stored_file.get_content(), stored_path),
                            decode_build_archive(current.content, current.name), written_files);
  } catch (const std::exception&) {
    return {};  // The stored build is missing, or an original file is unreadable.
  }
}

}  // namespace lomond
