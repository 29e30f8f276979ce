// The state machine of an extent's reader. It prefetches from one replica, and changes replica when another one has
// records that the first does not deliver.
#pragma once

#include <deque>
#include <memory>

#include "journal/client/stream_writer.h"
#include "journal/store.h"

namespace lomond::journal {

// How long a reader of ReadMode::kFollowInBatches pauses when it has caught up.
Duration get_follower_pause(Duration age);

class StreamReader final : public ClientSession {
 public:
  enum class Ending : std::uint8_t { kNone, kUnsealed, kSealed, kLost };

  // It requests no record from end_index on.
  StreamReader(GroupClient& group, std::string stream, std::uint64_t first_index, ReadMode mode,
               std::optional<std::uint64_t> end_index = std::nullopt);
  ~StreamReader() override { --group_.reader_count; }

  bool has_batch() const { return !batches_.empty(); }
  // Returns at least one record. Requires has_batch.
  RecordBuffer take_batch();
  // What follows the batches that have been received.
  Ending get_ending() const { return ending_; }
  // After any ending but kLost. Without a seal, its record_count may be as high as first_index.
  CommittedPrefix get_prefix() const { return sealed_prefix_.value_or(CommittedPrefix{next_index_}); }
  // With Ending::kLost, the committed record that has no intact copy.
  std::uint64_t get_lost_index() const { return next_index_; }
  const std::string& get_stream() const { return stream_; }

 private:
  struct ReplicaProgress {
    bool is_query_pending = false;
    std::optional<StreamState> state;
    std::optional<std::uint64_t> requested_index;  // Of the last ReadRequest.
    bool are_records_requested = false;            // Otherwise it asked only for availability.
    std::optional<std::uint64_t> available_index;
  };

  void reset_replica(int replica_index) override;
  void handle_reply(int replica_index, const Reply& reply) override;
  void advance_state() override;
  void handle_records(int replica_index, const RecordsReply& reply);
  void find_end();
  void settle_takeover();
  void request_records();
  Timestamp get_probe_deadline() const;
  void send_read(int replica_index, std::size_t max_size);

  std::string stream_;
  ReadMode mode_;
  std::array<ReplicaProgress, kReplicaCount> replicas_;
  std::deque<RecordBuffer> batches_;
  std::size_t buffered_size_ = 0;
  std::uint64_t next_index_;
  const std::optional<std::uint64_t> end_index_;
  std::optional<std::uint64_t> digest_;
  Ending ending_ = Ending::kNone;
  std::optional<CommittedPrefix> sealed_prefix_;
  bool is_caught_up_ = false;                        // Only if it follows the stream.
  bool is_next_committed_ = end_index_.has_value();  // The next read then takes only the replica's own time.
  const Timestamp start_time_ = group_.environment.get_time();
  Timestamp pause_end_time_ = 0;
  int source_index_ = 0;  // The replica that was last asked for records, at request_time_.
  Timestamp request_time_ = 0;
  Timestamp availability_time_ = kNever;

  // For ReadMode::kCommitted.
  std::uint64_t end_length_ = UINT64_MAX;  // No commit that preceded the constructor is beyond it.
  bool is_seal_expected_ = false;

  Timestamp query_deadline_ = 0;
  Epoch observed_fence_;
  int stalled_query_count_ = 0;
  std::unique_ptr<StreamWriter> takeover_;
};

}  // namespace lomond::journal
