// Measures the tasks of one run on one machine, and puts them on the cores that CorePolicy gives their stages.
#pragma once

#include <thread>

#include "io/scheduler/task_table.h"
#include "io/scheduling.h"

namespace lomond {

// Schedules the tasks of `table` on `cores` until the thread is destroyed.
std::jthread start_scheduler(TaskTable& table, CoreList cores);

// Returns the cores that this process may reserve, in an order that differs between runs.
CoreList get_reservable_cores(std::uint64_t run_id);

}  // namespace lomond
