// A timer on its own thread, for an object whose owner may stop calling it at any time.
#pragma once

#include <condition_variable>
#include <thread>

#include "io/event_loop.h"

namespace lomond::journal {

class BackgroundTimer {
 public:
  // `callback` runs with `mutex` locked. The thread that destroys the timer must not hold `mutex`.
  BackgroundTimer(std::mutex& mutex, Duration delay, EventLoop::Callback callback)
      : thread_([this, &mutex, delay, callback = std::move(callback)](const std::stop_token& stop_token) {
          std::unique_lock lock(mutex);
          while (scheduled_.wait(lock, stop_token, [this] { return is_scheduled_; }) && !stop_token.stop_requested()) {
            lock.unlock();
            sleep_for(delay);
            lock.lock();
            is_scheduled_ = false;
            callback();
          }
        }) {}

  // Runs the callback within `delay`, or as soon afterwards as `mutex` is free. The caller holds `mutex`.
  void schedule_once() {
    if (!std::exchange(is_scheduled_, true)) scheduled_.notify_one();
  }

 private:
  bool is_scheduled_ = false;
  std::condition_variable_any scheduled_;
  std::jthread thread_;  // Last, because it uses the other members.
};

}  // namespace lomond::journal
