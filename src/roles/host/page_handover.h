// A worker's side of a handover, which its host directs through their page.
#pragma once

#include <sys/eventfd.h>

#include <thread>

#include "adapters/ring/slice_ring.h"
#include "base/clock.h"
#include "cluster/controller/state/machine_health.h"
#include "runtime/stream/handover.h"

namespace lomond {

class PageHandover final : public SessionHandover {
 public:
  PageHandover(WorkerPage& page, int host_wakeup, ControlTimeouts timeouts)
      : page_(page), host_wakeup_(host_wakeup), max_pause_duration_(3 * timeouts.get_pause_timeout()) {}

  bool is_follower() const override { return !has_mode(SessionMode::kRun) && !has_mode(SessionMode::kPause); }

  void await_records(std::uint64_t record_count, Duration pass_duration) override {
    const bool is_verifying = has_mode(SessionMode::kVerify);
    const bool has_caught_up = is_verifying || pass_duration <= kMaxCaughtUpPassDuration;
    report_state(has_caught_up ? HandoverState::kCaughtUp : HandoverState::kNone, is_verifying ? record_count : 0);
    std::this_thread::sleep_for(std::chrono::nanoseconds(is_verifying ? kPausePollInterval : kFollowerPollInterval));
  }

  bool is_pause_requested() const override { return has_mode(SessionMode::kPause) && !has_pause_expired_; }

  // The controller ends a pause sooner, unless it is lost.
  void pause_session(std::uint64_t record_count) override {
    report_state(HandoverState::kPaused, record_count);
    for (const Timestamp deadline = get_monotonic_time() + max_pause_duration_;
         !has_mode(SessionMode::kRun) && !has_pause_expired_; has_pause_expired_ = get_monotonic_time() >= deadline)
      std::this_thread::sleep_for(std::chrono::nanoseconds(kPausePollInterval));
    report_state(HandoverState::kNone, 0);
  }

 private:
  // It is about the time that the source will then pause for the follower.
  static constexpr Duration kMaxCaughtUpPassDuration = 250 * kMillisecond;
  static constexpr Duration kFollowerPollInterval = 50 * kMillisecond;
  static constexpr Duration kPausePollInterval = 5 * kMillisecond;

  bool has_mode(SessionMode mode) const { return page_.session_mode == static_cast<std::uint64_t>(mode); }

  void report_state(HandoverState state, std::uint64_t record_count) {
    if (page_.handover_state == static_cast<std::uint64_t>(state) && page_.handover_record_count == record_count)
      return;
    page_.handover_record_count = record_count;
    page_.handover_state = static_cast<std::uint64_t>(state);
    eventfd_write(host_wakeup_, 1);
  }

  WorkerPage& page_;
  const int host_wakeup_;
  const Duration max_pause_duration_;
  bool has_pause_expired_ = false;  // This process then pauses no more.
};

}  // namespace lomond
