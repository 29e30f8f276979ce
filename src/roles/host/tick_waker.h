// Wakes the workers of a live host for each tick of the wall clock.
#pragma once

#include "io/futex.h"
#include "roles/node/node_context.h"

namespace lomond {

// One thread needs longer than a tick to wake hundreds of processes, so each of several threads wakes a share of them.
// The threads never end, so the object must live as long as the process.
class TickWaker {
 public:
  TickWaker(Futex& slice_signal, std::size_t worker_count) : slice_signal_(slice_signal) {
    constexpr std::size_t kMinWorkersPerThread = 16;
    const std::size_t thread_count =
        std::clamp<std::size_t>(worker_count / kMinWorkersPerThread, 1, get_bulk_thread_count());
    const auto waiter_count = static_cast<int>(worker_count / thread_count + 1);
    for (std::size_t index = 0; index < thread_count; ++index) {
      start_thread([this, waiter_count] { forward_wakeups(waiter_count); });
    }
  }

  void wake_workers() {
    slice_signal_.count_change();
    ++tick_count_;
    tick_signal_.notify_all();
  }

 private:
  [[noreturn]] void forward_wakeups(int waiter_count) const {
    for (std::uint64_t handled_count = 0;;) {
      tick_signal_.wait_until([&] { return tick_count_ != handled_count; });
      handled_count = tick_count_;
      slice_signal_.wake_first_waiters(waiter_count);
    }
  }

  Futex& slice_signal_;
  Futex tick_signal_;
  std::atomic<std::uint64_t> tick_count_ = 0;
};

}  // namespace lomond
