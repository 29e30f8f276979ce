// Identifies a tape by the bytes of its file.
#pragma once

#include <stop_token>

#include "spec/run_record.h"

namespace lomond {

enum class TapeMatch : std::uint8_t {
  kSame,
  kDifferent,
  kUnhashed,  // The record has another fingerprint and no hash.
  kUnavailable,
};

// With --feed-from, a spec's tape is the directory of an earlier run.
inline bool is_run_directory(const Path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path / kRunRecordFile, error);
}

// A tape on this machine, unless a subclass reads it elsewhere. A run's directory has the size 0, and the fingerprint
// and hash of that run's tape. Any thread may call any member.
class TapeFile {
 public:
  explicit TapeFile(Path path) : path_(std::move(path)) {}
  virtual ~TapeFile() = default;

  const Path& get_path() const { return path_; }
  virtual std::uint64_t get_size() const { return is_run_directory(path_) ? 0 : std::filesystem::file_size(path_); }
  // Hashes the file's inode, size and times. Every write changes the result, and so does a copy. Returns nullopt unless
  // the path names a regular file.
  virtual std::optional<std::uint64_t> read_fingerprint() const;
  // Returns the XXH3 of the little-endian XXH3s of the file's 1 MiB blocks, or nullopt after a stop request.
  virtual std::optional<std::uint64_t> compute_hash(std::size_t thread_count, const std::stop_token& stop_token) const;

  // Reads the file only if its fingerprint differs from the record's.
  TapeMatch compare_with_run(const RunRecord& record) const;

 private:
  Path path_;
};

}  // namespace lomond
