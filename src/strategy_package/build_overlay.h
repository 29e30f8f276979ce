// Shows a strategy the files of its build at their original paths, whatever has happened to those since.
#pragma once

#include <atomic>

#include "strategy_package/package_data.h"
#include "strategy_package/path_hook.h"
#include "strategy_package/search_paths.h"
#include "strategy_package/unpacked_build.h"
#include "strategy_package/written_files.h"

namespace lomond {

// Writes, and files that are not in the build, reach the real file system. The process ends with an error message if
// the strategy looks for a file that was beside it and is missing without its own doing, or if a callback loads code
// that the build lacks. An error code would not do: a strategy could take it for an optional file's absence, and trade
// without the file.
class BuildOverlay final : public PathHook {
 public:
  // `build` is null for a build of one file. package_data may be null too.
  BuildOverlay(const Path& entry_path, const UnpackedBuild* build, PackageDataRecorder* package_data);

  // For the replay of a stored run. Returns a message if a file has changed that the constructor reads from the real
  // file system, or an empty string. The replay's use of such a file is then no write of the run.
  std::string find_edited_file();

  // Earlier releases archived less than the constructor loads, so only later loads are checked.
  void finish_construction() { is_constructed_ = true; }

  std::optional<Path> redirect_path(const Path& path, PathUse use) override;
  const FileStatus* find_status(const Path& path) const override;
  ChangeScope begin_change(const Path& path) override { return writes_.begin_change(path); }
  void end_change(const Path& path, bool is_closing) override { writes_.end_change(path, is_closing); }
  void end_all_changes() override { writes_.end_all_changes(); }
  void record_implicit_write(const Path& path) override;
  bool record_deletion(const Path& path) override;

 private:
  std::optional<Path> find_copy(const Path& path, PathUse use) const;
  std::optional<Path> find_placeholder(const Path& path);
  std::optional<Path> find_nested_placeholder(const Path& path, PathUse use);
  void create_parent_directory(const Path& path) const;
  void restore_copy(const Path& copy_path) const;
  void record_write(const Path& path, PathUse use);
  bool is_managed_by_strategy(const Path& omitted_path) const;
  std::optional<Path> find_absent_directory(const Path& path) const;
  bool is_in_unreachable_directory(const Path& path) const;
  bool is_missing_here(const Path& omitted_path) const;
  void check_omitted_path(const Path& path) const;
  void check_unarchived_code(const Path& path);

  const UnpackedBuild* build_;
  PackageDataRecorder* package_data_;
  InstalledFiles installed_files_;
  WriteRecorder writes_;
  std::set<Path> written_paths_;
  std::set<Path> deleted_paths_;
  std::set<Path> edited_paths_;
  std::set<std::string> constructor_paths_;  // Those that it has read or looked for.
  std::set<Path> placeholder_paths_;         // Missing paths that the strategy has seen as existing.
  std::set<Path> constructor_code_paths_;
  std::atomic<bool> is_constructed_ = false;
};

}  // namespace lomond
