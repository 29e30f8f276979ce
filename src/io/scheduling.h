// Scheduling classes and cores of threads. None needs a privilege, and a refusal costs only speed. Each setting
// applies to one thread and those that it starts. A thread_id of 0 is the calling thread.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace lomond {

enum class ThreadClass : std::uint8_t {
  kUrgent,  // A short time slice makes Linux 6.12 and later run it as soon as it wakes.
  kStep,    // Waits for the running thread, and then goes before those below.
  kNormal,  // Does not preempt other threads when it wakes.
  kBulk,    // As kNormal, with a lower weight for good.
};

using CoreList = std::vector<int>;

CoreList get_thread_cores();
// Does nothing if `cores` is empty.
void set_thread_cores(const CoreList& cores, pid_t thread_id = 0);
void set_thread_class(ThreadClass thread_class, pid_t thread_id = 0);

}  // namespace lomond
