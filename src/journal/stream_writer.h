// The state machine of a stream's writer: fence a quorum, adopt its greatest log, and append.
#pragma once

#include "journal/group_client.h"
#include "journal/record_queue.h"

namespace lomond::journal {

class StreamWriter final : public ClientSession {
 public:
  enum class Phase : std::uint8_t {
    kFencing,
    kAdopting,
    kWriting,  // The adopted log is committed.
    kFenced,
    kLost,  // The committed record get_record_count() has no intact copy.
  };

  // A reader only settles an abandoned takeover, and yields to any other owner.
  enum class Owner : std::uint8_t { kReader, kWriter };

  // A writer raises epoch_number if it is too low.
  StreamWriter(GroupClient& group, std::string stream, bool is_bulk, std::uint64_t epoch_number, Owner owner);
  ~StreamWriter() override { set_uncommitted_size(0); }

  // All require kWriting and an unsealed stream. append_seal also requires is_committed, so that one sealed copy
  // proves that all its records are committed.
  void append_record(ByteSpan record) { append_records({&record, 1}); }
  void append_records(std::span<const ByteSpan> records);
  void append_seal();

  Phase get_phase() const { return phase_; }
  const std::string& get_stream() const { return stream_; }
  std::uint64_t get_record_count() const { return log_.record_count; }
  std::uint64_t get_commit_length() const { return log_.commit_length; }
  bool is_sealed() const { return log_.is_sealed; }
  bool is_committed() const { return log_.commit_length == log_.get_length(); }
  std::size_t get_uncommitted_size() const { return uncommitted_size_; }

 private:
  struct ReplicaProgress {
    bool is_fence_sent = false;
    bool is_adoption_sent = false;
    std::optional<StreamState> fenced_log;
    std::uint64_t sent_length = 0;
    std::optional<std::uint64_t> flushed_length;
  };

  void reset_replica(int replica_index) override { replicas_[replica_index] = {}; }
  void handle_reply(int replica_index, const Reply& reply) override;
  void advance_state() override;
  void handle_state(int replica_index, const StateReply& reply);
  void stop_writing(Phase phase);
  void restart_takeover(std::uint64_t epoch_number);
  void adopt_log(int first_index, int second_index);
  void commit_prefix(std::uint64_t length);
  void check_writable() const;
  void set_uncommitted_size(std::size_t size);
  void send_requests(int replica_index);

  std::string stream_;
  bool is_bulk_;
  Epoch epoch_;
  Phase phase_ = Phase::kFencing;
  std::array<ReplicaProgress, kReplicaCount> replicas_;
  StreamState adopted_log_;
  StreamState log_;
  RecordQueue uncommitted_;
  std::size_t uncommitted_size_ = 0;
  Duration adoption_timeout_ = 100 * kMillisecond;
  Timestamp adoption_deadline_ = kNever;
};

}  // namespace lomond::journal
