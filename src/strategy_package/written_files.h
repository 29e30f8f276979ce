// The files that a run's strategies have written, and what they left in them. docs/reference/formats.md has the format.
#pragma once

#include <map>

#include "strategy_package/file_fingerprint.h"
#include "strategy_package/path_hook.h"

namespace lomond {

// Each process that has written a path contributes its last content, or nullopt if it may have been writing since.
using WrittenFiles = std::multimap<Path, std::optional<FileFingerprint>>;

WrittenFiles read_written_files(const Path& unpacked_directory);

// Records the current content of `path` as the run's own. A failure only leaves it unrecorded.
void record_written_file(const Path& unpacked_directory, const Path& path);

// Returns whether `path` can have the content that one of its writers left.
bool has_written_content(const WrittenFiles& files, const Path& path);

// Returns whether `path` exists and differs from start_content, although the run has not changed it.
bool has_foreign_change(const WrittenFiles& files, const Path& path, const FileFingerprint& start_content);

// Keeps the records of one process. A record says that the content is unknown from before a change until after it, so
// that a kill never makes the run's own write look like an edit.
class WriteRecorder {
 public:
  explicit WriteRecorder(Path unpacked_directory) : unpacked_directory_(std::move(unpacked_directory)) {}

  // Only the changes of added paths are recorded. If is_input is false, a descriptor's change lasts until it is closed.
  void add_path(const Path& path, bool is_input);

  // These implement the functions of PathHook.
  ChangeScope begin_change(const Path& path);
  void end_change(const Path& path, bool is_closing);
  void end_all_changes();

 private:
  struct WrittenFile {
    bool is_input = false;
    int change_count = 0;         // Of those in progress.
    std::optional<off_t> offset;  // Of its record.
  };

  void forget_inherited_records();
  FileFingerprint take_fingerprint(const Path& path, bool is_closing);
  void store_record(const Path& path, WrittenFile& file, const std::optional<FileFingerprint>& content) const;

  Path unpacked_directory_;
  pid_t pid_ = 0;
  std::map<Path, WrittenFile> files_;
  std::multimap<Path, Path> paths_by_name_;  // By itself and by its canonical path, which is all that a descriptor has.
  // A larger file is identified by its size and time, so that appending to a log does not take quadratic time.
  std::size_t remaining_read_size_ = 4 * kMaxFingerprintedSize;
  // The file that was closed last, which may be renamed next.
  ino_t closed_inode_ = 0;
  Path closed_path_;
  FileFingerprint closed_content_;
};

}  // namespace lomond
