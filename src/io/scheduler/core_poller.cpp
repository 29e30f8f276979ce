#include "io/scheduler/core_poller.h"

#include <sched.h>

#include "base/clock.h"
#include "io/scheduling.h"

#include "base/experiment.h"
namespace lomond {
namespace {

// A thread that the kernel has woken on the core waits for these polls, which take a few microseconds.
constexpr int kPollsPerYield = 32;
thread_local int x_pause;

std::optional<TaskIndex> poll_sessions(TurnSelector& selector) {
  std::optional<TaskIndex> index;
  for (int count = 0; count < kPollsPerYield; ++count) {
    index = selector.take_session(get_monotonic_time());
    if (index) break;
    for (int i = 0; i < x_pause; ++i) __builtin_ia32_pause();
    if (x_pause && count == 4) break;
    __builtin_ia32_pause();
  }
  return index;
}

TaskSlot* x_slots;
void start_turn(TaskSlot& slot, int core) {
  trace(kXTake, &slot - x_slots, core, slot.core != core);
  if (const pid_t task_id = slot.task_id; task_id != 0 && slot.core != core) {
    set_thread_cores({core}, task_id);
    slot.core = core;
  }
  Futex::wake_waiters(&slot.turn_signal);
}

}  // namespace

std::jthread start_core_poller(int core, Stage stage, TaskTable& table) {
  return std::jthread([core, stage, &table](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "lomond-poller");
    set_thread_cores({core});
    set_thread_class(ThreadClass::kStep);
    x_slots = table.slots.data();
    TurnSelector selector(table, core);
    for (; !stop_token.stop_requested(); sched_yield()) {
      x_pause = XVAL("PAUSE", 0);
      if (stage != Stage::kSession) for (int i = 0; i < x_pause; ++i) __builtin_ia32_pause();
      if (stage != Stage::kSession) continue;
      if (const auto index = poll_sessions(selector)) {
        start_turn(table.slots[*index], core);
      }
    }
  });
}

}  // namespace lomond
