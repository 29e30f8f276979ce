#include "runtime/loading/build_overlay.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/error.h"
#include "runtime/loading/build_change.h"
#include "runtime/strategy/error_recording.h"

namespace lomond {
namespace {

[[noreturn]] void exit_for_missing_file(std::string_view message) {
  record_missing_file();
  exit_with_error(message);
}

}  // namespace

std::optional<Path> BuildOverlay::redirect_path(const Path& path, PathUse use) {
  if (use == PathUse::kLocateDirectory)
    return build_ != nullptr ? std::optional(build_->get_original_path(path)) : std::nullopt;
  if (auto replacement = !is_modification(use) ? hide_unpacked_build(path) : std::nullopt) return replacement;
  if (path.is_relative()) {
    const Path* library_path = build_ != nullptr ? build_->find_file_name(path.filename()) : nullptr;
    return library_path != nullptr ? find_copy(*library_path, use) : std::nullopt;
  }
  // A library knows only the path of its copy.
  const Path original_path = build_ != nullptr ? build_->get_original_path(path) : path;
  // Other programs can reach the files beside a library only through its original directory.
  if (use == PathUse::kLocate)
    return original_path != path && has_path(original_path) ? std::optional(original_path) : std::nullopt;
  if (is_modification(use) && build_ != nullptr) create_parent_directory(original_path);
  if (use == PathUse::kWrite || use == PathUse::kUpdate)
    record_write(original_path, std::exchange(use, PathUse::kWrite));
  if (package_data_ != nullptr && (use == PathUse::kRead || use == PathUse::kWrite) &&
      installed_files_.contains(original_path))
    package_data_->record_use(original_path, use);
  if (use != PathUse::kMakeDirectory && !written_paths_.contains(original_path)) {
    if (build_ != nullptr) {
      std::optional<Path> copy_path = find_copy(original_path, use);
      if (!copy_path && use == PathUse::kInspect) copy_path = find_placeholder(original_path);
      if (copy_path) {
        restore_copy(*copy_path);
        return copy_path;
      }
      check_omitted_path(original_path);
    }
    const bool is_python_code = use == PathUse::kRead && (path.extension() == ".py" || path.extension() == ".pyc");
    if ((is_python_code || use == PathUse::kLoad) && !installed_files_.contains(original_path)) {
      if (auto replacement = hide_cached_bytecode(original_path)) return replacement;
      check_unarchived_code(original_path);
    }
  }
  return original_path == path ? std::nullopt : std::optional(original_path);
}

// A callback gets the real status of an omitted path, which is external state, unless that is a missing directory.
const FileStatus* BuildOverlay::find_status(const Path& path) const {
  if (build_ == nullptr) return nullptr;
  const BuildArchive& archive = build_->get_archive();
  const Path original_path = build_->get_original_path(path);
  const auto status = archive.statuses.find(original_path);
  if (status == archive.statuses.end() || written_paths_.contains(original_path)) return nullptr;
  if (!archive.omitted_paths.contains(original_path) || archive.aliases.contains(original_path)) return &status->second;
  const bool is_preserved = !is_constructed_ || (S_ISDIR(status->second.mode) && !has_path(original_path));
  return is_preserved && !is_managed_by_strategy(original_path) ? &status->second : nullptr;
}

std::optional<Path> BuildOverlay::find_copy(const Path& path, PathUse use) const {
  if (build_->get_archive().files.contains(path)) {
    return use == PathUse::kLoad ? build_->get_loadable_path(path) : build_->get_copy_path(path);
  }
  const std::map<Path, Path>& aliases = build_->get_archive().aliases;
  if ((use == PathUse::kRead || use == PathUse::kInspect) && aliases.contains(path))
    return build_->get_copy_path(aliases.at(path));
  if (use == PathUse::kList && build_->has_listing(path)) return build_->get_listing_path(path);
  if (build_->has_directory(path) && !has_path(path)) return build_->get_copy_path(path);
  return std::nullopt;
}

// Returns a file or directory to inspect instead of one that this machine lacks.
std::optional<Path> BuildOverlay::find_placeholder(const Path& path) {
  const bool is_alias_directory = build_->has_alias_directory(path);
  if ((!is_alias_directory && find_status(path) == nullptr) || has_path(path)) return std::nullopt;
  placeholder_paths_.insert(path);
  return is_alias_directory ? build_->get_copy_path(path) : build_->get_listing_path(path);
}

// A strategy that sees a directory as existing does not create it. The write itself reports a failure.
void BuildOverlay::create_parent_directory(const Path& path) const {
  const Path parent = path.parent_path();
  if ((!build_->has_directory(parent) && !placeholder_paths_.contains(parent)) || written_paths_.contains(parent))
    return;
  std::error_code ignored;
  std::filesystem::create_directories(parent, ignored);
}

void BuildOverlay::restore_copy(const Path& copy_path) const {
  try {
    if (!has_path(copy_path)) build_->restore_files();
  } catch (const std::exception& error) {
    record_infrastructure_error(error);
    exit_with_error(fmt::format("cannot restore the deleted file {}: {}", copy_path.string(), error.what()));
  }
}

void BuildOverlay::record_write(const Path& path, PathUse use) {
  const bool is_first_write = written_paths_.insert(path).second;
  if (build_ == nullptr) return;
  // An update does not explain a file's absence.
  if (use == PathUse::kWrite && build_->get_archive().omitted_paths.contains(path) &&
      !has_path(build_->get_modification_marker(path)))
    std::ofstream(build_->get_modification_marker(path)).close();
  // An update may only read, and would then hide a later edit from a resume.
  if (is_first_write && use == PathUse::kWrite && build_->get_archive().is_location_dependent &&
      !installed_files_.contains(path))
    record_written_path(build_->get_directory().parent_path(), path);
}

// A name that extends the name of a file which the strategy writes, such as quoter.log.1, is a rotated copy of it.
bool BuildOverlay::is_managed_by_strategy(const Path& omitted_path) const {
  for (Path path = omitted_path; !written_paths_.contains(path); path.replace_extension()) {
    if (!path.has_extension()) return has_path(build_->get_modification_marker(omitted_path));
  }
  return true;
}

void BuildOverlay::check_omitted_path(const Path& path) const {
  if (std::ranges::count(path, "__pycache__") > 0 || build_->get_archive().has_output_within(path)) return;
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    if (!build_->get_archive().omitted_paths.contains(ancestor) || has_path(ancestor) ||
        is_managed_by_strategy(ancestor))
      continue;
    exit_for_missing_file(
        fmt::format("{} existed when the run started, and is missing here; copy it to this machine, or read the "
                    "files in the constructor, which adds them to the build",
                    ancestor.string()));
  }
}

void BuildOverlay::check_unarchived_code(const Path& path) {
  if (!is_constructed_) constructor_code_paths_.insert(path);
  if (constructor_code_paths_.contains(path) || !has_path(path)) return;
  exit_for_missing_file(
      fmt::format("{} is not in the strategy's build; load it in the constructor, which adds it", path.string()));
}

}  // namespace lomond
