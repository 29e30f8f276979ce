// A host's side of the live feed of one engine or publisher, as a state machine without I/O.
#pragma once

#include <list>

#include "base/counters.h"
#include "feed/moldudp64/feed_messages.h"
#include "feed/moldudp64/reassembler.h"
#include "feed/storage/chunk_source.h"

namespace lomond {

class ReceiverOutput {
 public:
  virtual ~ReceiverOutput() = default;

  virtual void send_rerequest(const moldudp64::Header& request) = 0;
  virtual void send_message(const FeedHostMessage& message) = 0;
};

struct ReceiverConfig {
  std::string run_tag;
  Endpoint endpoint;                // For unicast packets.
  std::uint32_t credit = 0;         // Packets that fit the socket buffer; at least 4.
  std::size_t max_buffer_size = 0;  // Above it, only expected messages are stored or requested.
  Duration rerequest_timeout = 4 * kMillisecond;
};

class FeedReceiver {
 public:
  static constexpr std::size_t kMaxOutstandingRequests = 32;
  // Unanswered re-requests before TCP replay. The timeout doubles with each.
  static constexpr int kMaxRerequestAttempts = 3;
  // A re-request yields one packet per round trip, so longer gaps use TCP replay at once.
  static constexpr std::uint64_t kMaxRerequestedMessages = 256;

  // monostate: the chunk has not arrived.
  using ChunkResult = std::variant<std::monostate, Bytes, PartitionFailure>;

  FeedReceiver(ReceiverConfig config, ReceiverOutput& output);

  void handle_connect();
  void handle_disconnect() { is_connected_ = false; }
  // Ignores malformed packets, and those of other runs and of partitions that are not subscribed. Zeros may
  // follow the last message.
  void handle_packet(ByteSpan datagram);
  // Pass the packets that have arrived first.
  void handle_message(const FeedEngineMessage& message, Timestamp now);
  // Call it after the members above, when needs_requests, and at the time that it returns.
  Timestamp send_requests(Timestamp now);

  // A publisher needs this for each slice. An engine sends the slices of its window without a request.
  // It removes the empty elements of `infos`, and numbers the others' messages after those of the previous slice.
  void request_slice(const SliceManifest& manifest, const ChunkSelection& selection,
                     std::vector<SelectedChunkInfo>& infos);
  // Announces the next chunk of its partition. The first one subscribes to the partition.
  void expect_chunk(const ChunkInfo& info);
  // Whether take_chunk can make progress.
  bool is_chunk_ready(const ChunkInfo& info) const;
  // Returns the verified bytes. Bytes that do not match `info` are discarded and fetched once more, by TCP replay.
  ChunkResult take_chunk(const SelectedChunkInfo& info, Timestamp now);
  // Removes the recovered gaps that start before the end of the chunk. Their slice_index is not set.
  std::vector<RecoveredGap> take_recovered_gaps(const ChunkInfo& info);
  bool needs_requests() const { return is_slice_request_due_ || is_subscription_due_ || has_unrequested_gaps_; }

 private:
  struct Session {
    Reassembler messages;
    FeedSequence sent_end = 0;      // Every missing message before it is in a gap.
    FeedSequence expected_end = 0;  // Of the announced chunk.
    FeedSequence replay_end = 0;    // Of the latest chunk that did not match. Packets before it are ignored.
    FeedSequence failed_sequence = std::numeric_limits<FeedSequence>::max();
    std::string failure_message;
    std::vector<RecoveredGap> recovered_gaps;
  };

  struct Gap {
    PartitionId partition = 0;
    SequenceRange range;
    Timestamp detection_time = 0;
    FeedSequence requested_sequence = 0;  // Where the latest request started.
    int attempt_count = 0;                // Of requests from requested_sequence.
    Timestamp request_time = 0;
    Timestamp retry_time = 0;  // kNever while a TCP replay is outstanding.
  };

  Session& get_session(PartitionId partition);
  bool can_store(const Session& session, FeedSequence sequence) const;
  void store_messages(Session& session, FeedSequence first_sequence, std::uint16_t message_count, ByteSpan blocks);
  void handle_progress(const FeedProgress& progress, Timestamp now);
  void handle_replay(const FeedReplayReply& reply);
  void add_gap(PartitionId partition, SequenceRange range, Timestamp now);
  void send_subscription();
  void request_range(Gap& gap, SequenceRange missing, Timestamp now);
  void fail_session(PartitionId partition, SequenceRange range, std::string_view reason);

  ReceiverConfig config_;
  ReceiverOutput& output_;
  std::map<PartitionId, Session> sessions_;
  std::list<Gap> gaps_;  // The first ones are requested.
  std::size_t buffer_size_ = 0;
  std::uint64_t packet_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
  std::optional<FeedSliceRequest> slice_request_;  // The latest one.
  bool is_connected_ = false;
  bool is_slice_request_due_ = false;
  bool is_subscription_due_ = false;
  bool has_unrequested_gaps_ = false;
  Counter& gap_requests_ = get_counter("gap_requests");
  Counter& tcp_replays_ = get_counter("tcp_replays");
};

}  // namespace lomond
