#include "io/directory_guard.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "base/error.h"

namespace lomond {
namespace {

struct GuardedFile {
  Path path;
  FileDescriptor file;  // Keeps its inode number from being reused.
};

std::atomic<const GuardedFile*> guarded_file;  // Never destroyed, because threads can outlive main.

}  // namespace

bool is_same_file(const FileDescriptor& file, const Path& path) {
  struct stat file_status{};
  struct stat path_status{};
  if (fstat(file.get(), &file_status) == 0 && stat(path.c_str(), &path_status) == 0)
    return file_status.st_dev == path_status.st_dev && file_status.st_ino == path_status.st_ino;
  if (errno != ENOENT && errno != ENOTDIR && errno != ESTALE) throw_system_error("cannot stat " + path.string());
  return false;
}

void guard_directory(const Path& member_path) {
  LOMOND_CHECK(guarded_file == nullptr, "member_path={} is not the first", member_path.string());
  guarded_file = new GuardedFile{std::filesystem::absolute(member_path), open_file(member_path, O_PATH)};
}

void check_guarded_directory() {
  const GuardedFile* guarded = guarded_file;
  if (guarded == nullptr || is_same_file(guarded->file, guarded->path)) return;
  exit_with_error(fmt::format("{} was moved or deleted during the command; repeat the command with its new path",
                              guarded->path.parent_path().string()));
}

}  // namespace lomond
