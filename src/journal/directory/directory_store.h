// Access to a journal's files without a cluster. The subdirectories of journal_directory are `journal-<n>` (replica
// n % 3 of group n / 3), or the single copy `local`.
#pragma once

#include <functional>

#include "io/file.h"
#include "journal/directory/journal_identity.h"
#include "journal/storage/file_format.h"
#include "journal/store.h"

namespace lomond {

// Returns a read-only store that yields only provably committed records, whether the cluster has finished, was killed
// or is running. It tolerates one damaged, truncated, unreadable, foreign or missing replica per group, and a sealed
// stream needs only one intact copy. Throws InputError if journal_directory is not a directory.
std::unique_ptr<JournalStore> open_journal_directory(const Path& journal_directory,
                                                     const JournalIdentity& identity = {});
// Returns a function that opens such stores on any thread. They share one scan of the files.
std::function<std::unique_ptr<JournalStore>()> share_journal_directory(const Path& journal_directory,
                                                                       const JournalIdentity& identity = {});

// Returns the single-copy store. wait_for_commit does nothing: records are visible to readers after seal_stream, and
// flushed when every open sink of the store is sealed. Several stores or processes may write different streams.
std::unique_ptr<JournalStore> create_local_journal(const Path& journal_directory,
                                                   journal::Compression compression = journal::Compression::kNormal);
// Stores the identity of the single copy, before its first record is written.
void claim_local_journal(const Path& journal_directory, const JournalIdentity& identity);
bool has_local_journal(const Path& journal_directory);

struct JournalVerification {
  std::uint64_t replica_count = 0;
  std::uint64_t stream_count = 0;
  std::uint64_t sealed_stream_count = 0;
  std::uint64_t record_count = 0;     // Committed records, each counted once.
  std::uint64_t record_bytes = 0;     // Their uncompressed size.
  std::uint64_t disk_bytes = 0;       // The files of all replicas.
  std::vector<std::string> errors;    // Committed records without an intact copy, and foreign or disagreeing replicas.
  std::vector<std::string> warnings;  // Lost redundancy.
};

// Checks every checksum and hash chain of every copy, and that the replicas agree.
JournalVerification verify_journal(const Path& journal_directory, const JournalIdentity& identity = {});

}  // namespace lomond
