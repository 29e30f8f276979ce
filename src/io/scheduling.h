// Scheduling classes of threads. None needs a privilege.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace lomond {

enum class ThreadClass : std::uint8_t {
  kUrgent,  // On a dependent step. A short time slice makes Linux 6.12 and later run it as soon as it wakes.
  kNormal,  // Does not preempt other threads when it wakes.
  kBulk,    // As kNormal, with a lower weight for good.
};

// Applies to the calling thread and those that it starts. A refusal costs only speed.
inline void set_thread_class(ThreadClass thread_class) {
  constexpr int kBulkNiceness = 5;
  const int niceness = getpriority(PRIO_PROCESS, 0);
  const bool is_urgent = thread_class == ThreadClass::kUrgent;
  // glibc 2.36 declares neither sched_setattr nor its argument.
  const struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t niceness, priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{.size = sizeof(attributes),
               .policy = static_cast<std::uint32_t>(is_urgent ? SCHED_OTHER : SCHED_BATCH),
               .niceness = thread_class == ThreadClass::kBulk ? std::max(niceness, kBulkNiceness) : niceness,
               .runtime_ns = is_urgent ? 100'000U : 0U};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace lomond
