#include "strategy_package/file_status.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <sstream>

namespace lomond {

std::optional<FileStatus> read_file_status(const Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  std::error_code ignored;
  return FileStatus{status.st_mode, status.st_size, status.st_mtim, status.st_ctim,
                    std::filesystem::read_symlink(path, ignored)};
}

std::string encode_file_status(const FileStatus& status) {
  return fmt::format("{} {} {} {} {} {} {}", status.mode, status.size, status.modification_time.tv_sec,
                     status.modification_time.tv_nsec, status.change_time.tv_sec, status.change_time.tv_nsec,
                     status.link_target);
}

std::optional<FileStatus> decode_file_status(std::string_view text) {
  FileStatus status;
  std::istringstream fields{std::string(text)};
  fields >> status.mode >> status.size >> status.modification_time.tv_sec >> status.modification_time.tv_nsec >>
      status.change_time.tv_sec >> status.change_time.tv_nsec;
  if (fields.get() != ' ') return std::nullopt;
  std::getline(fields, status.link_target, '\0');
  return status;
}

}  // namespace lomond
