// Moves sessions without stopping them: a successor follows their streams, and takes over once it has reproduced them.
// docs/internals/controller.md describes the phases.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

// Returns whether the session of `host` is neither pinned nor moving.
bool is_session_movable(const ConfigurationDraft& draft, NodeIndex host, SessionAssignment session);
// Adds the successor on `target`, with a publisher if that has none. Returns false at the node limit.
bool start_move(ConfigurationDraft& draft, NodeIndex source, const std::vector<SessionAssignment>& sessions,
                MachineIndex target);

class MovePolicy {
 public:
  // Takes each move to its next phase, or cancels it.
  void advance_moves(ConfigurationDraft& draft);
  // Starts the moves off slow and leaving machines. Those of a leaving one are forced after a deadline, or at once if
  // they would clearly miss it.
  void drain_machines(ConfigurationDraft& draft);

 private:
  void advance_move(ConfigurationDraft& draft, SessionMove& move);
  void drain_host(ConfigurationDraft& draft, NodeIndex host, std::vector<double>& loads);

  ConditionTimer<std::pair<NodeIndex, MovePhase>> phases_;  // By successor.
  ConditionTimer<MachineIndex> leaving_machines_;
  std::map<NodeIndex, Timestamp> next_attempt_times_;  // By source.
};

}  // namespace lomond
