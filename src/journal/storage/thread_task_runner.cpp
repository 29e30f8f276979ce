#include "journal/storage/thread_task_runner.h"

#include <csignal>
#include <utility>

#include "io/scheduler/busy_poller.h"
#include "io/scheduling.h"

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
  loop_.add_source(*this);
}

ThreadTaskRunner::~ThreadTaskRunner() {
  loop_.remove_source(*this);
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
  ++workers_[queue].started_count;
  workers_[queue].task_condition.notify_one();
}

bool ThreadTaskRunner::request_log_core() {
  TaskSlot* slot = log_slot_;
  if (slot == nullptr) return false;
  if (!slot->needs_disk_core) slot->needs_disk_core = true;
  return slot->has_disk_core;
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
  if (&worker == &workers_[kLogQueue]) {
    join_service_stage(Stage::kCommit);
    log_slot_ = find_thread_slot();
    if (log_slot_ != nullptr) log_slot_.load()->is_log_thread = true;
  } else {
    set_thread_class(ThreadClass::kNormal);
  }
  const TaskSlot* slot = find_thread_slot();
  BusyPoller poller;
  for (std::uint64_t task_count = 1; Task task = wait_for_task(worker); ++task_count) {
    Completion completion;
    try {
      completion = std::exchange(task, {})();
    } catch (...) {
      completion = [exception = std::current_exception()] { std::rethrow_exception(exception); };
    }
    post_completion(std::move(completion));
    while (slot != nullptr && slot->has_disk_core && worker.started_count <= task_count) {
      poller.finish_pass(task_count, get_monotonic_time());
      if (!poller.is_polling()) break;
    }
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
  lock.unlock();
  has_completions_ = true;
  completion_condition_.notify_one();
  if (is_loop_asleep_.exchange(false)) loop_.post_callback([] {});
}

// post_completion sets its flag before it reads this one, so either it wakes the loop or this sees the completion.
bool ThreadTaskRunner::prepare_sleep() {
  is_loop_asleep_ = true;
  return !has_completions_;
}

bool ThreadTaskRunner::poll_events() {
  if (is_loop_asleep_) is_loop_asleep_ = false;
  if (!has_completions_ || !has_completions_.exchange(false)) return false;
  run_completions();
  return true;
}

void ThreadTaskRunner::run_completions() {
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
