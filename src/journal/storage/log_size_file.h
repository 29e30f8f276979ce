// The file `log-sizes`: the size that each write-ahead log has durably reached. Without it, a log that is cut between
// two frames equals an earlier state of that log.
#pragma once

#include "io/file.h"
#include "journal/storage/disk.h"

namespace lomond::journal {

class LogSizeFile {
 public:
  // Creates the file if necessary. A replica empties its logs when it starts, so the sizes start at 0, in memory.
  explicit LogSizeFile(const Path& directory);

  // Must follow the flush of a write to a log, and precede its acknowledgement. Writes only if the size grows.
  void raise_size(FileId log_file, std::uint64_t size);
  // Must precede the truncation or removal of the logs.
  void clear_sizes();

 private:
  void write_sizes();

  Path path_;
  FileDescriptor file_;
  std::array<std::uint64_t, kLogFiles.size()> sizes_{};
};

// Returns whether a log is shorter than its recorded size. A missing or damaged `log-sizes` records none.
bool is_log_shorter_than_recorded(const Path& directory);

}  // namespace lomond::journal
