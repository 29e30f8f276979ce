#include "runtime/loading/archive_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"

namespace lomond {

ArchiveFile::ArchiveFile(const Path& path)
    : mapping_(open_file(path, O_RDONLY).get(), false),
      content_(mapping_.get_data<char>(), std::filesystem::file_size(path)),
      build_(decode_build_archive(content_, path), select_directory(path)) {}

Path ArchiveFile::select_directory(const Path& path) {
  Path parent = path.parent_path().parent_path();
  if (path.parent_path().filename() != "builds" || access(parent.c_str(), W_OK) != 0) {
    parent = temporary_directory_.emplace().get_path();
  }
  return std::filesystem::canonical(parent) / "unpacked" / path.filename();
}

void unpack_run_build(const Path& path) {
  try {
    if (is_build_archive(path)) const ArchiveFile file(path);
  } catch (const std::exception& error) {
    log_error("cannot unpack a build: {}", error.what());
  }
}

}  // namespace lomond
