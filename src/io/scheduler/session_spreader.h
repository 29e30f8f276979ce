// Gives the sessions for which a round waits different cores, so that their turns run at the same time. It does no I/O.
// See journal/decisions/critical-sessions.md.
#pragma once

#include <span>
#include <vector>

#include "io/scheduler/task_table.h"

namespace lomond {

class SessionSpreader {
 public:
  explicit SessionSpreader(TaskTable& table) : table_(table) {}

  // Changes the home cores of as few `critical` sessions as it takes for no core to have over its share, rounded up.
  // Among equal cores, it prefers that with the fewest `urgent` ones. None of the sessions may be ready.
  void spread_sessions(std::span<const TaskIndex> critical, std::span<const TaskIndex> urgent);

 private:
  struct CoreLoad {
    int core = kNoCore;
    std::size_t critical_count = 0;
    std::size_t urgent_count = 0;
  };

  CoreLoad* find_home_load(TaskIndex index);

  TaskTable& table_;
  std::vector<CoreLoad> loads_;  // Sorted by core.
  std::vector<TaskIndex> displaced_sessions_;
};

}  // namespace lomond
