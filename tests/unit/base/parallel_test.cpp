#include "base/parallel.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "base/error.h"

namespace lomond {
namespace {

TEST(ParallelTest, RunsEachTaskOnceAndRethrowsTheErrorOfTheLowestIndex) {
  for (const std::size_t thread_count : {1, 4}) {
    std::vector<int> call_counts(1000);
    std::string message;
    try {
      run_in_parallel(call_counts.size(), thread_count, [&](std::size_t index) {
        ++call_counts[index];
        if (index % 10 == 7) throw Error("index={}", index);
      });
    } catch (const Error& error) {
      message = error.what();
    }
    EXPECT_EQ(message, "index=7");
    EXPECT_EQ(call_counts, std::vector<int>(call_counts.size(), 1));
  }
}

// Each task waits for all others, so each needs a thread of its own.
void run_concurrent_tasks(std::size_t task_count, const std::function<void()>& task) {
  std::latch start(static_cast<std::ptrdiff_t>(task_count));
  run_in_parallel(task_count, task_count, [&](std::size_t) {
    start.arrive_and_wait();
    task();
  });
}

TEST(ParallelTest, ReusesThreadsOnlyWithinAScope) {
  static std::atomic<int> thread_count = 0;
  const auto count_thread = [] { [[maybe_unused]] thread_local const int number = ++thread_count; };
  count_thread();
  thread_count = 0;
  {
    const ThreadPoolScope scope;
    for (int index = 0; index < 50; ++index) run_concurrent_tasks(4, count_thread);
  }
  EXPECT_EQ(thread_count, 3);
  run_concurrent_tasks(4, count_thread);
  EXPECT_EQ(thread_count, 6);
}

TEST(ParallelTest, NestedCallsGetTheirOwnThreads) {
  std::latch all_tasks(12);
  std::atomic<int> call_count = 0;
  run_concurrent_tasks(3, [&] {
    run_concurrent_tasks(4, [&] {
      all_tasks.arrive_and_wait();
      ++call_count;
    });
  });
  EXPECT_EQ(call_count, 12);
}

}  // namespace
}  // namespace lomond
