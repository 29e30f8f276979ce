// A client's state for one group of replicas, which its writers and readers share.
#pragma once

#include <map>
#include <optional>

#include "base/hash.h"
#include "journal/messages.h"
#include "lomond/types.h"

namespace lomond::journal {

// No member calls back into the client.
class ClientEnvironment {
 public:
  virtual ~ClientEnvironment() = default;
  virtual void send_request(int replica_index, const Request& request) = 0;
  // Whether so much output waits for the replica that appends should skip it.
  virtual bool is_congested(int replica_index) const = 0;
  virtual Timestamp get_time() const = 0;
};

inline constexpr Duration kTrailingDelay = 8 * kMillisecond;

class GroupClient;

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
  GroupClient(ClientEnvironment& environment, std::uint64_t seed);

  void handle_connect(int replica_index);
  void handle_reply(int replica_index, const Reply& reply);
  void handle_disconnect(int replica_index);
  // Must be called at get_wakeup_time.
  void handle_wakeup();
  Timestamp get_wakeup_time() const { return wakeup_time_; }

  bool is_available(int replica_index) const { return views_[replica_index].has_value(); }
  Timestamp get_last_records_time(int replica_index) const { return last_records_times_[replica_index]; }
  // Returns how long requests to the replica may wait for others, without delaying a commit.
  Duration get_append_delay(int replica_index) const;
  // Makes the replicas that a commit waits for flush the deferred appends.
  void request_flush();
  // Rounds `time` up, so that hundreds of sessions share a wake-up.
  void request_wakeup(Timestamp time) {
    wakeup_time_ = std::min(wakeup_time_, (time / kMillisecond + 1) * kMillisecond);
  }
  // Returns true if `deadline` has passed, and otherwise requests a wake-up for it.
  bool poll_deadline(Timestamp deadline);

  // Calls visitor(first_index, second_index) for each pair of replicas whose replies form a quorum. If one knows that
  // the other has restarted, they do not: the other may have forgotten what it replied.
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

  ClientEnvironment& environment;
  Random random;
  int read_replica_index;       // Shared, so that only one reader has to detect an unresponsive replica.
  bool defers_flushes = false;  // Sets AppendRequest::is_deferred.
  std::size_t reader_count = 0;
  std::size_t uncommitted_size = 0;  // Of all writers.

 private:
  friend class ClientSession;

  void change_view(int replica_index, std::optional<Incarnations> view);

  std::array<std::optional<Incarnations>, kReplicaCount> views_;
  std::array<Timestamp, kReplicaCount> last_records_times_{};
  std::array<Timestamp, kReplicaCount> flush_times_{};  // Of the last FlushReply.
  std::optional<int> trailing_replica_index_;
  std::map<SessionId, ClientSession*> sessions_;
  SessionId next_session_id_ = 0;
  Timestamp wakeup_time_ = kNever;
};

}  // namespace lomond::journal
