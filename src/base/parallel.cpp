#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include "base/cgroup_limits.h"
#include "base/error.h"

namespace lomond {
namespace {

// The scheduler changes a node's affinity while it runs.
const std::size_t kInitialCoreCount = [] {
  cpu_set_t cores;
  check_system_call(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}();

}  // namespace

std::size_t get_core_count() {
  static const std::size_t quota = read_cpu_quota("/").value_or(CPU_SETSIZE);
  return std::min(kInitialCoreCount, quota);
}

void run_in_parallel(std::size_t task_count, std::size_t thread_count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::exception_ptr> errors(task_count);
  const auto run_tasks = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        task(index);
      } catch (...) {
        errors[index] = std::current_exception();
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(thread_count, task_count)) threads.emplace_back(run_tasks);
    run_tasks();
  }
  for (const auto& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace lomond
