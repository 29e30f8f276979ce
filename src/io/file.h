// File descriptors and whole-file operations. Failures throw Error with the path.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <utility>

#include "base/bytes.h"

namespace lomond {

using Path = std::filesystem::path;

// Owns a descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor);
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// Adds O_CLOEXEC to `flags`.
FileDescriptor open_file(const Path& path, int flags, mode_t mode = 0644);
// Opens the file or pipe of `descriptor` again, with its own flags and offset.
FileDescriptor reopen_file(int descriptor, int flags);
// Writes all of `bytes` to a blocking descriptor.
void write_all(int descriptor, ByteSpan bytes);
// Reads a blocking descriptor to its end.
std::string read_all(int descriptor);
std::string read_file(const Path& path);
// Replaces the file atomically. A power loss may keep either version, or an empty file.
void replace_file(const Path& path, std::string_view content);
// Replaces the file atomically and flushes it and its directory.
void replace_file_durably(const Path& path, std::string_view content, mode_t mode = 0644);
void flush_directory(const Path& directory);

}  // namespace lomond
