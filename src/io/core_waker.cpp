#include "io/core_waker.h"

#include <sched.h>

#include "io/scheduling.h"

namespace lomond {

CoreWaker::CoreWaker(int core)
    : thread_([this, core](const std::stop_token& stop_token) {
        pin_polling_thread({core});
        pthread_setname_np(pthread_self(), "lomond-waker");
        serve_requests(stop_token);
      }) {}

CoreWaker::~CoreWaker() {
  thread_.request_stop();
  request_signal_.notify_all();
}

bool CoreWaker::request_wakeup(const Futex* futex, bool is_urgent) {
  if (!(is_urgent ? urgent_requests_ : other_requests_).push(futex)) return false;
  // Both threads change is_sleeping_, so one of them sees the other's earlier write.
  if (is_sleeping_.exchange(false)) request_signal_.notify_all();
  return true;
}

void CoreWaker::serve_requests(const std::stop_token& stop_token) {
  const std::function<bool()> has_work = [&] {
    return urgent_requests_.read_available() + other_requests_.read_available() > 0 || stop_token.stop_requested();
  };
  while (!stop_token.stop_requested()) {
    if (!spin_until(has_work)) {
      is_sleeping_.exchange(true);
      request_signal_.wait_until([&] { return has_work() || !is_sleeping_; });
      is_sleeping_ = false;
    }
    // One at a time, so that an urgent request waits for at most one other thread.
    if (urgent_requests_.consume_all(Futex::wake_waiters) == 0) {
      other_requests_.consume_one(Futex::wake_waiters);
    }
    sched_yield();
  }
}

}  // namespace lomond
