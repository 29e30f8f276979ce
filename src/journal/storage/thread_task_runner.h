// A TaskRunner with one thread per queue, whose completions run on an event loop.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "io/event_loop.h"
#include "journal/storage/task_runner.h"

namespace lomond::journal {

class ThreadTaskRunner final : public TaskRunner {
 public:
  // Calls on_completion after each completion.
  ThreadTaskRunner(EventLoop& loop, EventLoop::Callback on_completion);
  // Waits for the running tasks, and discards the other tasks and all completions.
  ~ThreadTaskRunner() override;

  void start_task(TaskQueue queue, Task task) override;
  void finish_tasks() override;

 private:
  struct Worker {
    std::deque<Task> tasks;
    std::condition_variable task_condition;
    std::thread thread;
  };

  void run_tasks(Worker& worker);
  // Returns no task when the runner stops.
  Task wait_for_task(Worker& worker);
  void post_completion(Completion completion);
  void run_completions();

  EventLoop& loop_;
  EventLoop::Callback on_completion_;
  std::shared_ptr<ThreadTaskRunner*> self_ = std::make_shared<ThreadTaskRunner*>(this);  // Posted callbacks outlive it.
  std::size_t incomplete_count_ = 0;
  std::mutex mutex_;  // Guards the members below.
  std::array<Worker, kTaskQueues.size()> workers_;
  std::vector<Completion> completions_;
  std::condition_variable completion_condition_;
  bool is_stopping_ = false;
};

}  // namespace lomond::journal
