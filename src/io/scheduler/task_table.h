// The memory through which a machine's nodes tell its scheduler about their processes and threads. Workers map it
// read-only. A turn is a worker's run from one commit to the next.
#pragma once

#include <sys/types.h>

#include "io/futex.h"
#include "io/scheduler/stage.h"

namespace lomond {

using TaskIndex = std::uint32_t;
inline constexpr TaskIndex kMaxTaskCount = 1 << 16;
inline constexpr std::size_t kPriorityCount = 4;
inline constexpr std::size_t kMaxCoreCount = 1024;  // As in cpu_set_t.
inline constexpr int kNoCore = -1;

struct alignas(64) TaskSlot {
  std::atomic<pid_t> owner_id;  // The node's process, or 0 if the slot is free.
  std::atomic<pid_t> task_id;   // A thread in a service stage, and otherwise a process; 0 while none runs.
  std::atomic<Stage> stage;
  std::atomic<bool> is_dispatched;  // Its turns wait for a core of Stage::kSession.
  std::atomic<int> core;            // To which it is pinned, or kNoCore.
  std::atomic<int> home_core;       // Which runs its next turn unless that is overdue, or kNoCore.
  Futex turn_signal;
  // Of the turn that is ready.
  std::atomic<Timestamp> move_time;    // From then on, any core may run it.
  std::atomic<std::int64_t> rank;      // Within a priority, a core runs the least first.
  std::atomic<Duration> polling_time;  // The part of its CPU time that is no load; see BusyPoller.
};

struct TaskTable {
  using Bitmap = std::array<std::atomic<std::uint64_t>, kMaxTaskCount / 64>;

  // The sessions that wait for a core, with the most urgent first. A killed node cannot leave a bitmap inconsistent.
  alignas(64) std::array<Bitmap, kPriorityCount> ready_sessions;
  alignas(64) std::atomic<TaskIndex> slot_count;  // Later slots have never been used.
  std::atomic<bool> has_spare_session_cores;      // A session that polls for its commit then delays no other for long.
  std::array<std::atomic<std::uint64_t>, kMaxCoreCount / 64> session_cores;  // A bitmap.
  // For each core, the last session that a SessionSpreader has given to it.
  alignas(64) std::array<std::atomic<TaskIndex>, kMaxCoreCount> newest_sessions;
  std::array<TaskSlot, kMaxTaskCount> slots;
};

// How long a ready session waits for its own core. See journal/decisions/urgent-turns.md.
Duration get_move_delay(std::size_t priority);

// Owns a slot. The scheduler frees those of a node that has ended.
class ScheduledTask {
 public:
  ScheduledTask(TaskTable& table, Stage stage, pid_t task_id = 0);
  ScheduledTask(const ScheduledTask&) = delete;
  ScheduledTask& operator=(const ScheduledTask&) = delete;
  ~ScheduledTask();

  TaskIndex get_index() const { return index_; }
  TaskSlot& get_slot() const { return table_.slots[index_]; }
  void set_task_id(pid_t task_id) { table_.slots[index_].task_id = task_id; }
  // Wakes the waiter of the slot's turn_signal. `slack` is at most 0 for a session that should not miss the next
  // round, and 1 for one that is as far ahead as it may be. The least slack runs first.
  void grant_turn(double slack, Timestamp now);

 private:
  TaskTable& table_;
  TaskIndex index_ = 0;
};

// Makes this process a task of Stage::kBulk for the rest of its life. `table` must stay mapped.
void attach_to_scheduler(TaskTable& table);
// Makes the calling thread urgent and, if the process is attached, a task of `stage` until the thread ends.
void join_service_stage(Stage stage);
// Returns the slot that join_service_stage gave the calling thread, or nullptr.
TaskSlot* find_thread_slot();
// Lets the other threads of the calling service thread's reserved core run. Does nothing if it has no such core.
void yield_reserved_core();

}  // namespace lomond
