#include "strategy_package/build_neighbours.h"

#include <sys/stat.h>

#include <algorithm>

#include "io/seccomp/file_observer.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxOtherEntryCount = 200;

}  // namespace

void add_file_status(BuildArchive& archive, const Path& path) {
  if (struct stat status{}; stat(path.c_str(), &status) == 0)
    archive.statuses[path] = {status.st_mode, status.st_size, read_modification_time(path.c_str()).value_or(0)};
}

void NeighbourCollector::add_path(const Path& path) {
  if (archive_.files.contains(path) || archive_.links.contains(path) || !has_path(path)) return;
  if (std::filesystem::is_symlink(path)) {
    const Path& target = archive_.links[path] = std::filesystem::canonical(path);
    return installed_files_.contains(target) ? void(archive_.external_paths.insert(target)) : add_path(target);
  }
  if (has_path(path / "")) {
    archive_.directories.insert(path);
  } else if (has_regular_file(path)) {
    archive_.placeholders.insert(path);
  }
  add_file_status(archive_, path);
  if (outputs_.contains(path)) archive_.statuses[path].size = 0;
}

void NeighbourCollector::add_entries(const Path& directory, bool needs_name) {
  for (const Path& path : list_paths(directory)) {
    // An output such as quoter.log has rotated copies such as quoter.log.1.
    if (outputs_.contains(path) || outputs_.contains(path.parent_path() / path.stem())) continue;
    const bool is_hidden = path.filename().native().starts_with('.') || path.filename() == "__pycache__";
    if ((needs_name || is_hidden || is_code_path(path)) && !names_.contains(path.filename())) continue;
    if (!installed_files_.contains(path) && !is_run_directory(path)) add_path(path);
  }
}

std::vector<Path> NeighbourCollector::add_trees(std::vector<Path> directories) {
  std::set<Path> named_directories(directories.begin(), directories.end());
  std::set<Path> visited_directories;
  std::vector<Path> incomplete_directories;
  std::size_t named_budget = kMaxNamedEntryCount;
  std::size_t other_budget = kMaxOtherEntryCount;
  for (std::size_t index = 0; index < directories.size(); ++index) {
    const Path directory = directories[index];
    if (!visited_directories.insert(directory).second) continue;
    const bool is_named = named_directories.contains(directory) || names_.contains(directory.filename());
    std::size_t& budget = is_named ? named_budget : other_budget;
    const std::vector<Path> paths = list_paths(directory);
    const std::size_t count = paths.size() - std::ranges::count_if(paths, is_code_path);
    add_entries(directory, count > budget);
    if (count > budget && is_named) incomplete_directories.push_back(directory);
    if (count <= budget) budget -= count;
    for (const Path& path : paths) {
      const Path& target = archive_.links.contains(path) ? archive_.links.at(path) : path;
      if (!archive_.directories.contains(target) || is_run_directory(target)) continue;
      directories.push_back(target);
      if (names_.contains(path.filename())) named_directories.insert(target);
    }
  }
  return incomplete_directories;
}

}  // namespace lomond
