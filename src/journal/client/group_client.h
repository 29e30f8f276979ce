// A client's state for one group of replicas, which its writers and readers share.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <optional>

#include "base/counters.h"
#include "journal/client/replica_selection.h"
#include "journal/protocol/messages.h"
#include "lomond/types.h"

namespace lomond::journal {

// No member calls back into the client.
class ClientEnvironment {
 public:
  virtual ~ClientEnvironment() = default;
  virtual void send_request(int replica_index, const Request& request) = 0;
  // Sends the replica's queued requests now.
  virtual void flush_output(int /*replica_index*/) {}
  // Whether so much output waits for the replica that appends should skip it.
  virtual bool is_congested(int replica_index) const = 0;
  // Whether the replica is on the client's machine, in a cluster of several.
  virtual bool is_local(int replica_index) const = 0;
  virtual Timestamp get_time() const = 0;
};

struct ClientOptions {
  // With it, each round goes to two replicas, preferably not this one, and the third gets batches. That requires a
  // client that keeps handling its wake-ups. Beside a local replica, the third gets rounds too unless it is slow.
  std::optional<int> standby_index;
  // The replicas compete for one disk. All clients then prefer the same standby, and read from it.
  bool has_shared_disk = false;
  // Each bulk record goes to one replica, which forwards it to its peers. That saves two thirds of the client's bytes.
  bool forwards_bulk_records = false;
  // In bytes, for each reader. The input buffer of each connection grows to twice the largest reply.
  std::size_t max_prefetch_size = 512 << 10;
};

class GroupClient;
class StreamWriter;

// A writer's entry in a queue of its GroupClient.
struct WriterLink : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  StreamWriter* writer = nullptr;
  Timestamp entry_time = 0;
};

// A writer or a reader.
class ClientSession {
 public:
  explicit ClientSession(GroupClient& group);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  virtual ~ClientSession();

 protected:
  friend class GroupClient;

  // The replica has become available or unavailable. Its earlier replies and unanswered requests are void.
  virtual void reset_replica(int replica_index) = 0;
  virtual void handle_reply(int replica_index, const Reply& reply) = 0;
  // Sends whatever is due. Follows each of the calls above, each change of a view and each wake-up.
  virtual void advance_state() = 0;

  GroupClient& group_;
  const SessionId session_id_;
};

class GroupClient {
 public:
  // No two clients have the same seed.
  GroupClient(ClientEnvironment& environment, std::uint64_t seed, ClientOptions options = {});

  void handle_connect(int replica_index);
  void handle_reply(int replica_index, const Reply& reply);
  void handle_disconnect(int replica_index);
  // Must be called at get_wakeup_time.
  void handle_wakeup();
  Timestamp get_wakeup_time() const { return deferred_flushes_.empty() ? std::min(wakeup_time_, round_time_) : 0; }
  // Sends the records that the writers have appended since the last call, in one message per replica.
  void send_round();
  // As send_round, for a round in several parts. Replicas flush it after a call with another `part` than kPartial.
  void send_round_part(RoundPart part);

  // Without hedging, a round goes to one peer of a local replica, which saves half of its packets.
  void set_hedging(bool is_hedging) { is_hedging_ = is_hedging; }

  bool is_available(int replica_index) const { return views_[replica_index].has_value(); }
  Timestamp get_last_records_time(int replica_index) const { return last_records_times_[replica_index]; }
  bool has_shared_disk() const { return options_.has_shared_disk; }
  std::size_t get_max_prefetch_size() const { return options_.max_prefetch_size; }
  Duration get_commit_latency() const { return standby_selector_.get_commit_latency(standby_index_); }
  // Whether the replica is unavailable, or has not flushed all appends that it was sent.
  bool is_awaited(int replica_index) const {
    return !is_available(replica_index) || !queues_[replica_index].unflushed.empty();
  }
  // Whether a replica is unavailable, or has left an append unanswered for kMaxReplicaLateness.
  bool has_late_replica() const;
  // Sets read_replica_index for a read of records that are known to be committed.
  void select_read_replica();
  // Rounds `time` up, so that hundreds of sessions share a wake-up.
  void request_wakeup(Timestamp time) {
    wakeup_time_ = std::min(wakeup_time_, (time / kMillisecond + 1) * kMillisecond);
  }
  // Returns true if `deadline` has passed, and otherwise requests a wake-up for it.
  bool poll_deadline(Timestamp deadline);

  // Calls visitor(first_index, second_index) for each pair of replicas whose replies form a quorum. If one knows that
  // the other has restarted, they do not: the other may have forgotten what it replied. Nor do two that share a
  // machine.
  template <typename Visitor>
  void visit_quorums(Visitor visitor) const {
    for (int first = 0; first < kReplicaCount; ++first) {
      const int second = (first + 1) % kReplicaCount;
      if (!is_available(first) || !is_available(second)) continue;
      const Incarnations& first_view = *views_[first];
      const Incarnations& second_view = *views_[second];
      if (first_view[first] == second_view[first] && first_view[second] == second_view[second]) visitor(first, second);
    }
  }

  // Whether the other two replicas are available, but form no quorum.
  bool is_required(int replica_index) const;

  ClientEnvironment& environment;
  Random random;
  int read_replica_index;  // Shared, so that only one reader has to detect an unresponsive replica.
  ReadSelector read_selector;
  std::size_t reader_count = 0;
  std::size_t uncommitted_size = 0;         // Of all writers.
  std::uint64_t progress_count = 0;         // Rises with each commit and each received batch of records.
  std::uint64_t acknowledgement_count = 0;  // Of the FlushReply messages from other replicas than the standby.

 private:
  friend class ClientSession;
  friend class StreamWriter;

  using WriterQueue = boost::intrusive::list<WriterLink, boost::intrusive::constant_time_size<false>>;

  // The writers that have records for one replica, oldest first.
  struct ReplicaQueues {
    WriterQueue unsent;
    WriterQueue unflushed;
    std::size_t unsent_size = 0;
    Timestamp batch_deadline = kNever;
    bool is_congested = false;    // As of the last attempt to send.
    bool has_open_round = false;  // Its last RoundRequest was partial.
  };

  void change_view(int replica_index, std::optional<Incarnations> view);
  void handle_flushes(int replica_index, const FlushReply& reply);
  Timestamp handle_flush(int replica_index, const FlushedLength& flush, Timestamp now);
  void handle_deferred_flushes(std::size_t max_count = SIZE_MAX);
  void advance_sessions();
  StandbySelector::Waits get_waits(Timestamp now) const;
  // Returns the replica that should forward a writer's next bulk records, if any.
  std::optional<int> select_forwarder(SessionId session_id) const;
  bool defer_batch(const StandbySelector::Waits& waits, Timestamp now);
  void send_appends(int replica_index, Timestamp now, RoundPart part = RoundPart::kWhole);

  const ClientOptions options_;
  std::array<std::optional<Incarnations>, kReplicaCount> views_;
  std::array<Timestamp, kReplicaCount> last_records_times_{};
  std::array<ReplicaQueues, kReplicaCount> queues_;
  // By replica index. They came with those of urgent writers, and precede every other kind of reply.
  std::deque<std::pair<int, FlushedLength>> deferred_flushes_;
  std::vector<std::pair<double, FlushedLength>> urgent_flushes_;  // Of the last reply, with their urgencies.
  StandbySelector standby_selector_;
  int standby_index_ = 0;
  bool is_hedging_ = true;
  Request round_ = RoundRequest{};
  RoundPart part_ = RoundPart::kWhole;  // Of the messages that send_round sends.
  Timestamp round_time_ = kNever;       // When send_round has work without any further event.
  Timestamp forwarding_retry_time_ = 0;
  Counter& message_count_ = get_counter("journal_append_messages");
  std::map<SessionId, ClientSession*> sessions_;
  boost::unordered_flat_map<SessionId, StreamWriter*> writers_;
  SessionId next_session_id_ = 0;
  Timestamp wakeup_time_ = kNever;
};

}  // namespace lomond::journal
