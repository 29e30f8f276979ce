// The state machine of one replica. replica.cpp serves writers and readers, replica_peers.cpp implements gossip,
// transfers and recovery, and replica_rebuild.cpp the markers. docs/internals/journal.md describes the protocol.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "journal/protocol/messages.h"
#include "journal/storage/storage.h"
#include "lomond/types.h"

namespace lomond::journal {

using ConnectionId = std::uint64_t;

// Messages to a closed connection are dropped. No member calls back into the replica.
class ReplicaNetwork {
 public:
  virtual ~ReplicaNetwork() = default;
  virtual void send_reply(ConnectionId connection_id, const Reply& reply) = 0;
  virtual void send_to_peer(int peer_index, const Request& request) = 0;
  // Whether the peer runs on this replica's machine, so that the two are no quorum.
  virtual bool is_colocated(int /*peer_index*/) const { return false; }
};

// What a replica's surroundings say about its files.
struct FileLoss {
  bool has_lost_files = false;   // Whole files or a log's end were missing, so it cannot tell which records it lacks.
  bool has_damaged_log = false;  // No later update need show what the damaged ones held.
  bool has_run_records = false;  // It has served before, or another replica's directory beside its own has records.
  std::uint64_t rebuild_number = 0;  // Not 0 if its empty disk replaces one that a commit may have needed.
};

// Another process has started as the same replica.
class SupersededError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The message handlers throw Error for an invalid message. Any other exception must stop the replica.
class Replica {
 public:
  // `incarnation` differs from that of every earlier start. A higher one saves a round trip. If `storage` is not
  // repaired yet, the replica repairs it once the reports of both peers permit a recovery.
  Replica(int replica_index, std::uint64_t incarnation, Storage& storage, ReplicaNetwork& network,
          FileLoss file_loss = {});

  // Connections that clients and peers have opened to this replica.
  void handle_request(ConnectionId connection_id, const Request& request);
  void handle_disconnect(ConnectionId connection_id);

  // This replica's connections to its peers.
  void handle_peer_connect(int peer_index);
  void handle_peer_reply(int peer_index, const Reply& reply);
  void handle_peer_disconnect(int peer_index);

  // Must follow each batch of the calls above and of task completions. All their changes share one flush.
  void finish_batch();
  // Must be called kReplicaTickPeriod after is_tick_needed becomes true.
  void handle_tick();
  bool is_tick_needed() const; void x_reset() { are_lengths_sent_ = false; }
  // Sends the peers the reports that would wait for kGossipPeriodTicks, with the current batch.
  void report_progress();

  bool is_serving() const { return is_serving_; }
  const Incarnations& get_incarnations() const { return incarnations_; }
  // Whether each connected peer has reported the same logs as this replica has.
  bool is_synchronized() const;

 private:
  using SessionKey = std::pair<ConnectionId, SessionId>;

  // Several times the period in which a writer sends batches to its standby.
  static constexpr std::uint64_t kTransferDelayTicks = 8;
  // A writer's next append announces its commits, so reports of mere progress wait this long unless a peer asks.
  static constexpr std::uint64_t kGossipPeriodTicks = 16;

  struct Stream;

  struct Client {
    boost::unordered_flat_map<SessionId, Stream*> sessions;
    Reply flushes = FlushReply{};           // Sent at the end of the batch.
    Reply appended_lengths = FlushReply{};  // Of the appends that the next write to the log will hold.
  };

  struct WriterSession {
    SessionKey key;
    Epoch epoch;
    Client* client;
    bool is_fence_sent = false;
    std::optional<std::uint64_t> first_dropped_index;
    std::uint64_t rebuild_number = 0;  // A quorum has had all its commits since this rebuild.
  };

  struct WaitingRead {
    SessionKey key;
    std::uint64_t first_index;
    std::uint64_t max_size;
    bool is_batched;
    std::uint64_t end_index;
  };

  // What a peer has reported about a stream on the current connection.
  struct PeerStream {
    StreamState state;  // Its digest may be stale.
    LogPosition vote;
    bool has_restorable_update = false;
    LogPosition recovery_position;  // From the complete report, as is recovery_fence.
    Epoch recovery_fence;
    std::optional<std::uint64_t> transfer_tick;  // When the unanswered TransferRequest was sent.
  };

  struct Stream {
    StoredStream& stored;
    StreamState& state;
    LogPosition vote;
    LogPosition salvaged_position;  // Recovery has restored the log up to here from the salvage file.
    std::optional<WriterSession> writer;
    std::vector<WaitingRead> waiting_reads;
    std::uint64_t transfer_due_tick = 0;  // Until then, the missing records may be on their way from the writer.
    std::uint64_t max_peer_length = 0;    // No vote or commit_length of a peer exceeds it.
    std::uint64_t requested_length = 0;   // A peer awaits the votes up to this length.
    bool is_changed = false;              // Since the last tick.
    bool is_unreported = false;           // It has changed since its last report to the peers.
    // A ProgressReport cannot describe the changes since the last report, or this replica needs the peers' reports.
    bool needs_full_report = true;
    std::array<PeerStream, kReplicaCount> peers;
  };

  struct Peer {
    std::uint64_t incarnation = 0;  // Of the reports; 0 until the complete one has arrived.
    std::size_t transfer_count = 0;
    bool has_lost_files = false;
    bool has_damaged_log = false;
    boost::unordered_flat_map<std::uint64_t, Stream*> streams;  // By the peer's stream_index.
  };

  Stream& get_stream(const std::string& name);
  Stream& register_stream(StoredStream& stored);
  static Stream* find_written_stream(const Client& client, SessionId session_id);
  void handle_message(ConnectionId connection_id, const HelloRequest& request);
  void handle_message(ConnectionId connection_id, const FenceRequest& request);
  void handle_message(ConnectionId connection_id, const AdoptRequest& request);
  void handle_message(ConnectionId connection_id, const RoundRequest& request);
  void handle_message(ConnectionId connection_id, const QueryRequest& request);
  void handle_message(ConnectionId connection_id, const ReadRequest& request);
  void handle_message(ConnectionId connection_id, const CloseRequest& request);
  void handle_message(ConnectionId connection_id, const ConfirmRequest& request);
  void append_batch(Stream& stream, const Append& append);
  void flush_changes();
  void send_flush_replies();
  static void close_session(Stream& stream, SessionKey key);
  void send_state(const Stream& stream, SessionKey key, Epoch requested_epoch, bool is_preempted = false);
  void raise_fence(Stream& stream, Epoch epoch, bool is_bulk);
  void copy_log(Stream& stream, const StreamState& source, const RecordBatch& batch);
  void save_stream(Stream& stream, bool is_append = false);
  void acknowledge_flush(Stream& stream);
  void drop_append(Stream& stream, std::uint64_t index);
  void request_resends();
  void mark_changed(Stream& stream, bool is_urgent);
  void publish_urgent_changes();
  void answer_waiting_reads(Stream& stream);
  bool answer_read(const Stream& stream, const WaitingRead& read);
  static bool is_lost(const Stream& stream);

  void handle_message(ConnectionId connection_id, const SubscribeRequest& request);
  void handle_message(ConnectionId connection_id, const TransferRequest& request);
  void handle_gossip(int peer_index, const GossipReply& gossip);
  void compare_with_peer(Stream& stream, int peer_index);
  void forward_batch(const Stream& stream, const RecordBatch& batch);
  void handle_transfer(int peer_index, const TransferReply& transfer);
  void learn_incarnation(int peer_index, std::uint64_t incarnation);
  void raise_incarnation(std::uint64_t known_incarnation);
  Incarnations make_view() const;
  void send_view();
  StreamReport make_report(const Stream& stream) const;
  void send_due_gossip();
  void send_gossip(const std::vector<std::size_t>& stream_indices);
  void update_commit_length(Stream& stream);
  static bool can_copy_log(const Stream& stream, const StreamState& source);
  static std::optional<std::uint64_t> find_copy_start(const Stream& stream, const StreamState& source,
                                                      const RecordBatch& batch);
  bool has_both_reports() const;
  void request_transfers();
  void request_transfer(Stream& stream);
  void restore_salvaged_updates();
  bool has_restorable_update(const Stream& stream) const;
  bool is_repair_pending(const Stream& stream) const;
  void check_lost_files() const;
  void repair_storage();
  void finish_recovery();

  void mark_rebuild();
  bool is_rebuild_marker_flushed() const;
  std::uint64_t get_rebuild_number() const {
    return rebuild_marker_ == nullptr ? 0 : rebuild_marker_->state.fence_epoch.number;
  }
  RebuildNumbers get_rebuild_numbers(const Stream& stream) const;

  int replica_index_;
  std::array<int, 2> peer_indices_;
  Storage& storage_;
  ReplicaNetwork& network_;
  FileLoss file_loss_;
  Incarnations incarnations_{};
  Incarnations view_{};  // Of the last ViewReply.
  bool is_serving_ = false;
  std::uint64_t tick_ = 0;
  std::optional<std::uint64_t> gossip_tick_;  // When all unreported streams are due.
  std::uint64_t open_round_end_tick_ = 0;     // Until then, writes to the log wait for a RoundPart::kLast.
  std::optional<LogWrite> requested_write_;   // By a round of the current batch.

  std::deque<Stream> streams_;  // Parallel to Storage::get_streams.
  boost::unordered_flat_map<std::string, Stream*> streams_by_name_;
  const Stream* rebuild_marker_ = nullptr;
  std::map<ConnectionId, Client> clients_;
  std::vector<Stream*> round_streams_;              // Parallel to the appends of the last RoundRequest.
  std::vector<ConnectionId> flushed_client_ids_;    // These have an unsent FlushReply.
  std::vector<ConnectionId> appending_client_ids_;  // These have appended_lengths.
  bool has_only_appends_ = true;                    // The next write to the log holds no other change.
  bool are_lengths_sent_ = false;                   // Of the write whose streams are being visited.
  std::map<ConnectionId, std::uint64_t> subscriber_incarnations_;
  std::array<Peer, kReplicaCount> peers_;

  // Stream indices.
  std::vector<std::size_t> changed_streams_;   // Reported to followers at the next tick.
  std::vector<std::size_t> urgent_streams_;    // Reported at the end of the batch.
  std::set<std::size_t> lagging_streams_;      // A peer has a greater log.
  std::set<std::size_t> interrupted_streams_;  // An append was dropped.
  std::size_t last_transfer_index_ = 0;
  bool are_transfers_due_ = false;
};

}  // namespace lomond::journal
