#include "io/scheduler/turn_selector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lomond {
namespace {

constexpr std::uint64_t get_bit(TaskIndex index) { return std::uint64_t{1} << index % 64; }

}  // namespace

template <typename GetMask, typename Visitor>
void TurnSelector::visit_ready_sessions(std::size_t priority, GetMask get_mask, Visitor visit) const {
  for (TaskIndex word_index = 0, word_count = (table_.slot_count + 63) / 64; word_index < word_count; ++word_index) {
    for (std::uint64_t bits = table_.ready_sessions[priority][word_index] & get_mask(word_index); bits != 0;
         bits &= bits - 1) {
      visit(word_index * 64 + std::countr_zero(bits));
    }
  }
}

std::optional<TaskIndex> TurnSelector::take_session(Timestamp now) {
  add_own_session(table_.newest_sessions[core_]);
  std::optional<TaskIndex> index = take_own_session(0);
  if (!index) index = take_overdue_session(0, now);
  for (std::size_t priority = 1; priority < kPriorityCount && !index; ++priority) index = take_own_session(priority);
  for (std::size_t priority = 1; priority < kPriorityCount && !index; ++priority)
    index = take_overdue_session(priority, now);
  return index;
}

std::optional<TaskIndex> TurnSelector::take_own_session(std::size_t priority) {
  std::pair first(kNever, TaskIndex{});
  visit_ready_sessions(
      priority, [this](TaskIndex word_index) { return own_sessions_[word_index]; },
      [&](TaskIndex index) {
        const TaskSlot& slot = table_.slots[index];
        if (slot.home_core == core_) {
          first = std::min(first, {slot.rank, index});
        } else {
          own_sessions_[index / 64] &= ~get_bit(index);
        }
      });
  return first.first != kNever && claim_session(priority, first.second) ? std::optional(first.second) : std::nullopt;
}

std::optional<TaskIndex> TurnSelector::take_overdue_session(std::size_t priority, Timestamp now) {
  if (now < search_times_[priority]) return std::nullopt;
  std::pair first(kNever, TaskIndex{});
  visit_ready_sessions(
      priority, [](TaskIndex) { return UINT64_MAX; },
      [&](TaskIndex index) {
        const TaskSlot& slot = table_.slots[index];
        first = std::min(first, {slot.home_core == kNoCore || slot.home_core == core_ ? 0 : slot.move_time.load(), index});
      });
  if (first.first <= now) return claim_session(priority, first.second) ? std::optional(first.second) : std::nullopt;
  search_times_[priority] = std::min(first.first, now + get_move_delay(priority));
  return std::nullopt;
}

bool TurnSelector::claim_session(std::size_t priority, TaskIndex index) {
  if ((table_.ready_sessions[priority][index / 64].fetch_and(~get_bit(index)) & get_bit(index)) == 0) return false;
  add_own_session(index);
  table_.slots[index].home_core.store(core_, std::memory_order_relaxed);
  return true;
}

void TurnSelector::add_own_session(TaskIndex index) { own_sessions_[index / 64] |= get_bit(index); }

}  // namespace lomond
