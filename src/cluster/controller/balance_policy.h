// Moves sessions by their measured load, so that the one which will finish last gets a faster or quieter machine.
// journal/decisions/session-moves.md derives the model.
#pragma once

#include "cluster/controller/load_history.h"
#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

class BalancePolicy {
 public:
  void balance_sessions(ConfigurationDraft& draft);

 private:
  Timestamp start_time_ = kNever;
  Timestamp next_time_ = 0;
  LoadHistory history_;
  std::map<SessionAssignment, Timestamp> next_move_times_;
  // After a move, the measurements of both machines describe their former sessions for a while.
  std::map<MachineIndex, Timestamp> settle_times_;
};

}  // namespace lomond
