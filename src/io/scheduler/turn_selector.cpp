#include "io/scheduler/turn_selector.h"

#include <bit>

namespace lomond {

std::optional<TaskIndex> TurnSelector::take_session() {
  for (const bool may_steal : {false, true}) {
    for (std::size_t priority = 0; priority < kPriorityCount; ++priority) {
      if (const auto index = take_session(priority, may_steal || priority == 0)) return index;
    }
  }
  return std::nullopt;
}

std::optional<TaskIndex> TurnSelector::take_session(std::size_t priority, bool may_steal) {
  TaskTable& table = dispatch_.table;
  const TaskIndex word_count = (table.slot_count + 63) / 64;
  for (TaskIndex word_index = 0; word_index < word_count; ++word_index) {
    std::atomic<std::uint64_t>& word = table.ready_sessions[priority][word_index];
    for (std::uint64_t bits = word & (may_steal ? UINT64_MAX : own_sessions_[word_index]); bits != 0;
         bits &= bits - 1) {
      const std::uint64_t bit = bits & -bits;
      const TaskIndex index = word_index * 64 + std::countr_zero(bit);
      if (const int core = table.slots[index].core; core != core_) {
        own_sessions_[word_index] &= ~bit;
        if (!may_steal || (core != kNoCore && dispatch_.cores[core].is_polling)) continue;
      }
      if ((word.fetch_and(~bit) & bit) == 0) continue;
      own_sessions_[word_index] |= bit;
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace lomond
