// The files of one replica. The simulation substitutes its own implementation.
#pragma once

#include <array>
#include <string>

#include "base/bytes.h"

namespace lomond::journal {

enum FileId : std::uint8_t { kEvenLogFile, kOddLogFile, kSegmentFile, kManifestFile, kSalvageFile };

inline constexpr std::array kFileNames = {"wal-0", "wal-1", "segments", "manifest", "salvage"};
inline constexpr std::array kAllFiles = {kManifestFile, kSegmentFile, kEvenLogFile, kOddLogFile, kSalvageFile};
inline constexpr std::array kLogFiles = {kEvenLogFile, kOddLogFile};
// Offsets and sizes of writes to the log files are multiples of this.
inline constexpr std::size_t kLogAlignment = 4096;

constexpr bool is_log_file(FileId file) { return file == kEvenLogFile || file == kOddLogFile; }
constexpr std::uint64_t align_log_size(std::uint64_t size) { return (size + kLogAlignment - 1) & ~(kLogAlignment - 1); }

// A missing file is empty. Each change is durable when it returns, or throws an Error that names the file. Any thread
// may read, and one thread at a time may change each file.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::string get_path(FileId file) const = 0;
  virtual std::uint64_t get_size(FileId file) const = 0;
  // Returns the number by which frames name their run and group, or 0 if this disk's frames have none.
  virtual std::uint64_t get_identity() const { return 0; }
  // The result is shorter than `size` only at the end of the file. A read error may be transient, so it throws Error.
  virtual Bytes read_bytes(FileId file, std::uint64_t offset, std::size_t size) const = 0;
  // Flushes the segment file, and returns the end of the range from `offset` in which the device holds what read_bytes
  // returns. The page cache keeps the bytes of a failed flush, and only the first later flush reports the failure.
  virtual std::uint64_t find_durable_end(std::uint64_t offset) const = 0;
  virtual void write_bytes(FileId file, std::uint64_t offset, ByteSpan bytes) = 0;
  // Starts a write to the segment file, which is durable only after the next write_bytes to that file.
  virtual void start_writeback(std::uint64_t offset, ByteSpan bytes) = 0;
  virtual void truncate_file(FileId file, std::uint64_t size) = 0;
  // Atomic.
  virtual void replace_manifest(ByteSpan content) = 0;
  // May be undone by a power loss.
  virtual void remove_file(FileId file) = 0;
};

}  // namespace lomond::journal
