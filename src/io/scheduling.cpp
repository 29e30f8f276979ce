#include "io/scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "base/error.h"

namespace lomond {
namespace {

std::uint64_t get_time_slice_ns(ThreadClass thread_class) {
  if (thread_class == ThreadClass::kUrgent) return 100'000;
  return thread_class == ThreadClass::kStep ? 1'000'000 : 3'000'000;
}

}  // namespace

CoreList get_thread_cores() {
  cpu_set_t set;
  check_system_call(sched_getaffinity(0, sizeof(set), &set), "sched_getaffinity");
  CoreList cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void set_thread_cores(const CoreList& cores, pid_t thread_id) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  if (!cores.empty()) sched_setaffinity(thread_id, sizeof(set), &set);
}

void set_thread_class(ThreadClass thread_class, pid_t thread_id) {
  constexpr int kBulkNiceness = 5;
  const int niceness = getpriority(PRIO_PROCESS, thread_id);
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
               .runtime_ns = get_time_slice_ns(thread_class)};
  syscall(SYS_sched_setattr, thread_id, &attributes, 0);
}

}  // namespace lomond
