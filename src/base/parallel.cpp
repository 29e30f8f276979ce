#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>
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

thread_local ThreadPoolScope::Pool* current_pool = nullptr;

}  // namespace

// It grows until each request has a thread, so tasks may wait for each other.
class ThreadPoolScope::Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;

  ~Pool() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    request_added_.notify_all();
  }

  // Runs `work`, which must not throw, on this thread and on those of helper_count others that start before it returns.
  void share_work(std::size_t helper_count, const std::function<void()>& work) {
    Job job{work};
    std::unique_lock lock(mutex_);
    for (; idle_count_ < requests_.size() + helper_count; ++idle_count_)
      threads_.emplace_back([this] { serve_requests(); });
    requests_.insert(requests_.end(), helper_count, &job);
    lock.unlock();
    for (std::size_t index = 0; index < helper_count; ++index) request_added_.notify_one();
    work();
    lock.lock();
    std::erase(requests_, &job);
    job.helper_finished.wait(lock, [&] { return job.active_count == 0; });
  }

 private:
  struct Job {
    const std::function<void()>& work;
    std::size_t active_count = 0;
    std::condition_variable helper_finished;
  };

  void serve_requests() {
    current_pool = this;
    for (std::unique_lock lock(mutex_);; ++idle_count_) {
      request_added_.wait(lock, [this] { return is_stopping_ || !requests_.empty(); });
      if (is_stopping_) return;
      Job& job = *requests_.front();
      requests_.pop_front();
      --idle_count_;
      ++job.active_count;
      lock.unlock();
      job.work();
      lock.lock();
      if (--job.active_count == 0) job.helper_finished.notify_one();
    }
  }

  std::mutex mutex_;  // Guards the members below, and each job's active_count.
  std::condition_variable request_added_;
  std::deque<Job*> requests_;
  std::size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;  // Last, so that they end before the other members.
};

ThreadPoolScope::ThreadPoolScope() {
  if (current_pool != nullptr) return;
  pool_ = std::make_unique<Pool>();
  current_pool = pool_.get();
}

ThreadPoolScope::~ThreadPoolScope() {
  if (pool_) current_pool = nullptr;
}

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
  if (std::min(thread_count, task_count) <= 1) {
    run_tasks();
  } else {
    const ThreadPoolScope scope;
    current_pool->share_work(std::min(thread_count, task_count) - 1, run_tasks);
  }
  for (const auto& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace lomond
