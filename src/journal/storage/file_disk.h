// A replica's directory on a real file system.
#pragma once

#include <cstdlib>
#include <memory>
#include <optional>

#include "io/file.h"
#include "io/network/wait_monitor.h"
#include "journal/storage/log_size_file.h"

namespace lomond::journal {

// The names of identity files start with these. Frames have an identity from version 2 on.
inline constexpr std::string_view kVersion1IdentityPrefix = "identity-v1-";
inline constexpr std::string_view kIdentityPrefix = "identity-v2-";

// Returns the names of the directory's identity files. Throws Error if it exists and cannot be listed.
std::vector<std::string> list_identity_files(const Path& directory);
// Flushes each directory above `path` that this user can change, because any process may have just created it.
void flush_ancestors(const Path& path);
// Writes all of `bytes`, or throws an Error that names `path`.
void write_at_offset(const FileDescriptor& file, const Path& path, std::uint64_t offset, ByteSpan bytes);

class FileDisk final : public Disk {
 public:
  // Opens the files that exist, for reading.
  explicit FileDisk(const Path& directory);

  // Must precede a replica's scan. After a failed write, the page cache may hold log frames that the device lacks.
  void evict_cached_logs() const;
  // Creates the directory and the files. See ReplicaConfig for drop_unflushed_writes.
  void open_for_writing(bool drop_unflushed_writes);
  // Flushes what any process has written to the segment file.
  void flush_segments() const;

  std::string get_path(FileId file) const override { return paths_[file]; }
  std::uint64_t get_size(FileId file) const override;
  std::uint64_t get_identity() const override { return identity_; }
  Bytes read_bytes(FileId file, std::uint64_t offset, std::size_t size) const override;
  std::uint64_t find_durable_end(std::uint64_t offset) const override;
  void write_bytes(FileId file, std::uint64_t offset, ByteSpan bytes) override;
  void start_writeback(std::uint64_t offset, ByteSpan bytes) override;
  void truncate_file(FileId file, std::uint64_t size) override;
  void replace_manifest(ByteSpan content) override;
  void remove_file(FileId file) override;

 private:
  void open_for_reading(FileId file);
  void check_directory_path() const;
  ScopedWait report_wait(FileId file);
  ByteSpan copy_to_direct_buffer(ByteSpan bytes);

  Path directory_;
  std::uint64_t identity_ = 0;
  std::array<Path, kFileNames.size()> paths_;
  std::array<FileDescriptor, kFileNames.size()> read_descriptors_;
  std::array<FileDescriptor, kFileNames.size()> write_descriptors_;
  std::array<std::optional<WaitMonitor>, kFileNames.size()> wait_monitors_;
  std::optional<LogSizeFile> log_sizes_;
  std::unique_ptr<std::uint8_t, void (*)(void*)> direct_buffer_{nullptr, std::free};
  std::size_t direct_buffer_size_ = 0;
  bool drop_unflushed_writes_ = false;
};

}  // namespace lomond::journal
