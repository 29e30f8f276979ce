#include "runtime/loading/build_overlay.h"

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "runtime/strategy/error_recording.h"

namespace lomond {

std::optional<Path> BuildOverlay::redirect_path(const Path& path, PathUse use) {
  if (auto replacement = use != PathUse::kWrite ? hide_unpacked_build(path) : std::nullopt) return replacement;
  if (path.is_relative()) {
    const Path* library_path = build_ != nullptr ? build_->find_file_name(path.filename()) : nullptr;
    return library_path != nullptr ? find_copy(*library_path, use) : std::nullopt;
  }
  // A library knows only the path of its copy.
  const Path original_path = build_ != nullptr ? build_->get_original_path(path) : path;
  // Other programs can reach the files beside a library only through its original directory.
  if (use == PathUse::kLocate)
    return original_path != path && has_path(original_path) ? std::optional(original_path) : std::nullopt;
  if (use == PathUse::kWrite) record_write(original_path);
  if (package_data_ != nullptr && (use == PathUse::kRead || use == PathUse::kWrite) &&
      installed_files_.contains(original_path))
    package_data_->record_use(original_path, use);
  if (!written_paths_.contains(original_path)) {
    if (build_ != nullptr) {
      if (auto copy_path = find_copy(original_path, use)) {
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

std::optional<Path> BuildOverlay::find_copy(const Path& path, PathUse use) const {
  if (build_->get_archive().files.contains(path)) {
    return use == PathUse::kLoad ? build_->get_loadable_path(path) : build_->get_copy_path(path);
  }
  if (use == PathUse::kList && build_->has_listing(path)) return build_->get_listing_path(path);
  if (build_->has_directory(path) && !has_path(path)) return build_->get_copy_path(path);
  return std::nullopt;
}

void BuildOverlay::restore_copy(const Path& copy_path) const {
  try {
    if (!has_path(copy_path)) build_->restore_files();
  } catch (const std::exception& error) {
    record_infrastructure_error(error);
    exit_with_error(fmt::format("cannot restore the deleted file {}: {}", copy_path.string(), error.what()));
  }
}

void BuildOverlay::record_write(const Path& path) {
  if (written_paths_.insert(path).second && build_ != nullptr && build_->get_archive().omitted_paths.contains(path))
    std::ofstream(build_->get_modification_marker(path)).close();
}

// A name that extends the name of a file which the strategy writes, such as quoter.log.1, is a rotated copy of it.
bool BuildOverlay::is_managed_by_strategy(const Path& omitted_path) const {
  for (Path path = omitted_path; !written_paths_.contains(path); path.replace_extension()) {
    if (!path.has_extension()) return has_path(build_->get_modification_marker(omitted_path));
  }
  return true;
}

void BuildOverlay::check_omitted_path(const Path& path) const {
  if (std::ranges::count(path, "__pycache__") > 0) return;
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    if (!build_->get_archive().omitted_paths.contains(ancestor) || has_path(ancestor) ||
        is_managed_by_strategy(ancestor))
      continue;
    exit_with_error(
        fmt::format("{} existed when the run started, and is missing here; read it in the constructor, "
                    "which adds it to the build",
                    ancestor.string()));
  }
}

void BuildOverlay::check_unarchived_code(const Path& path) {
  if (!is_constructed_) constructor_code_paths_.insert(path);
  if (constructor_code_paths_.contains(path) || !has_path(path)) return;
  exit_with_error(
      fmt::format("{} is not in the strategy's build; load it in the constructor, which adds it", path.string()));
}

}  // namespace lomond
