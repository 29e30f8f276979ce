// The part of a file's metadata that a build preserves.
#pragma once

#include <optional>

#include "io/file.h"

namespace lomond {

// For a symbolic link, the numbers describe its target.
struct FileStatus {
  std::uint32_t mode = 0;
  std::int64_t size = 0;
  timespec modification_time{};
  timespec change_time{};
  std::string link_target;  // Empty unless it is a symbolic link.
};

// Returns nullopt if `path` cannot be examined.
std::optional<FileStatus> read_file_status(const Path& path);

std::string encode_file_status(const FileStatus& status);
// Returns nullopt if `text` is invalid.
std::optional<FileStatus> decode_file_status(std::string_view text);

}  // namespace lomond
