// Chooses the session that a core of Stage::kSession runs next. It does no I/O.
#pragma once

#include <optional>

#include "io/scheduler/task_table.h"

namespace lomond {

// A turn on another core finds its caches cold, and takes about a third longer. A session therefore stays on its core,
// unless another has seen sessions wait for this long. See journal/decisions/local-rounds.md.
inline constexpr Duration kCriticalMoveDelay = 30 * kMicrosecond;
inline constexpr Duration kMoveDelay = 200 * kMicrosecond;

class TurnSelector {
 public:
  TurnSelector(TaskTable& table, int core) : table_(table), core_(core) {}

  // Removes a ready session: a critical one, or else one of this core, or else any. The caller must set its core.
  std::optional<TaskIndex> take_session(Timestamp now);

 private:
  std::optional<TaskIndex> take_ready_session(std::size_t priority, bool may_move);
  std::optional<TaskIndex> move_session(bool is_critical, Timestamp now);
  TaskIndex get_word_count() const { return (table_.slot_count + 63) / 64; }

  TaskTable& table_;
  const int core_;
  std::array<std::uint64_t, kMaxTaskCount / 64> own_sessions_{};  // Their last turn here left their caches warm.
  std::array<Timestamp, 2> move_times_{kNever, kNever};           // By is_critical.
};

}  // namespace lomond
