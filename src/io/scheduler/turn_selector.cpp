#include "io/scheduler/turn_selector.h"

#include <algorithm>
#include <bit>
#include <span>

namespace lomond {

std::optional<TaskIndex> TurnSelector::take_session(Timestamp now) {
  std::optional<TaskIndex> index = take_ready_session(0, false);
  if (!index) index = move_session(true, now);
  for (std::size_t priority = 1; priority < kPriorityCount && !index; ++priority)
    index = take_ready_session(priority, false);
  return index ? index : move_session(false, now);
}

std::optional<TaskIndex> TurnSelector::move_session(bool is_critical, Timestamp now) {
  Timestamp& move_time = move_times_[is_critical ? 1 : 0];
  for (std::size_t priority = is_critical ? 0 : 1; priority < (is_critical ? 1 : kPriorityCount); ++priority) {
    const auto words = std::span(table_.ready_sessions[priority]).first(get_word_count());
    if (std::ranges::all_of(words, [](std::uint64_t bits) { return bits == 0; })) continue;
    move_time = std::min(move_time, now + (is_critical ? kCriticalMoveDelay : kMoveDelay));
    if (now < move_time) return std::nullopt;
    move_time = kNever;
    return take_ready_session(priority, true);
  }
  move_time = kNever;
  return std::nullopt;
}

std::optional<TaskIndex> TurnSelector::take_ready_session(std::size_t priority, bool may_move) {
  for (TaskIndex word_index = 0, word_count = get_word_count(); word_index < word_count; ++word_index) {
    std::atomic<std::uint64_t>& word = table_.ready_sessions[priority][word_index];
    for (std::uint64_t bits = word & (may_move ? UINT64_MAX : own_sessions_[word_index]); bits != 0; bits &= bits - 1) {
      const std::uint64_t bit = bits & -bits;
      const TaskIndex index = word_index * 64 + std::countr_zero(bit);
      own_sessions_[word_index] &= ~bit;
      if ((!may_move && table_.slots[index].core != core_) || (word.fetch_and(~bit) & bit) == 0) continue;
      own_sessions_[word_index] |= bit;
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace lomond
