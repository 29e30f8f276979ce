// Data parallelism for bulk work.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace lomond {

// Returns the number of processors on which this process may run, or its cgroup CPU quota if that is lower.
std::size_t get_core_count();

// Calls `task` for each index in [0, task_count) on up to thread_count threads, the caller's included. If tasks
// throw, rethrows the exception of the lowest index after all tasks have ended.
void run_in_parallel(std::size_t task_count, std::size_t thread_count, const std::function<void(std::size_t)>& task);

// While it exists, its thread's calls of run_in_parallel reuse their threads. Calls within a task always do. Declare
// one before a loop of such calls, because the end of a thread interrupts every core that runs the process.
class ThreadPoolScope {
 public:
  class Pool;

  ThreadPoolScope();
  ThreadPoolScope(const ThreadPoolScope&) = delete;
  ThreadPoolScope& operator=(const ThreadPoolScope&) = delete;
  ~ThreadPoolScope();

 private:
  std::unique_ptr<Pool> pool_;  // Null within another scope.
};

}  // namespace lomond
