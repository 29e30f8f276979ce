#include "strategy_package/search_paths.h"

#include <glob.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace lomond {
namespace {

constexpr std::array kSystemDirectories{
    "/dev",     "/etc",       "/lib",           "/lib64",           "/proc",         "/run", "/sys",
    "/usr/lib", "/usr/lib64", "/usr/local/lib", "/usr/local/share", "/usr/share",    "/bin", "/sbin",
    "/usr/bin", "/usr/sbin",  "/usr/libexec",   "/usr/include",     "/usr/local/bin"};

// Whether ldconfig has registered the library. Its cache holds each path as a null-terminated string.
bool is_registered_library(const Path& path) {
  constexpr const char* kCachePath = "/etc/ld.so.cache";
  static const std::string cache = has_path(kCachePath) ? read_file(kCachePath) : "";
  return cache.find('\0' + path.string() + '\0') != std::string::npos;
}

}  // namespace

Path normalize_path(const Path& path) {
  std::error_code ignored;
  const Path result = std::filesystem::absolute(path.empty() ? "." : path, ignored).lexically_normal();
  return result.has_filename() ? result : result.parent_path();
}

bool is_within(const Path& path, const Path& directory) {
  return std::mismatch(directory.begin(), directory.end(), path.begin(), path.end()).first == directory.end();
}

bool has_path(const Path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

bool has_regular_file(const Path& path) {
  std::error_code ignored;
  return std::filesystem::is_regular_file(path, ignored);
}

bool is_code_path(const Path& path) {
  constexpr std::array kExtensions{".py", ".pyc", ".so", ".c", ".cc", ".cpp", ".h", ".hpp", ".o"};
  return std::ranges::count(kExtensions, path.extension().native()) > 0;
}

bool is_run_directory(const Path& path) { return has_path(path / "run.bin") && has_path(path / "spec.toml"); }

std::vector<Path> expand_file_glob(const Path& pattern) {
  std::vector<Path> paths{pattern};
  if (glob_t matches{}; !has_path(pattern) && glob(pattern.c_str(), 0, nullptr, &matches) == 0) {
    paths.assign(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
    globfree(&matches);
  }
  const std::size_t match_count = paths.size();
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (is_run_directory(paths[index]) || (index >= match_count && std::filesystem::is_symlink(paths[index]))) continue;
    for (const Path& path : list_paths(paths[index])) {
      if (!path.filename().native().starts_with('.') && path.filename() != "__pycache__") paths.push_back(path);
    }
  }
  std::erase_if(paths, [](const Path& path) { return !has_regular_file(path); });
  return paths;
}

std::vector<Path> list_paths(const Path& directory) {
  std::error_code ignored;
  std::vector<Path> paths(std::filesystem::directory_iterator(directory, ignored), {});
  std::ranges::sort(paths);
  return paths;
}

std::vector<Path> split_search_path(const std::string& text) {
  std::vector<Path> directories;
  std::istringstream entries(text);
  for (std::string entry; std::getline(entries, entry, ':');) directories.push_back(normalize_path(entry));
  return directories;
}

std::vector<Path> read_search_path(const char* variable_name) {
  const char* value = std::getenv(variable_name);
  return split_search_path(value != nullptr ? value : "");
}

bool InstalledFiles::contains(const Path& path) {
  const bool is_in_own_directory = is_within(path, own_directory_);
  for (const char* directory : kSystemDirectories) {
    if (is_within(path, directory) && !(is_in_own_directory && is_within(own_directory_, directory))) return true;
  }
  for (Path ancestor = path; ancestor.has_filename() && ancestor != own_directory_; ancestor = ancestor.parent_path()) {
    if (is_package_directory(ancestor)) return true;
  }
  return !is_in_own_directory && is_registered_library(path);
}

bool InstalledFiles::is_package_directory(const Path& directory) {
  if (directory.filename() == "site-packages" || directory.filename() == "dist-packages") return true;
  if (is_within(own_directory_, directory)) return false;
  const auto [entry, is_new] = package_directories_.try_emplace(directory);
  if (is_new) {
    entry->second = std::ranges::any_of(list_paths(directory), [](const Path& path) {
      return path.extension() == ".dist-info" || path.filename() == "conda-meta" || path.filename() == "pyvenv.cfg" ||
             path.filename() == "lib-dynload";
    });
  }
  return entry->second;
}

}  // namespace lomond
