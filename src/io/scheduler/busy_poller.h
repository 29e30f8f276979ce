// Lets a service thread on a reserved core poll for its next work instead of sleeping. The core would poll anyway, and
// neither the thread nor its peer then pays for a wake-up. Without a reserved core, the thread always sleeps.
#pragma once

#include "io/scheduler/task_table.h"

namespace lomond {

class BusyPoller {
 public:
  explicit BusyPoller(TaskSlot* slot = find_thread_slot()) : slot_(slot) {}

  // Whether the next pass should look for work without waiting.
  bool is_polling() const { return is_polling_; }
  // `event_count` must have risen if the pass found work. Otherwise the core's other threads get their turn.
  void finish_pass(std::uint64_t event_count, Timestamp now);

 private:
  TaskSlot* slot_;
  bool is_polling_ = false;
  std::uint64_t event_count_ = 0;
  Timestamp end_time_ = 0;
  Duration idle_cpu_time_ = 0;  // The thread's, after the previous pass if that found no work.
};

}  // namespace lomond
