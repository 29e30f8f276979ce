// Chooses the session that a core of Stage::kSession runs next. It does no I/O.
#pragma once

#include <optional>
#include <vector>

#include "io/scheduler/task_table.h"

namespace lomond {

// What the cores of Stage::kSession share.
struct DispatchState {
  struct alignas(64) Core {
    std::atomic<bool> is_polling;  // It is about to take its own ready sessions.
  };
  TaskTable& table;
  std::vector<Core> cores;
};

class TurnSelector {
 public:
  TurnSelector(DispatchState& dispatch, int core) : dispatch_(dispatch), core_(core) {}

  // Removes a ready session. The most urgent ones take any free core, and the others move only to a core that has no
  // ready session of its own. The caller must set the slot's core.
  std::optional<TaskIndex> take_session();

 private:
  std::optional<TaskIndex> take_session(std::size_t priority, bool may_steal);

  DispatchState& dispatch_;
  const int core_;
  std::array<std::uint64_t, kMaxTaskCount / 64> own_sessions_{};  // Their last turn here left their caches warm.
};

}  // namespace lomond
