// Finds the committed records in the files of a journal's replicas.
#pragma once

#include "io/file.h"
#include "journal/directory/journal_identity.h"
#include "journal/storage/disk_scanner.h"

namespace lomond::journal {

inline constexpr std::string_view kLocalDirectoryName = "local";

// Whether both copies of a stream have commits and share none, which cannot happen within one journal.
bool are_unrelated(const StreamState& left, const StreamState& right);
Error make_unrelated_copies_error(const std::string& stream);

struct FileVerification {
  std::optional<std::string> damage;  // The first, or why the directory is unreadable.
  bool is_readable = false;
  bool is_foreign = false;
  std::uint64_t disk_bytes = 0;
  bool is_unrecovered = false;        // See is_replica_unrecovered.
  std::string shutdown_incarnations;  // See read_shutdown_incarnations.
};

struct ReplicaDirectory {
  Path path;
  DiskScanner scanner;
  ReplicaIdentity identity;
  std::shared_ptr<const Disk> disk;  // Null before the first scan, and while `failure` is set.
  std::string failure;               // Why the last scan could not read the directory. It then counts as empty.
  bool is_foreign = false;           // The failure is a ForeignReplicaError.
  bool is_final = false;             // At the last scan, the replica was neither running, damaged nor unrecovered.
  std::optional<std::string> shutdown_incarnations;  // If is_final; see FinalCopy.
  std::filesystem::file_time_type write_time;        // Of the directory, before the last scan.

  // Whether the replica had shut down at the last scan, and has not started since. A start creates its logs.
  bool is_still_shut_down() const;
  // Throws InputError for an unknown format version.
  void scan_files();
  // Returns whether a rebuild of the group may have lost commits of the extent.
  bool is_unconfirmed(const std::string& extent) const;
  StreamLog load_stream(const std::string& stream) const;
  // Returns the committed records of `log` from first_index to the end of the block that reaches max_size bytes. Throws
  // Error if the copy lacks that record or is damaged.
  RecordBuffer read_records(const StreamLog& log, std::uint64_t first_index, std::size_t max_size) const;
  // Reads every frame, also those that hold no committed record.
  FileVerification check_files() const;
};

// Three replicas, which need not exist, or the single local copy.
using ReplicaGroup = std::vector<ReplicaDirectory>;

// Returns no group if there is no replica yet. Throws InputError if journal_directory is not a directory.
std::vector<ReplicaGroup> find_replica_groups(const Path& journal_directory, const JournalIdentity& identity);
// Throws Error if no replica of the group is readable.
void scan_group(ReplicaGroup& group);

// The copies of one stream as of the group's last scan. The group outlives it.
class StreamCopies {
 public:
  // Throws Error if the copies belong to different journals, and no two of them to the same.
  StreamCopies(const ReplicaGroup& group, const std::string& stream);

  // These describe what is provably committed, whether or not an intact copy remains.
  const CommittedPrefix& get_prefix() const { return prefix_; }
  std::uint64_t get_record_count() const { return prefix_.record_count; }
  bool is_sealed() const { return prefix_.is_sealed(); }
  bool is_end_proven() const { return is_end_proven_; }

  // The commit_length of the result includes what the other copies prove.
  const StreamState& get_state(std::size_t copy_index) const { return logs_[copy_index].state; }
  // The copy that the other two show to belong to another journal. It counts as empty.
  std::optional<std::size_t> get_foreign_copy_index() const { return foreign_copy_index_; }
  std::size_t get_copy_count() const { return logs_.size(); }
  // Returns the verified, committed records from first_index to the end of its block. Throws Error if the copy
  // lacks that record or is damaged.
  RecordBuffer read_copy(std::size_t copy_index, std::uint64_t first_index) const;

 private:
  const ReplicaGroup* group_;
  std::vector<StreamLog> logs_;
  CommittedPrefix prefix_;
  bool is_end_proven_ = false;
  std::optional<std::size_t> foreign_copy_index_;
};

}  // namespace lomond::journal
