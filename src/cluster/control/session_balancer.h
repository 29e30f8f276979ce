// Moves sessions off a saturated machine whose host is behind. See journal/trailing-windows.md.
#pragma once

#include "cluster/control/control_messages.h"

namespace lomond {

// A move is two placements: one without a host, and after the source has stopped the worker, one with the target. One
// session moves at a time.
class SessionBalancer {
 public:
  // Exceeds kLoadPeriod, so that both hosts have measured their load again, and after the previous move.
  static constexpr Duration kMinImbalanceDuration = kLoadPeriod * 3 / 2;

  explicit SessionBalancer(std::span<const NodeSpec> nodes) : nodes_(nodes), loads_(nodes.size()) {}

  // Returns whether the report ends a move, in which case the host has work again, however far it had come.
  bool handle_load(NodeIndex index, const HostLoad& load);
  // Returns whether it has added a placement. `statuses` is indexed like the nodes.
  bool update_placements(std::span<const NodeStatus> statuses, Timestamp now);

  const std::vector<SessionPlacement>& get_placements() const { return placements_; }
  // While this holds, the hosts' statuses may omit the session.
  bool is_moving() const { return move_.has_value(); }

 private:
  struct Move {
    NodeIndex source = 0;
    NodeIndex target = 0;
  };

  std::optional<Move> find_move(std::span<const NodeStatus> statuses) const;

  std::span<const NodeSpec> nodes_;
  std::vector<HostLoad> loads_;
  std::vector<SessionPlacement> placements_;
  std::optional<Move> move_;
  Timestamp imbalance_start_time_ = kNever;
};

}  // namespace lomond
