// Chooses the session that a core of Stage::kSession runs next. It does no I/O.
#pragma once

#include <optional>

#include "io/scheduler/task_table.h"

namespace lomond {

class TurnSelector {
 public:
  TurnSelector(TaskTable& table, int core) : table_(table), core_(core) {}

  // Removes a ready session. A turn on another core finds its caches cold, so a session moves only after its
  // move_time: an urgent one to a core without urgent sessions, and any other to a core without ready sessions. The
  // caller must pin it.
  std::optional<TaskIndex> take_session(Timestamp now);

 private:
  std::optional<TaskIndex> take_own_session(std::size_t priority);
  std::optional<TaskIndex> take_overdue_session(std::size_t priority, Timestamp now);
  bool claim_session(std::size_t priority, TaskIndex index);
  void add_own_session(TaskIndex index);
  template <typename GetMask, typename Visitor>
  void visit_ready_sessions(std::size_t priority, GetMask get_mask, Visitor visit) const;

  TaskTable& table_;
  const int core_;
  std::array<std::uint64_t, kMaxTaskCount / 64> own_sessions_{};  // They may have moved to another core since.
  // Reading the slots of other cores slows the relay that writes them, so each search sets the time of the next.
  std::array<Timestamp, kPriorityCount> search_times_{};
};

}  // namespace lomond
