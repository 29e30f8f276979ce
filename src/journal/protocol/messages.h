// The journal's wire protocol. A connection is ordered and reliable until it closes.
#pragma once

#include <array>
#include <variant>

#include "journal/rebuild_markers.h"
#include "journal/record_batch.h"
#include "journal/stream_state.h"

namespace lomond::journal {

// Identifies a writer or a reader within its client.
using SessionId = std::uint64_t;
// The latest incarnation of each replica that the sender knows. Each start of a replica is a new incarnation.
using Incarnations = std::array<std::uint64_t, kReplicaCount>;

inline constexpr std::uint32_t kProtocolVersion = 9;

// A client's first request. It sends no other before the ViewReply.
struct HelloRequest {
  std::uint32_t version = kProtocolVersion;
};

// Answered by a StateReply once the fence is flushed, and by another when a higher epoch replaces it.
struct FenceRequest {
  SessionId session_id;
  std::string stream;
  bool is_bulk;
  Epoch epoch;
};

// `log` is the greatest log of a fenced quorum, with the writer's epoch added to its history.
struct AdoptRequest {
  SessionId session_id;
  StreamState log;
  std::uint64_t rebuild_number = 0;  // The last that the quorum has reported.
};

// Since that rebuild of the group, a quorum has flushed every commit of the writer.
struct ConfirmRequest {
  SessionId session_id;
  std::uint64_t rebuild_number;
};

struct Append {
  SessionId session_id;
  std::uint64_t commit_length;
  RecordBatch batch;
  Seal seal = kNoSeal;            // Set if the batch is empty.
  bool needs_forwarding = false;  // The writer sends the batch to no other replica.
};

// A client that has one round in flight sends the next one's records early, so that only the flush remains at its end.
enum class RoundPart : std::uint8_t {
  kWhole,
  kPartial,     // The replica flushes it with the next round that ends, or after at most two ticks.
  kLast,        // May have no appends.
  kDeferrable,  // As kWhole, but it waits for the end of another client's open round, and so shares its flush.
};

// The records of any number of a client's writers.
struct RoundRequest {
  std::vector<Append> appends;
  RoundPart part = RoundPart::kWhole;
};

// Answered by a StateReply.
struct QueryRequest {
  SessionId session_id;
  std::string stream;
};

// Answered once the record first_index or the seal is committed. Replaces the session's waiting ReadRequest.
struct ReadRequest {
  SessionId session_id;
  std::string stream;
  std::uint64_t first_index;
  std::uint64_t max_size;  // A RecordsReply may exceed it by one block. 0 requests an AvailabilityReply.
  bool is_batched;         // The reader has caught up, so the replica may collect commits until its next tick.
  std::optional<std::uint64_t> end_index;  // The reader needs no record from this index on.
};

struct CloseRequest {
  SessionId session_id;
};

// From a peer. Answered by a complete GossipReply, and then by incremental ones.
struct SubscribeRequest {
  std::uint8_t replica_index;
  std::uint64_t incarnation;
  std::uint64_t rebuild_number = 0;  // See FileLoss.
};

// From a peer whose log is behind. Answered by a TransferReply that starts at the end of the common prefix.
struct TransferRequest {
  std::string stream;
  StreamState log;
};

using Request = std::variant<HelloRequest, FenceRequest, AdoptRequest, RoundRequest, QueryRequest, ReadRequest,
                             CloseRequest, SubscribeRequest, TransferRequest, ConfirmRequest>;

// Sent once the replica serves, and whenever it learns of a new incarnation.
struct ViewReply {
  Incarnations incarnations;  // 0 for a peer on the sender's machine, so that the two are no quorum.
};

struct StateReply {
  SessionId session_id;
  Epoch requested_epoch;
  StreamState state;
  bool is_lost;       // The record state.record_count was committed, and no replica has it.
  bool is_preempted;  // The replica accepted requested_epoch before the higher one.
  RebuildNumbers rebuilds;
};

// The replica has flushed the writer's log up to `length`.
struct FlushedLength {
  SessionId session_id;
  std::uint64_t epoch_number;
  std::uint64_t length;
};

// Everything of one client that a write has made durable.
struct FlushReply {
  std::vector<FlushedLength> lengths;
};

// The replica dropped appends, and can now continue from `length`.
struct ResendReply {
  SessionId session_id;
  std::uint64_t length;
};

struct RecordsReply {
  enum class Successor : std::uint8_t { kCommitted, kUncommitted, kSeal, kLost };

  SessionId session_id;
  RecordBatch batch;
  Successor successor;  // What follows the batch.
  Seal seal = kNoSeal;  // With Successor::kSeal.
};

// The replica can answer a ReadRequest for first_index.
struct AvailabilityReply {
  SessionId session_id;
  std::uint64_t first_index;
};

struct StreamReport {
  std::uint64_t stream_index;  // The sender's.
  std::string stream;
  StreamState state;
  LogPosition vote;                    // The last position that the sender flushed before it raised its fence.
  bool has_restorable_update = false;  // The sender's salvage file continues this log.
};

// Since the stream's last StreamReport, its writer has only appended records. The vote is in the fence's epoch.
struct ProgressReport {
  std::uint64_t stream_index;
  std::uint64_t record_count;
  std::uint64_t commit_length;
  std::uint64_t vote_length;
};

struct GossipReply {
  Incarnations incarnations;
  std::uint64_t subscriber_incarnation;
  bool is_complete;
  std::vector<StreamReport> reports;
  std::vector<ProgressReport> progress_reports;
  bool has_lost_files = false;   // In a complete reply: the sender has lost files, and has not recovered since.
  bool has_damaged_log = false;  // Likewise.
};

struct TransferReply {
  std::string stream;
  StreamState log;
  RecordBatch batch;
  bool is_forwarded = false;  // It answers no request, and may be dropped.
};

using Reply = std::variant<ViewReply, StateReply, FlushReply, ResendReply, RecordsReply, AvailabilityReply, GossipReply,
                           TransferReply>;

}  // namespace lomond::journal
