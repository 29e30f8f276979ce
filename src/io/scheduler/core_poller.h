// The threads that reserved cores run when they have nothing else. Such a core never halts, so waking a thread on it
// needs no interrupt, which in a virtual machine costs more than the thread's work.
#pragma once

#include <thread>

#include "io/scheduler/turn_selector.h"

namespace lomond {

// Yields `core` to any other thread. In Stage::kSession it also runs ready sessions there, one turn at a time.
std::jthread start_core_poller(int core, Stage stage, TaskTable& table);

}  // namespace lomond
