// Messages between a RemoteDirectoryStore and a DirectoryServer. Each follows a request ID, which the reply repeats.
#pragma once

#include <variant>

#include "journal/directory/journal_directory.h"

namespace lomond::journal {

// A frame with only this ID precedes a large reply, in a packet of its own. It lets a reader distinguish a server that
// is busy from a link that drops large packets. No request has this ID.
inline constexpr std::uint64_t kReplyAnnouncementId = 0;

struct CopyStateRequest {
  std::string stream;
};

struct CopyStateReply {
  StreamState state;
  bool is_shut_down = false;  // The replica stopped in an orderly way, so its files no longer change.
  bool is_final = false;      // See ReplicaDirectory, also for the next.
  std::optional<std::string> shutdown_incarnations;
};

// Answered by a RecordBatch with at least one record.
struct CopyRecordsRequest {
  std::string stream;
  StreamState proven_state;  // The replica serves the prefix that it shares with the committed part of this log.
  std::uint64_t first_index = 0;
  std::uint64_t max_size = 0;  // The reply ends with the segment that reaches this size.
};

// Answered by a CopyVerificationReply if the replica has an intact copy of every committed record of proven_state.
struct CopyVerificationRequest {
  std::string stream;
  StreamState proven_state;
};

// The verified prefix of the copy. It can be longer than the requested one.
struct CopyVerificationReply {
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
};

// Answered by a FileVerification, also if the directory is unreadable.
struct FileVerificationRequest {};

struct StreamNamesRequest {
  std::optional<std::string> excluded_prefix;
};

struct StreamNamesReply {
  std::vector<std::string> names;
};

struct FailureReply {
  std::string reason;
};

using DirectoryRequest = std::variant<CopyStateRequest, CopyRecordsRequest, CopyVerificationRequest, StreamNamesRequest,
                                      FileVerificationRequest>;
using DirectoryReply =
    std::variant<FailureReply, CopyStateReply, RecordBatch, CopyVerificationReply, StreamNamesReply, FileVerification>;

}  // namespace lomond::journal
