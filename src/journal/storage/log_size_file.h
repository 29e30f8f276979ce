// The file `log-sizes`: the size that each write-ahead log has durably reached. Without it, a log that is cut between
// two frames equals an earlier state of that log.
#pragma once

#include "io/file.h"
#include "journal/storage/disk.h"

namespace lomond::journal {

struct LogExtent {
  std::uint64_t size = 0;
  std::uint64_t first_checksum = 0;  // Of the log's first frame. An earlier release rewrites a log but not this file.
};

using LogExtents = std::array<LogExtent, kLogFiles.size()>;

class LogSizeFile {
 public:
  // Creates the file if necessary. A replica empties its logs when it starts, so the sizes start at 0, in memory.
  explicit LogSizeFile(const Path& directory);

  // Must follow the flush of a write to a log, and precede its acknowledgement. Writes only if the extent changes.
  void record_write(FileId log_file, std::uint64_t offset, ByteSpan bytes);
  // Must precede the truncation or removal of the logs.
  void clear_sizes();

 private:
  void write_sizes();

  Path path_;
  FileDescriptor file_;
  LogExtents extents_{};
};

// Returns whether a log is shorter than its recorded size. A missing, outdated or damaged `log-sizes` records none.
bool is_log_shorter_than_recorded(const Path& directory);

}  // namespace lomond::journal
