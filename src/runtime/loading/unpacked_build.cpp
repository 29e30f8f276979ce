#include "runtime/loading/unpacked_build.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/hash.h"
#include "io/temporary_directory.h"
#include "runtime/loading/elf_library.h"
#include "runtime/loading/search_paths.h"

namespace lomond {
namespace {

Path locate_copy(const Path& directory, const Path& original_path) { return directory / "files" += original_path; }

Path locate_stub(const Path& directory, const Path& library_path) {
  return directory / fmt::format("stub-{:016x}.so", hash_bytes(to_bytes(library_path.native())));
}

void write_file_durably(const Path& path, std::string_view content) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0555);
  write_all(file.get(), to_bytes(content));
  check_system_call(fdatasync(file.get()), "cannot flush " + path.string());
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
  if (has_path(directory_)) return;

  std::filesystem::create_directories(directory_.parent_path());
  const TemporaryDirectory staging(directory_.parent_path());
  write_files(staging.get_path() / "build");
  std::error_code error;
  std::filesystem::rename(staging.get_path() / "build", directory_, error);
  if (!has_path(directory_)) throw Error("cannot create {}: {}", directory_.string(), error.message());
}

Path UnpackedBuild::get_copy_path(const Path& original_path) const { return locate_copy(directory_, original_path); }

Path UnpackedBuild::get_original_path(const Path& path) const {
  const Path root = get_copy_path({});
  return is_within(path, root) ? normalize_path("/" / path.lexically_relative(root)) : path;
}

Path UnpackedBuild::get_loadable_path(const Path& library_path) const {
  return list_dependencies(library_path).empty() ? get_copy_path(library_path) : locate_stub(directory_, library_path);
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

std::string UnpackedBuild::make_stub(const Path& library_path) const {
  const std::string_view image = archive_.files.at(library_path);
  std::vector<std::string> needed_names{locate_copy("$ORIGIN", library_path)};
  std::string run_path = "$ORIGIN";
  for (const Path& path : list_dependencies(library_path)) {
    needed_names.push_back(path.filename());
    run_path += ':' + locate_copy("$ORIGIN", path.parent_path()).string();
  }
  return make_stub_library(image, needed_names, run_path);
}

void UnpackedBuild::write_files(const Path& target) const {
  for (const Path& directory : directories_) std::filesystem::create_directories(locate_copy(target, directory));
  for (const auto& [path, content] : archive_.files) {
    write_file_durably(locate_copy(target, path), remove_needed_directories(content));
    if (!list_dependencies(path).empty()) write_file_durably(locate_stub(target, path), make_stub(path));
  }
  for (const Path& path : archive_.omitted_paths) std::filesystem::create_symlink(path, locate_copy(target, path));
  for (const Path& directory : directories_) flush_directory(locate_copy(target, directory));
  flush_directory(target);
}

}  // namespace lomond
