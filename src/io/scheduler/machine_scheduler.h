// Measures the tasks of one run on one machine, and puts them on the cores that CorePolicy gives their stages.
#pragma once

#include <thread>

#include "io/scheduler/task_table.h"
#include "io/scheduling.h"

namespace lomond {

// Schedules the tasks of `table` on `cores` until the thread is destroyed. With has_predictors, a session that
// commits rarely is taken to follow predictions, and gets no reserved core.
std::jthread start_scheduler(TaskTable& table, CoreList cores, bool has_predictors = false);

// Returns the cores that this process may reserve, in an order that differs between runs.
CoreList get_reservable_cores(std::uint64_t run_id);

}  // namespace lomond
