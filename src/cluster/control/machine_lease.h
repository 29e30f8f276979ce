// Fences a machine's nodes before the launcher starts them elsewhere. Replicas have no such lease: a group works
// without one, and moving it abandons a disk, so that waits for two failure timeouts.
#pragma once

#include "cluster/layout/topology.h"

namespace lomond {

constexpr bool needs_lease(Role role) { return role != Role::kJournal; }

// The launcher moves a machine's nodes when it has received nothing from it for this long.
constexpr Duration get_failover_timeout(const ClusterShape& shape) {
  return std::max(3 * kSecond, shape.failure_timeout / 10 * 3);
}

// The machine's side. All times are on its monotonic clock.
class MachineLease {
 public:
  // The rest of the failover timeout covers a heartbeat interval and the machine's scheduling delay.
  MachineLease(const ClusterShape& shape, Timestamp now)
      : duration_(get_failover_timeout(shape) / 4 * 3), expiry_time_(now + duration_) {}

  // The launcher has received a heartbeat that the machine sent at send_time. Counting from that time, instead of from
  // now, makes a delayed acknowledgement harmless.
  void acknowledge_heartbeat(Timestamp send_time) { expiry_time_ = std::max(expiry_time_, send_time + duration_); }
  Timestamp get_expiry_time() const { return expiry_time_; }
  bool is_valid(Timestamp now) const { return now < expiry_time_; }

 private:
  Duration duration_;
  Timestamp expiry_time_;
};

}  // namespace lomond
