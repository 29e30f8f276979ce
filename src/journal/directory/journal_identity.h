// Ties each directory of a journal to its run and its group, so that the files of another never supply records.
#pragma once

#include <optional>

#include "base/error.h"
#include "io/file.h"
#include "journal/stream_groups.h"

namespace lomond {

inline constexpr std::string_view kIdentityFileText = "The name of this file identifies the directory.\n";

struct JournalIdentity {
  std::optional<std::uint64_t> run_id;  // Without it, every directory is accepted.
  StreamGroups groups;                  // Its group_count is 0 if the journal can only be a single local copy.
  bool is_stored = false;               // False for a run of a release whose directories have no identity file.
};

// A directory holds the files of another run or group.
class ForeignReplicaError : public Error {
 public:
  using Error::Error;
};

struct ReplicaIdentity {
  JournalIdentity journal;
  std::size_t group_index = 0;

  // Throws ForeignReplicaError, or Error if the directory is unreadable.
  void check_directory(const Path& directory) const;
  // Checks the directory and stores the identity in it, before its first record is written. Creates it if necessary.
  void claim_directory(const Path& directory) const;
};

}  // namespace lomond
