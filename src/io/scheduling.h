// Scheduling classes and cores of threads. None needs a privilege, and a refusal costs only speed. Each setting
// applies to one thread and those that it starts. A thread_id of 0 is the calling thread.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <vector>

namespace lomond {

enum class ThreadClass : std::uint8_t {
  kUrgent,  // A short time slice makes Linux 6.12 and later run it as soon as it wakes.
  kStep,    // Waits for the running thread, and then goes before those below.
  kNormal,  // Does not preempt other threads when it wakes.
  kBulk,    // As kNormal, with a lower weight for good.
  kIdle,    // Has the lowest weight, and any thread that wakes may preempt it.
};

using CoreList = std::vector<int>;

CoreList get_thread_cores();
// Does nothing if `cores` is empty.
void set_thread_cores(const CoreList& cores, pid_t thread_id = 0);
void set_thread_class(ThreadClass thread_class, pid_t thread_id = 0);

// In nanoseconds.
std::int64_t get_thread_cpu_time();

// Moves the thread to `cores`, and makes it alone poll briefly before it sleeps, because waking a halted core takes 30
// to 80 us. Polling threads yield to each other. Does nothing if `cores` is empty.
void pin_polling_thread(const CoreList& cores, ThreadClass thread_class = ThreadClass::kNormal);
// Returns true if the thread may spin and is_done returns true within 2 ms.
bool spin_until(const std::function<bool()>& is_done);

}  // namespace lomond
