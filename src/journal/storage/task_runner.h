// Runs a replica's slow work off the thread that dependent commits wait for.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

namespace lomond::journal {

enum TaskQueue : std::uint8_t { kWriteQueue, kReadQueue, kLogQueue };

inline constexpr std::array kTaskQueues = {kWriteQueue, kReadQueue, kLogQueue};

class TaskRunner {
 public:
  using Completion = std::function<void()>;
  // Runs in the background, and returns what to run on the replica's thread. An exception stops the replica.
  using Task = std::function<Completion()>;

  virtual ~TaskRunner() = default;

  // The tasks of one queue run and complete in order.
  virtual void start_task(TaskQueue queue, Task task) = 0;
  // Waits until every task has completed, including those that completions start.
  virtual void finish_tasks() = 0;
};

}  // namespace lomond::journal
