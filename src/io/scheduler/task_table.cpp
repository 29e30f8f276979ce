#include "io/scheduler/task_table.h"

#include <sched.h>

#include <algorithm>
#include <bit>
#include <optional>

#include "base/error.h"
#include "io/scheduling.h"

#include "base/experiment.h"
namespace lomond {
namespace {

TaskTable* attached_table = nullptr;
thread_local std::optional<ScheduledTask> service_thread;

// Each priority covers four times the slack of the one before it.
std::size_t get_priority(double slack) {
  constexpr unsigned kScale = 1U << 2 * (kPriorityCount - 1);
  return (std::bit_width(static_cast<unsigned>(std::clamp(slack * kScale, 0.0, kScale - 1.0))) + 1) / 2;
}

}  // namespace

Duration get_move_delay(std::size_t priority) { return priority == 0 ? Duration(XVAL("MOVE", 80) * kMicrosecond) : kMillisecond; }

ScheduledTask::ScheduledTask(TaskTable& table, Stage stage, pid_t task_id) : table_(table) {
  const pid_t owner_id = getpid();
  for (pid_t free_id = 0; !table.slots[index_].owner_id.compare_exchange_strong(free_id, owner_id); free_id = 0) {
    if (++index_ == kMaxTaskCount) throw Error("a machine can run at most {} sessions and nodes", kMaxTaskCount);
  }
  TaskSlot& slot = table.slots[index_];
  slot.stage = stage;
  slot.core = slot.home_core = kNoCore;
  slot.polling_time = 0;
  slot.task_id = task_id;
  for (TaskIndex count = table.slot_count; count <= index_;) table.slot_count.compare_exchange_weak(count, index_ + 1);
}

ScheduledTask::~ScheduledTask() {
  set_task_id(0);
  table_.slots[index_].owner_id = 0;
}

void ScheduledTask::grant_turn(double slack, Timestamp now) {
  TaskSlot& slot = table_.slots[index_];
  const std::size_t priority = get_priority(slack);
  slot.move_time.store(now + get_move_delay(priority), std::memory_order_relaxed);
  slot.rank.store(now + static_cast<Duration>(std::clamp(slack, -1.0, 0.0) * kSecond), std::memory_order_relaxed);
  trace(kXGrant, index_, priority);
  slot.turn_signal.count_change();
  if (slot.is_dispatched) table_.ready_sessions[priority][index_ / 64] |= std::uint64_t{1} << index_ % 64;
  // Otherwise the scheduler wakes the session when it clears is_dispatched.
  if (!slot.is_dispatched) Futex::wake_waiters(&slot.turn_signal);
}

void attach_to_scheduler(TaskTable& table) {
  static const ScheduledTask process(table, Stage::kBulk, getpid());
  attached_table = &table;
}

void join_service_stage(Stage stage) {
  set_thread_class(ThreadClass::kUrgent);
  if (attached_table != nullptr) service_thread.emplace(*attached_table, stage, gettid());
}

TaskSlot* find_thread_slot() { return service_thread ? &service_thread->get_slot() : nullptr; }

void yield_reserved_core() {
  if (service_thread && service_thread->get_slot().core != kNoCore) sched_yield();
}

}  // namespace lomond
