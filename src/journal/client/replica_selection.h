// Which replicas a client uses. Both classes go by measured latency, so a slow or stalled replica sets no pace.
#pragma once

#include <array>
#include <optional>

#include "base/hash.h"
#include "journal/stream_state.h"
#include "lomond/types.h"

namespace lomond::journal {

// Selects the *standby*: the replica that gets batches instead of every round. It is the one with the longest latency.
class StandbySelector {
 public:
  // For each replica, the age of its oldest unanswered append, 0 without one, or kNever if it is unavailable.
  using Waits = std::array<Duration, kReplicaCount>;

  // The latency of preferred_index counts `preference` times.
  StandbySelector(int preferred_index, double preference);

  void add_sample(int replica_index, Duration latency);
  int select_standby(const Waits& waits) const;
  // Returns the time after which a replica that stays silent replaces standby_index, or kNever.
  Duration get_time_to_switch(const Waits& waits, int standby_index) const;
  // Whether the standby is so little slower that a round to it would often commit sooner.
  bool can_answer_first(const Waits& waits, int standby_index) const;
  // The usual time from a round to its commit.
  Duration get_commit_latency(int standby_index) const;

 private:
  double get_score(const Waits& waits, int replica_index) const;

  int preferred_index_;
  std::array<double, kReplicaCount> weights_{1, 1, 1};
  std::array<Duration, kReplicaCount> latencies_{};
};

// Spreads the reads of committed records over the replicas, in proportion to the inverse square of their latencies.
class ReadSelector {
 public:
  // preferred_index gets nearly all reads, unless it is far slower.
  explicit ReadSelector(std::optional<int> preferred_index) : preferred_index_(preferred_index) {}

  void add_sample(int replica_index, Duration latency);
  // Another replica had to answer instead, after `wait`.
  void add_timeout(int replica_index, Duration wait);
  void reset_replica(int replica_index) { latencies_[replica_index] = 0; }
  int draw_replica(const std::array<bool, kReplicaCount>& is_available, Random& random) const;

 private:
  std::optional<int> preferred_index_;
  std::array<Duration, kReplicaCount> latencies_{};  // 0 before the first sample.
};

}  // namespace lomond::journal
