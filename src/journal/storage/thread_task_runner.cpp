#include "journal/storage/thread_task_runner.h"

#include <csignal>

#include "io/scheduler/task_table.h"
#include "io/scheduling.h"

#include "base/experiment.h"
namespace lomond::journal {

ThreadTaskRunner::ThreadTaskRunner(EventLoop& loop, EventLoop::Callback on_completion)
    : loop_(loop), on_completion_(std::move(on_completion)) {
  // The threads inherit a full mask, so that signals reach the loop's thread.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  for (Worker& worker : workers_) worker.thread = std::thread([this, &worker] { run_tasks(worker); });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

ThreadTaskRunner::~ThreadTaskRunner() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  for (Worker& worker : workers_) {
    worker.task_condition.notify_one();
    worker.thread.join();
  }
}

void ThreadTaskRunner::start_task(TaskQueue queue, Task task) {
  ++incomplete_count_;
  std::unique_lock lock(mutex_);
  workers_[queue].tasks.push_back(std::move(task));
  lock.unlock();
  workers_[queue].task_condition.notify_one();
}

void ThreadTaskRunner::finish_tasks() {
  while (incomplete_count_ > 0) {
    std::unique_lock lock(mutex_);
    completion_condition_.wait(lock, [this] { return !completions_.empty(); });
    lock.unlock();
    run_completions();
  }
}

void ThreadTaskRunner::run_tasks(Worker& worker) {
  pthread_setname_np(pthread_self(), "lomond-storage");
  if (&worker == &workers_[kLogQueue]) {
    join_service_stage(Stage::kCommit);
  } else {
    set_thread_class(ThreadClass::kNormal);
  }
  while (Task task = wait_for_task(worker)) {
    Completion completion;
    try {
      completion = std::exchange(task, {})();
    } catch (...) {
      completion = [exception = std::current_exception()] { std::rethrow_exception(exception); };
    }
    post_completion(std::move(completion));
  }
}

TaskRunner::Task ThreadTaskRunner::wait_for_task(Worker& worker) {
  std::unique_lock lock(mutex_);
  worker.task_condition.wait(lock, [&] { return is_stopping_ || !worker.tasks.empty(); });
  if (is_stopping_) return {};
  Task task = std::move(worker.tasks.front());
  worker.tasks.pop_front();
  return task;
}

void ThreadTaskRunner::post_completion(Completion completion) {
  std::unique_lock lock(mutex_);
  completions_.push_back(std::move(completion));
  if (completions_.size() > 1) return;
  lock.unlock();
  completion_condition_.notify_one();
  loop_.post_callback([weak_self = std::weak_ptr(self_)] {
    if (const auto self = weak_self.lock()) (*self)->run_completions();
  });
}

void ThreadTaskRunner::run_completions() {
  XBusy busy{7};
  std::unique_lock lock(mutex_);
  const std::vector<Completion> completions = std::exchange(completions_, {});
  lock.unlock();
  incomplete_count_ -= completions.size();
  for (const Completion& completion : completions) {
    completion();
    on_completion_();
  }
}

}  // namespace lomond::journal
