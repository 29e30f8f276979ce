#include "strategy_package/unpacked_build.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "io/temporary_directory.h"
#include "strategy_package/elf_library.h"
#include "strategy_package/mapped_file.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::string_view kEmptyDirectoryName = "empty";

Path locate_copy(const Path& directory, const Path& original_path) { return directory / "files" += original_path; }

Path locate_stub(const Path& directory, const Path& library_path) {
  return directory / fmt::format("stub-{:016x}.so", hash_bytes(to_bytes(library_path.native())));
}

// For fstat and for other programs, which bypass the overlay. A failure affects only those.
void restore_modification_time(const Path& path, const timespec& time) {
  const std::optional<FileStatus> status = read_file_status(path);
  if (status && status->modification_time.tv_sec == time.tv_sec && status->modification_time.tv_nsec == time.tv_nsec)
    return;
  const std::array times{time, time};
  utimensat(AT_FDCWD, path.c_str(), times.data(), 0);
}

}  // namespace

UnpackedBuild::UnpackedBuild(BuildArchive archive, Path directory)
    : archive_(std::move(archive)), directory_(std::move(directory)) {
  const auto add_ancestors = [&](const Path& path) {
    if (archive_.is_location_dependent) listed_directories_.insert(path.parent_path());
    for (Path parent = path.parent_path(); directories_.insert(parent).second;) parent = parent.parent_path();
  };
  for (const auto& [path, content] : archive_.files) add_ancestors(path);
  std::ranges::for_each(archive_.omitted_paths, add_ancestors);
  for (const auto& [alias, path] : archive_.aliases) {
    for (Path parent = alias.parent_path(); alias_directories_.insert(parent).second;) parent = parent.parent_path();
  }
  restore_files();
}

// Nothing is flushed, because the next process repairs what a power loss has damaged.
void UnpackedBuild::restore_files() const {
  std::filesystem::create_directories(directory_ / kEmptyDirectoryName);
  for (const Path& directory : directories_) std::filesystem::create_directories(get_copy_path(directory));
  for (const Path& directory : alias_directories_) std::filesystem::create_directories(get_copy_path(directory));
  for (const auto& [path, content] : archive_.files) {
    if (is_elf_image(content)) {
      restore_file(get_copy_path(path), remove_needed_directories(content));
    } else {
      restore_file(get_copy_path(path), content);
    }
    if (const auto status = archive_.statuses.find(path); status != archive_.statuses.end())
      restore_modification_time(get_copy_path(path), status->second.modification_time);
    if (needs_stub(path)) restore_file(locate_stub(directory_, path), make_stub(path));
  }
  if (archive_.is_location_dependent) restore_listings();
}

Path UnpackedBuild::get_copy_path(const Path& original_path) const { return locate_copy(directory_, original_path); }

Path UnpackedBuild::get_listing_path(const Path& directory) const { return directory_ / "listings" += directory; }

Path UnpackedBuild::get_modification_marker(const Path& omitted_path) const {
  return directory_ / fmt::format("modified-{:016x}", hash_bytes(to_bytes(omitted_path.native())));
}

Path UnpackedBuild::get_absence_marker(const Path& omitted_directory) const {
  return directory_ / fmt::format("absent-{:016x}", hash_bytes(to_bytes(omitted_directory.native())));
}

Path UnpackedBuild::get_original_path(const Path& path) const {
  for (const Path& root : {get_copy_path({}), get_listing_path({})}) {
    if (is_within(path, root)) return normalize_path("/" / path.lexically_relative(root));
  }
  return path;
}

Path UnpackedBuild::get_loadable_path(const Path& library_path) const {
  return needs_stub(library_path) ? locate_stub(directory_, library_path) : get_copy_path(library_path);
}

const Path* UnpackedBuild::find_file_name(const Path& name) const {
  const auto file = std::ranges::find(archive_.files, name, [](const auto& entry) { return entry.first.filename(); });
  return file == archive_.files.end() ? nullptr : &file->first;
}

// Returns the libraries of the archive that it needs, directly or not.
std::vector<Path> UnpackedBuild::list_dependencies(const Path& library_path) const {
  std::vector<Path> libraries{library_path};
  for (std::size_t index = 0; index < libraries.size(); ++index) {
    for (const std::string& name : list_needed_libraries(archive_.files.at(libraries[index]))) {
      const Path* path = find_file_name(name);
      if (path != nullptr && std::ranges::count(libraries, *path) == 0) libraries.push_back(*path);
    }
  }
  libraries.erase(libraries.begin());
  return libraries;
}

// Returns the libraries outside the archive that it or its dependencies find through a run path, which may be relative
// to their original directory.
std::vector<Path> UnpackedBuild::list_installed_dependencies(const Path& library_path) const {
  std::vector<Path> archived_paths = list_dependencies(library_path);
  archived_paths.push_back(library_path);
  std::vector<Path> installed_paths;
  for (const Path& path : archived_paths) {
    const std::string_view image = archive_.files.at(path);
    for (const Path& directory : list_run_path(image, path.parent_path())) {
      for (const std::string& name : list_needed_libraries(image)) {
        if (find_file_name(name) == nullptr && has_path(directory / name)) installed_paths.push_back(directory / name);
      }
    }
  }
  return installed_paths;
}

bool UnpackedBuild::needs_stub(const Path& library_path) const {
  return !list_dependencies(library_path).empty() || !list_installed_dependencies(library_path).empty();
}

std::string UnpackedBuild::make_stub(const Path& library_path) const {
  const std::string_view image = archive_.files.at(library_path);
  std::vector<std::string> needed_names{locate_copy("$ORIGIN", library_path)};
  std::string run_path = "$ORIGIN";
  for (const Path& path : list_dependencies(library_path)) {
    needed_names.push_back(path.filename());
    run_path += ':' + locate_copy("$ORIGIN", path.parent_path()).string();
  }
  for (const Path& path : list_installed_dependencies(library_path)) {
    needed_names.push_back(path.filename());
    run_path += ':' + path.parent_path().string();
  }
  return make_stub_library(image, needed_names, run_path);
}

void UnpackedBuild::restore_file(const Path& path, std::string_view content) const {
  if (has_path(path) && MappedFile(path).get_content() == content) return;
  const TemporaryDirectory staging(directory_);
  const Path staged_path = staging.get_path() / "file";
  write_all(open_file(staged_path, O_WRONLY | O_CREAT, 0555).get(), to_bytes(content));
  std::filesystem::rename(staged_path, path);
}

void UnpackedBuild::restore_listings() const {
  for (const Path& directory : directories_) std::filesystem::create_directories(get_listing_path(directory));
  for (const auto& [path, content] : archive_.files) open_file(get_listing_path(path), O_RDONLY | O_CREAT);
  for (const Path& path : archive_.omitted_paths) {
    const Path entry_path = get_listing_path(path);
    if (has_path(entry_path)) continue;
    if (archive_.omitted_directories.contains(path)) {
      std::filesystem::create_directory(entry_path);
    } else if (has_path(path / "")) {
      // A recursive listing does not follow a symbolic link.
      std::error_code error;
      std::filesystem::create_symlink((directory_ / kEmptyDirectoryName).lexically_relative(entry_path.parent_path()),
                                      entry_path, error);
      if (!has_path(entry_path)) throw Error("cannot create {}: {}", entry_path.string(), error.message());
    } else {
      open_file(entry_path, O_RDONLY | O_CREAT);
    }
  }
}

std::optional<Path> hide_unpacked_build(const Path& directory) {
  if (!is_build_archive(directory) || directory.parent_path().filename() != "unpacked") return std::nullopt;
  return has_path(directory / kEmptyDirectoryName) ? std::optional(directory / kEmptyDirectoryName) : std::nullopt;
}

}  // namespace lomond
