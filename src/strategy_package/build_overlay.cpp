#include "strategy_package/build_overlay.h"

#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <utility>

#include "base/diagnostic.h"
#include "base/error.h"
#include "runtime/strategy/error_recording.h"
#include "strategy_package/build_change.h"
#include "strategy_package/descriptor_changes.h"

namespace lomond {
namespace {

[[noreturn]] void exit_for_missing_file(std::string_view message) {
  std::fflush(stdout);
  print_diagnostic("lomond: {}\n", message);
  record_missing_file();
  abandon_path_hook_call();
  std::_Exit(3);
}

void create_marker(const Path& path) {
  if (!has_path(path)) std::ofstream(path).close();
}

}  // namespace

BuildOverlay::BuildOverlay(const Path& entry_path, const UnpackedBuild* build, PackageDataRecorder* package_data)
    : build_(build),
      package_data_(package_data),
      installed_files_(entry_path.parent_path()),
      writes_(build != nullptr ? build->get_directory().parent_path() : Path()) {
  if (build != nullptr && build->get_archive().is_location_dependent) observe_descriptor_changes();
}

std::string BuildOverlay::find_edited_file() {
  if (build_ == nullptr || build_->get_archive().fingerprints.empty()) return "";
  edited_paths_ = list_edited_files(build_->get_archive(), read_written_files(build_->get_directory().parent_path()));
  return edited_paths_.empty() ? "" : describe_edited_file(*edited_paths_.begin());
}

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
  if (!is_constructed_ && !is_modification(use)) constructor_paths_.insert(original_path);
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
      if (!copy_path) copy_path = find_nested_placeholder(original_path, use);
      if (copy_path) {
        restore_copy(*copy_path);
        return copy_path;
      }
      check_omitted_path(original_path);
      if (is_in_unreachable_directory(original_path)) return Path();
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

// The same for a directory below an omitted one that this machine lacks. Only an empty one can be listed.
std::optional<Path> BuildOverlay::find_nested_placeholder(const Path& path, PathUse use) {
  const BuildArchive& archive = build_->get_archive();
  const DirectoryIndex& index = archive.omitted_trees;
  const bool is_known = use == PathUse::kList
                            ? index.is_empty_directory(path)
                            : use == PathUse::kInspect && index.has_directory(path) && index.has_entry(path);
  if (!is_known || has_path(path) || archive.has_output_within(path) || !find_absent_directory(path))
    return std::nullopt;
  placeholder_paths_.insert(path);
  std::error_code ignored;
  std::filesystem::create_directories(build_->get_copy_path(path), ignored);
  return build_->get_copy_path(path);
}

// A strategy does not create a directory that it sees, or that its own machine has. The write itself reports a failure.
void BuildOverlay::create_parent_directory(const Path& path) const {
  const Path parent = path.parent_path();
  if (written_paths_.contains(parent) || has_path(parent)) return;
  const bool is_indexed = build_->get_archive().omitted_trees.has_directory(parent) && find_absent_directory(parent);
  if (!is_indexed && !build_->has_directory(parent) && !placeholder_paths_.contains(parent)) return;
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
  written_paths_.insert(path);
  if (build_ == nullptr) return;
  const BuildArchive& archive = build_->get_archive();
  // An update does not explain a file's absence.
  if (use == PathUse::kWrite && (archive.omitted_paths.contains(path) || archive.omitted_trees.has_entry(path)))
    create_marker(build_->get_modification_marker(path));
  if (archive.is_location_dependent && !installed_files_.contains(path) && !edited_paths_.contains(path))
    writes_.add_path(path, archive.files.contains(path) || constructor_paths_.contains(path));
}

void BuildOverlay::record_implicit_write(const Path& path) {
  record_write(path, PathUse::kWrite);
  writes_.end_change(path, false);
}

// Every process finds the file in its listing, although an earlier one has deleted it.
bool BuildOverlay::record_deletion(const Path& path) {
  if (build_ == nullptr) return false;
  const BuildArchive& archive = build_->get_archive();
  return archive.omitted_paths.contains(path) && !archive.omitted_directories.contains(path) &&
         deleted_paths_.insert(path).second;
}

// A name that extends the name of a file which the strategy writes, such as quoter.log.1, is a rotated copy of it.
bool BuildOverlay::is_managed_by_strategy(const Path& omitted_path) const {
  for (Path path = omitted_path; !written_paths_.contains(path); path.replace_extension()) {
    if (!path.has_extension()) return has_path(build_->get_modification_marker(omitted_path));
  }
  return true;
}

// Returns the indexed directory at or above `path` that this machine lacks, or lacked until a write created it.
std::optional<Path> BuildOverlay::find_absent_directory(const Path& path) const {
  const BuildArchive& archive = build_->get_archive();
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    if (!archive.omitted_paths.contains(ancestor) || !archive.omitted_trees.has_directory(ancestor)) continue;
    if (has_path(ancestor) && !has_path(build_->get_absence_marker(ancestor))) break;
    if (is_managed_by_strategy(ancestor)) break;
    create_marker(build_->get_absence_marker(ancestor));
    return ancestor;
  }
  return std::nullopt;
}

// The strategy sees such a directory as the build has it, so another name there must give ENOENT instead of EACCES.
bool BuildOverlay::is_in_unreachable_directory(const Path& path) const {
  Path directory = path.parent_path();
  while (directory.has_filename() && !build_->has_directory(directory)) directory = directory.parent_path();
  struct stat status{};
  return build_->has_listing(directory) && stat((directory / ".").c_str(), &status) != 0 && errno == EACCES;
}

bool BuildOverlay::is_missing_here(const Path& omitted_path) const {
  return !has_path(omitted_path) && !is_managed_by_strategy(omitted_path);
}

void BuildOverlay::check_omitted_path(const Path& path) const {
  const BuildArchive& archive = build_->get_archive();
  if (std::ranges::count(path, "__pycache__") > 0 || archive.has_output_within(path)) return;
  const bool is_in_absent_directory = find_absent_directory(path).has_value();
  if (is_in_absent_directory && archive.omitted_trees.was_absent(path)) return;
  std::optional<Path> missing_path;
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    const bool is_omitted = archive.omitted_paths.contains(ancestor) ||
                            (is_in_absent_directory && archive.omitted_trees.has_entry(ancestor));
    if (is_omitted && is_missing_here(ancestor)) missing_path = ancestor;
  }
  if (!missing_path) return;
  exit_for_missing_file(
      fmt::format("{} existed when the run started, and is missing here; copy it to this machine, or read the "
                  "files in the constructor, which adds them to the build",
                  missing_path->string()));
}

void BuildOverlay::check_unarchived_code(const Path& path) {
  if (!is_constructed_) constructor_code_paths_.insert(path);
  if (constructor_code_paths_.contains(path) || !has_path(path)) return;
  exit_for_missing_file(
      fmt::format("{} is not in the strategy's build; load it in the constructor, which adds it", path.string()));
}

}  // namespace lomond
