// Scheduling classes and cores of threads. None needs a privilege, and a refusal costs only speed. Each setting
// applies to the calling thread and those that it starts.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace lomond {

enum class ThreadClass : std::uint8_t {
  kUrgent,  // On a dependent step. A short time slice makes Linux 6.12 and later run it as soon as it wakes.
  kNormal,  // Does not preempt other threads when it wakes.
  kBulk,    // As kNormal, with a lower weight for good.
};

using CoreList = std::vector<int>;

long get_tuning(const char* name, long default_value);
CoreList get_thread_cores();
// Does nothing if `cores` is empty.
void set_thread_cores(const CoreList& cores);
void set_thread_class(ThreadClass thread_class);

// In nanoseconds.
std::int64_t get_thread_cpu_time();

// Makes only the calling thread poll briefly before it sleeps, because waking a halted core takes 30 to 80 us.
void set_thread_spinning(bool is_enabled);
// Does nothing if `cores` is empty. Threads that spin yield to each other instead of preempting.
void pin_step_thread(const CoreList& cores, bool is_spinning);
// Returns true if the thread may spin and is_done returns true within 2 ms.
bool spin_until(const std::function<bool()>& is_done);

}  // namespace lomond
