// The state machine of an extent's writer: fence a quorum, adopt its greatest log, and append.
#pragma once

#include <functional>

#include "journal/client/group_client.h"
#include "journal/client/record_queue.h"

namespace lomond::journal {

class StreamWriter final : public ClientSession {
 public:
  enum class Phase : std::uint8_t {
    kFencing,
    kAdopting,
    kWriting,  // The adopted log is committed.
    kFenced,
    kLost,    // The committed record get_record_count() has no intact copy.
    kLinked,  // get_seal() is a committed link.
  };

  struct Status {
    std::uint64_t record_count = 0;
    std::uint64_t digest = 0;
    Phase phase = Phase::kFenced;
    bool is_sealed = false;
    bool is_superseded = false;          // It was fenced by a later assignment; see writer_epoch.h.
    bool may_have_lost_records = false;  // See RecordSink.

    // Throws if the writer of `stream` has stopped, after reporting a later assignment.
    void check_phase(const std::string& stream) const;
  };

  // A reader only settles an abandoned takeover, and yields to any other owner. A creator writes an extent that has had
  // no writer.
  enum class Owner : std::uint8_t { kReader, kWriter, kCreator };

  // A writer raises epoch_number if it is too low.
  StreamWriter(GroupClient& group, std::string stream, bool is_bulk, std::uint64_t epoch_number, Owner owner);
  ~StreamWriter() override;

  // All require kWriting and an unsealed stream. append_seal also requires is_committed, so that one sealed copy
  // proves that all its records are committed. GroupClient::send_round must follow.
  void append_record(ByteSpan record) { append_records({&record, 1}); }
  void append_records(std::span<const ByteSpan> records);
  void append_seal(Seal seal = kFinalSeal);

  // `handler` is called after each commit, with its records, and when the writer stops. It may only append a seal.
  void set_commit_handler(std::function<void(const RecordBatch&)> handler) { on_commit_ = std::move(handler); }

  // On a shared disk, the other acknowledgements of a message that has an urgent writer's wait for the next wake-ups.
  bool x_first = false;
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  Phase get_phase() const { return phase_; }
  const std::string& get_stream() const { return stream_; }
  std::uint64_t get_record_count() const { return log_.record_count; }
  std::uint64_t get_commit_length() const { return log_.commit_length; }
  std::uint64_t get_adopted_length() const { return adopted_log_.get_length(); }
  GroupClient& get_group() const { return group_; }
  std::uint64_t get_epoch_number() const { return epoch_.number; }
  Seal get_seal() const { return log_.seal; }
  bool is_sealed() const { return log_.is_sealed(); }
  bool is_committed() const { return log_.commit_length == log_.get_length(); }
  // Whether it is writing, and each replica is available and has flushed the log.
  bool is_on_all_replicas() const;
  std::size_t get_uncommitted_size() const { return uncommitted_size_; }
  Status get_status() const {
    return {log_.record_count,
            records_.get_end_digest(),
            phase_,
            log_.seal == kFinalSeal,
            is_superseded_,
            may_have_lost_records_ && adopted_log_.seal != kFinalSeal};
  }

 private:
  friend class GroupClient;

  // The uncommitted records go only to one replica.
  struct Forwarding {
    int replica_index;
    Timestamp deadline;
    std::uint64_t progress_count;  // The group's, when the deadline was set.
  };

  struct ReplicaProgress {
    bool is_fence_sent = false;
    bool is_adoption_sent = false;
    std::uint64_t sent_length = 0;
    LogPosition released_position;     // It was committed, and no longer retained, when the fence was sent.
    std::uint64_t rebuild_number = 0;  // The last that it has reported.
    std::optional<std::uint64_t> flushed_length;
    WriterLink unsent_link;
    WriterLink unflushed_link;
  };

  // Returns when the oldest append that `flush` answers was sent, or kNever.
  Timestamp handle_flush(int replica_index, const FlushedLength& flush, Timestamp now);
  // Returns the next records for the replica, and leaves its queue of unsent writers if no more remain.
  std::optional<Append> take_append(int replica_index, std::size_t max_size, Timestamp now);

  void reset_replica(int replica_index) override;
  void handle_reply(int replica_index, const Reply& reply) override;
  void advance_state() override;
  void handle_state(int replica_index, const StateReply& reply);
  void stop_writing(Phase phase);
  void restart_takeover(std::uint64_t epoch_number);
  void adopt_log(int first_index, int second_index);
  void commit_prefix(std::uint64_t length);
  void commit_flushed_prefix();
  void check_rebuilt_group();
  void confirm_commits();
  void release_records();
  void delegate_records(bool was_committed);
  void check_forwarding();
  void end_forwarding();
  void check_writable() const;
  void set_uncommitted_size(std::size_t size);
  void send_requests(int replica_index);
  void queue_appends(int replica_index, std::size_t added_size = 0);

  Epoch epoch_;
  Phase phase_ = Phase::kFencing;
  bool is_urgent_ = false;
  std::array<ReplicaProgress, kReplicaCount> replicas_;
  // The records from retained_length_ on: those that are uncommitted, or wait for the standby's next batch.
  RecordQueue records_;
  std::uint64_t retained_length_ = 0;
  std::size_t uncommitted_size_ = 0;
  std::function<void(const RecordBatch&)> on_commit_;
  StreamState log_;

  std::string stream_;
  bool is_bulk_;
  const Owner owner_;
  bool is_superseded_ = false;
  RebuildNumbers rebuilds_;
  std::uint64_t adoption_rebuild_number_ = 0;  // Since this rebuild, a quorum has had the adopted log.
  bool may_have_lost_records_ = false;         // Constant once the takeover is complete.
  std::array<std::optional<StreamState>, kReplicaCount> fenced_logs_;
  StreamState adopted_log_;
  std::optional<Forwarding> forwarding_;
  Duration adoption_timeout_ = 100 * kMillisecond;
  Timestamp adoption_deadline_ = kNever;
  int source_index_ =
      0;  // Of adopted_log_. After a timeout, the other two have until source_deadline_ to be the quorum.
  Timestamp source_deadline_ = 0;
  StreamState linked_log_;  // As a replica has reported it, with a committed link.
  Timestamp link_deadline_ = kNever;
};

}  // namespace lomond::journal
