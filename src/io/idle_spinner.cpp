#include "io/idle_spinner.h"

#include <sched.h>

#include "io/event_loop.h"

namespace lomond {
namespace {
constexpr Duration kIdleSpinDuration = kMillisecond;
}  // namespace

IdleSpinner::IdleSpinner(const CoreList& cores)
    : thread_([this, cores](const std::stop_token& stop_token) {
        set_thread_cores(cores);
        set_thread_class(ThreadClass::kIdle);
        pthread_setname_np(pthread_self(), "lomond-spinner");
        spin_on_request(stop_token);
      }) {}

IdleSpinner::~IdleSpinner() {
  thread_.request_stop();
  request_signal_.notify_all();
}

void IdleSpinner::extend_spinning() {
  if (state_.exchange(State::kExtended) == State::kSleeping) request_signal_.notify_all();
}

void IdleSpinner::spin_on_request(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    request_signal_.wait_until([&] { return state_ == State::kExtended || stop_token.stop_requested(); });
    State state = state_ = State::kSpinning;
    // Without the yield, the kernel lets this thread finish a time slice of milliseconds despite its class.
    for (const Timestamp deadline = get_monotonic_time() + kIdleSpinDuration; get_monotonic_time() < deadline;) {
      sched_yield();
    }
    state_.compare_exchange_strong(state, State::kSleeping);
  }
}

}  // namespace lomond
