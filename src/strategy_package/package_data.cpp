#include "strategy_package/package_data.h"

#include <fcntl.h>

#include <fstream>

#include "base/error.h"
#include "base/hash.h"
#include "strategy_package/installed_packages.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

// An entry is named after the hash of a file's path. It has the file's hash, a space, the path and a null byte.
constexpr std::string_view kPackageDataDirectory = "unpacked/package-data";

Path get_exemption_path(Path entry_path) { return entry_path += ".written"; }

bool is_in_python_package(const Path& path) {
  for (Path directory = path.parent_path(); directory.has_filename(); directory = directory.parent_path()) {
    if (has_path(directory / "__init__.py")) return true;
  }
  return false;
}

// A file that is missing or unreadable proves nothing, because its package may have moved.
bool has_other_hash(const Path& path, std::uint64_t hash) {
  try {
    return hash_package_file(path) != hash;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace

PackageDataRecorder::PackageDataRecorder(const Path& run_directory)
    : directory_(run_directory / kPackageDataDirectory) {}

void PackageDataRecorder::record_use(const Path& path, PathUse use) {
  if (!is_package_data(path) || !recorded_uses_.emplace(path, use).second || !is_in_python_package(path)) return;
  const Path entry_path = directory_ / fmt::format("{:016x}", hash_bytes(to_bytes(path.native())));
  try {
    std::filesystem::create_directory(directory_.parent_path());
    std::filesystem::create_directory(directory_);
    if (use == PathUse::kWrite) {
      open_file(get_exemption_path(entry_path), O_RDONLY | O_CREAT);
    } else if (!has_path(entry_path)) {
      const std::string entry = fmt::format("{} {}", hash_package_file(path), path.native()) + '\0';
      write_all(open_file(entry_path, O_WRONLY | O_CREAT | O_EXCL).get(), to_bytes(entry));
    }
  } catch (const std::exception&) {
    // The file is missing, another process was first, or the disk is full.
  }
}

std::string describe_changed_package_data(const Path& run_directory) {
  for (const Path& entry_path : list_paths(run_directory / kPackageDataDirectory)) {
    std::ifstream entry(entry_path);
    std::uint64_t hash = 0;
    std::string path;
    const bool is_complete = entry >> hash >> std::ws && std::getline(entry, path, '\0').good();
    if (is_complete && has_other_hash(path, hash) && !has_path(get_exemption_path(entry_path))) {
      return fmt::format(
          "the installed package's file {} has changed since the run read it; restore it, or delete {} if no result "
          "depends on the change",
          path, entry_path.string());
    }
  }
  return "";
}

}  // namespace lomond
