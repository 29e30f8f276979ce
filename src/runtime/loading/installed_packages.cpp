#include "runtime/loading/installed_packages.h"

#include <fstream>
#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "runtime/loading/mapped_file.h"
#include "runtime/loading/search_paths.h"

namespace lomond {
namespace {

// Every worker hashes its packages, some of which have gigabytes of native code. A larger file counts by its size.
constexpr std::uintmax_t kMaxHashedCodeSize = 16 << 20;

std::uint64_t hash_code_file(const Path& path) {
  const std::uintmax_t size = std::filesystem::file_size(path);
  return size > kMaxHashedCodeSize ? size : hash_bytes(to_bytes(MappedFile(path).get_content()));
}

// Returns the files that the RECORD of any distribution lists in package_directory, relative to that directory.
std::set<std::string> list_distributed_files(const Path& package_directory) {
  const std::string prefix = package_directory.filename().string() + '/';
  std::set<std::string> files;
  for (const Path& path : list_paths(package_directory.parent_path())) {
    if (path.extension() != ".dist-info") continue;
    std::ifstream record(path / "RECORD");
    for (std::string line; std::getline(record, line);) {
      if (line.starts_with(prefix)) files.insert(line.substr(prefix.size(), line.find(',') - prefix.size()));
    }
  }
  return files;
}

// The result depends neither on the package's location nor on which of its modules have been imported. A package can
// generate code in its directory, such as a parser's tables. A RECORD excludes those files. Without one they are the
// newest, so the result is expected_hash if that is the hash of the older files.
std::uint64_t hash_package(const Path& path, std::optional<std::uint64_t> expected_hash) {
  if (!std::filesystem::is_directory(path)) return has_path(path) ? hash_code_file(path) : 0;
  const std::set<std::string> distributed_files = list_distributed_files(normalize_path(path));
  std::map<std::filesystem::file_time_type, std::uint64_t> hashes_by_write_time;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           path, std::filesystem::directory_options::skip_permission_denied)) {
    const Path& file_path = entry.path();
    if ((file_path.extension() != ".py" && file_path.extension() != ".so") || !entry.is_regular_file()) continue;
    const std::string relative_path = file_path.lexically_relative(path).string();
    if (distributed_files.empty() || distributed_files.contains(relative_path))
      hashes_by_write_time[entry.last_write_time()] += hash_bytes(to_bytes(relative_path), hash_code_file(file_path));
  }
  std::uint64_t hash = 0;
  for (const auto& [write_time, files_hash] : hashes_by_write_time) {
    hash += files_hash;
    if (distributed_files.empty() && hash == expected_hash) break;
  }
  return hash;
}

}  // namespace

std::vector<std::string> list_changed_packages(const StrategyConfig& left, const StrategyConfig& right) {
  std::vector<std::string> names;
  for (const auto& [name, hash] : left.installed_packages) {
    const auto other = std::ranges::find(right.installed_packages, name, &InstalledPackage::name);
    if (other != right.installed_packages.end() && other->hash != hash) names.push_back(name);
  }
  return names;
}

std::vector<InstalledPackage> list_installed_packages(const PythonScript& script,
                                                      const std::vector<InstalledPackage>& expected_packages) {
  InstalledFiles installed_files(Path(script.path).parent_path());
  std::vector<InstalledPackage> packages;
  for (const auto& [name, path] : script.package_paths) {
    if (!installed_files.contains(normalize_path(path))) continue;
    const auto expected = std::ranges::find(expected_packages, name, &InstalledPackage::name);
    const auto expected_hash = expected != expected_packages.end() ? std::optional(expected->hash) : std::nullopt;
    packages.push_back({name, hash_package(path, expected_hash)});
  }
  return packages;
}

std::string describe_changed_package(const PythonScript& script, const std::vector<InstalledPackage>& expected_packages,
                                     std::string_view constructor_error) {
  for (const auto& [name, hash] : expected_packages) {
    if (const auto package = script.package_paths.find(name); package != script.package_paths.end()) {
      if (hash_package(package->second, hash) == hash) continue;
      return fmt::format("the installed package '{}' at {} differs from the one with which the run started", name,
                         package->second);
    }
    // A constructor that has thrown may not have completed sys.path.
    if (constructor_error.empty() ||
        constructor_error.find(fmt::format("No module named '{}'", name)) != constructor_error.npos)
      return fmt::format("the package '{}', with which the run started, is not installed on this machine", name);
  }
  return "";
}

}  // namespace lomond
