#include "strategy_package/build_change.h"

#include <algorithm>

#include "io/mapped_file.h"
#include "strategy_package/build_archive.h"
#include "strategy_package/elf_library.h"

namespace lomond {
namespace {

std::vector<Path> sort_data_files_by_time(const Path& build_path) {
  const MappedFile file(build_path);
  const BuildArchive archive = decode_build_archive(file.get_content(), build_path);
  std::vector<Path> paths;
  for (const auto& [path, content] : archive.files) {
    if (archive.statuses.contains(path) && path.extension() != ".py" && !is_elf_image(content)) paths.push_back(path);
  }
  std::ranges::stable_sort(paths, {}, [&](const Path& path) { return archive.statuses.at(path).modification_time; });
  return paths;
}

BuildArchive decode_any_build(std::string_view content, const Path& name, const Path& entry_path) {
  return is_build_archive(name) ? decode_build_archive(content, name)
                                : BuildArchive{entry_path, {{entry_path, content}}};
}

}  // namespace

std::optional<Path> find_edited_file(const Path& stored_path, const LoadTrace& stored_trace,
                                     const BuildSources& sources) try {
  check_run_build(stored_path);
  const MappedFile stored_file(stored_path);
  const CollectedBuild build = collect_build(sources);
  const Path entry_path = get_entry_path(sources.path, sources.is_python);
  const BuildArchive stored = decode_any_build(stored_file.get_content(), stored_path, entry_path);
  const BuildArchive current = decode_any_build(build.content, build.name, entry_path);
  if (stored.entry_path != entry_path || stored.files.at(entry_path) != current.files.at(entry_path)) return entry_path;
  std::set<Path> own_paths = list_fingerprinted_paths(stored_trace, true);
  for (const LoadTrace* trace : {&stored_trace, &sources.trace})
    own_paths.merge(list_trace_paths(*trace, TraceKind::kChanged));
  for (const auto& [path, content] : stored.files) {
    if (!own_paths.contains(path) && (!has_path(path) || read_file(path) != content)) return path;
  }
  for (const auto& [path, content] : current.files) {
    if (!own_paths.contains(path) && !stored.files.contains(path)) return path;
  }
  for (const auto& [path, target] : current.links) {
    if (stored.links.contains(path) && stored.links.at(path) != target) return path;
  }
  // A constructor that finds its cache may not read the cache's sources.
  for (const auto& [path, content] : stored.files) {
    if (own_paths.empty() && !current.files.contains(path)) return path;
  }
  return stored.import_roots == current.import_roots ? std::nullopt : std::optional(Path());
} catch (const std::exception&) {
  return Path();  // The stored build is missing or damaged, or an original file is unreadable.
}

bool have_different_file_metadata(const Path& left_path, const Path& right_path) {
  if (left_path == right_path || !is_build_archive(left_path)) return false;
  const MappedFile left_file(left_path);
  if (left_file.get_content() == MappedFile(right_path).get_content()) return false;
  const BuildArchive archive = decode_build_archive(left_file.get_content(), left_path);
  return archive.is_location_dependent || !archive.working_directory.empty();
}

bool has_reordered_data_files(const Path& left_path, const Path& right_path) try {
  if (!have_different_file_metadata(left_path, right_path)) return false;
  const std::vector<Path> left = sort_data_files_by_time(left_path);
  const std::vector<Path> right = sort_data_files_by_time(right_path);
  return !left.empty() && !right.empty() && left != right;
} catch (const std::exception&) {
  return false;  // A replay reports a missing or damaged build.
}

}  // namespace lomond
