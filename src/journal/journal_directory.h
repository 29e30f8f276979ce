// Finds the committed records in the files of a journal's replicas.
#pragma once

#include "io/file.h"
#include "journal/disk_scanner.h"

namespace lomond::journal {

inline constexpr std::string_view kLocalDirectoryName = "local";

struct ReplicaDirectory {
  Path path;
  DiskScanner scanner;
  std::shared_ptr<const Disk> disk;  // Null before the first scan, and while `failure` is set.
  std::string failure;               // Why the last scan could not read the directory. It then counts as empty.

  // Throws InputError for an unknown format version.
  void scan_files();
  StreamLog load_stream(const std::string& stream) const;
  // Returns the committed records of `log` from first_index to the end of the block that reaches max_size bytes. Throws
  // Error if the copy lacks that record or is damaged.
  RecordBuffer read_records(const StreamLog& log, std::uint64_t first_index, std::size_t max_size) const;
};

// Three replicas, which need not exist, or the single local copy.
using ReplicaGroup = std::vector<ReplicaDirectory>;

// Returns no group if there is no replica yet. Throws InputError if journal_directory is not a directory.
std::vector<ReplicaGroup> find_replica_groups(const Path& journal_directory);
// Throws Error if no replica of the group is readable.
void scan_group(ReplicaGroup& group);

// The copies of one stream as of the group's last scan. The group outlives it.
class StreamCopies {
 public:
  StreamCopies(const ReplicaGroup& group, const std::string& stream);

  // Both describe what is provably committed, whether or not an intact copy remains.
  std::uint64_t get_record_count() const { return prefix_.record_count; }
  bool is_sealed() const { return prefix_.is_sealed; }

  // The commit_length of the result includes what the other copies prove.
  const StreamState& get_state(std::size_t copy_index) const { return logs_[copy_index].state; }
  std::size_t get_copy_count() const { return logs_.size(); }
  // Returns the verified, committed records from first_index to the end of its block. Throws Error if the copy
  // lacks that record or is damaged.
  RecordBuffer read_copy(std::size_t copy_index, std::uint64_t first_index) const;

 private:
  const ReplicaGroup* group_;
  std::vector<StreamLog> logs_;
  CommittedPrefix prefix_;
};

}  // namespace lomond::journal
