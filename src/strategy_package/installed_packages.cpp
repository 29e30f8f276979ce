#include "strategy_package/installed_packages.h"

#include <fstream>
#include <sstream>
#include <unordered_set>

#include "base/error.h"
#include "base/hash.h"
#include "io/mapped_file.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

// Every worker hashes its packages, some of which have gigabytes of native code.
constexpr std::uintmax_t kMaxHashedFileSize = 16 << 20;

// Returns the files that the RECORD of any distribution lists in package_directory, relative to that directory, with
// the digests that it states.
std::map<std::string, std::string> list_distributed_files(const Path& package_directory) {
  const std::string prefix = package_directory.filename().string() + '/';
  std::map<std::string, std::string> files;
  for (const Path& path : list_paths(package_directory.parent_path())) {
    if (path.extension() != ".dist-info") continue;
    std::ifstream record(path / "RECORD");
    for (std::string line; std::getline(record, line);) {
      if (!line.starts_with(prefix)) continue;
      std::istringstream fields(line.substr(prefix.size()));
      std::string name;
      std::getline(fields, name, ',');
      std::getline(fields, files[name], ',');
    }
  }
  return files;
}

// An upgrade changes a stated digest, and a package that updates its own cache does not.
std::uint64_t hash_data_digests(const std::map<std::string, std::string>& distributed_files) {
  std::uint64_t hash = 0;
  for (const auto& [name, digest] : distributed_files) {
    if (is_package_data(name) && !digest.empty()) hash += hash_bytes(to_bytes(name), hash_bytes(to_bytes(digest)));
  }
  return hash;
}

// prefix_hashes[n] is the hash of the files with the n oldest write times. Generated files are newer than the original
// ones, but older than those that have been restored since. So this omits the newest files and one range of the others.
bool has_original_files(const std::vector<std::uint64_t>& prefix_hashes, std::uint64_t expected_hash) {
  constexpr std::size_t kMaxLaterTimeCount = 64;  // Of the files that are generated after a restoration.
  const std::unordered_set<std::uint64_t> hashes(prefix_hashes.begin(), prefix_hashes.end());
  if (hashes.contains(expected_hash)) return true;
  const std::size_t count = prefix_hashes.size();
  for (std::size_t end = count - std::min(count, kMaxLaterTimeCount); end < count; ++end) {
    for (std::size_t start = 0; start < end; ++start) {
      if (hashes.contains(expected_hash - (prefix_hashes[end] - prefix_hashes[start]))) return true;
    }
  }
  return false;
}

// The result depends neither on the package's location nor on which of its modules have been imported. A package can
// generate code in its directory, such as a parser's tables. A RECORD excludes those files. Without one, the
// result is expected_hash if that is the hash of the other files. expected_hash is 0 if it is unknown.
std::uint64_t compute_package_hash(const Path& path, std::uint64_t expected_hash) {
  if (!std::filesystem::is_directory(path)) return has_path(path) ? hash_package_file(path) : 0;
  const auto distributed_files = list_distributed_files(normalize_path(path));
  std::map<std::filesystem::file_time_type, std::uint64_t> hashes_by_write_time;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(
           path, std::filesystem::directory_options::skip_permission_denied)) {
    const Path& file_path = entry.path();
    if ((file_path.extension() != ".py" && file_path.extension() != ".so") || !entry.is_regular_file()) continue;
    const std::string name = file_path.lexically_relative(path).string();
    if (distributed_files.empty() || distributed_files.contains(name))
      hashes_by_write_time[entry.last_write_time()] += hash_bytes(to_bytes(name), hash_package_file(file_path));
  }
  std::vector<std::uint64_t> prefix_hashes{0};
  for (const auto& [write_time, files_hash] : hashes_by_write_time)
    prefix_hashes.push_back(prefix_hashes.back() + files_hash);
  if (distributed_files.empty() && expected_hash != 0 && has_original_files(prefix_hashes, expected_hash))
    return expected_hash;
  const std::uint64_t hash = prefix_hashes.back();
  // Earlier builds stored the hash of the code alone.
  return hash == expected_hash ? hash : hash + hash_data_digests(distributed_files);
}

// The children of a template inherit its results, as they do the code that it has imported.
std::uint64_t hash_package(const Path& path, std::uint64_t expected_hash) {
  static auto& hashes = *new std::map<std::pair<Path, std::uint64_t>, std::uint64_t>;
  const std::pair key(path, expected_hash);
  if (!hashes.contains(key)) hashes.emplace(key, compute_package_hash(path, expected_hash));
  return hashes.at(key);
}

// Returns an empty string if the package is unchanged.
std::string describe_package_change(const PythonScript& script, const InstalledPackage& expected) {
  const auto package = script.package_paths.find(expected.name);
  if (package == script.package_paths.end())
    return fmt::format("the package '{}', with which the run started, is not installed on this machine", expected.name);
  if (hash_package(package->second, expected.hash) == expected.hash) return "";
  return fmt::format("the installed package '{}' at {} differs from the one with which the run started", expected.name,
                     package->second);
}

}  // namespace

bool is_package_data(const Path& path) {
  return path.extension() != ".py" && path.extension() != ".pyc" && path.extension() != ".so";
}

bool is_in_python_package(const Path& path) {
  for (Path directory = path.parent_path(); directory.has_filename(); directory = directory.parent_path()) {
    if (has_path(directory / "__init__.py")) return true;
  }
  return false;
}

std::uint64_t hash_package_file(const Path& path) {
  const std::uintmax_t size = std::filesystem::file_size(path);
  return size > kMaxHashedFileSize ? size : hash_bytes(to_bytes(MappedFile(path).get_content()));
}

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
    packages.push_back({name, hash_package(path, expected != expected_packages.end() ? expected->hash : 0)});
  }
  return packages;
}

std::string PackageChanges::use_package(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  used_names_.insert(name);
  return messages_.contains(name) ? messages_.at(name) : "";
}

std::string PackageChanges::find_changes(const PythonScript& script,
                                         const std::vector<InstalledPackage>& expected_packages) {
  const std::scoped_lock lock(mutex_);
  for (const InstalledPackage& package : expected_packages) {
    const std::string& message = messages_[package.name] = describe_package_change(script, package);
    if (!message.empty() && used_names_.contains(package.name)) return message;
  }
  return "";
}

}  // namespace lomond
