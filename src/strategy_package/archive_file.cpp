#include "strategy_package/archive_file.h"

#include <unistd.h>

#include "base/log.h"
#include "io/wait_monitor.h"

namespace lomond {

ArchiveFile::ArchiveFile(const Path& path)
    : file_(path), build_(decode_build_archive(file_.get_content(), path), select_directory(path)) {}

Path ArchiveFile::select_directory(const Path& path) {
  Path parent = path.parent_path().parent_path();
  if (path.parent_path().filename() != "builds" || access(parent.c_str(), W_OK) != 0) {
    parent = temporary_directory_.emplace().get_path();
  }
  return std::filesystem::canonical(parent) / "unpacked" / path.filename();
}

void check_run_build(const Path& path) {
  if (!has_named_hash(path, MappedFile(path).get_content()))
    throw Error("the build {} is damaged: it does not have the hash in its name", path.string());
}

void unpack_run_build(const Path& path) {
  WaitMonitor disk_wait(WaitKind::kDisk, path.parent_path().string());
  const ScopedWait wait(disk_wait);
  try {
    if (!is_build_archive(path)) return;
    check_run_build(path);
    const ArchiveFile file(path);
  } catch (const std::exception& error) {
    log_error("cannot unpack a build: {}", error.what());
  }
}

}  // namespace lomond
