// Bounds how long a message can have waited in its socket when the gateway reads it.
#pragma once

#include "feed/tape_clock.h"
#include "io/event_loop.h"
#include "roles/gateway/serve/serve_intervals.h"
#include "venue/limits.h"

namespace lomond {

// A process cannot tell a stall from a sleep between two samples, so their interval is the resolution of the bound.
// It must live as long as the loop.
class InputMonitor {
 public:
  InputMonitor(EventLoop& loop, const TapeClock& clock, const VenueLimits& limits)
      : loop_(loop),
        clock_(clock),
        refill_duration_(limits.throttle_burst * kSecond / limits.throttle_rate),
        sample_timer_(loop, [this] { take_sample(); }),
        completion_timer_(loop, [this] { read_time_ = std::exchange(sample_time_, kNever); }) {
    set_active(false);
  }

  // Without connections, the monitor wakes the gateway only every kPollInterval.
  void set_active(bool has_connections) {
    const double interval = std::clamp<double>(static_cast<double>(refill_duration_) / clock_.speed / kSamplesPerRefill,
                                               kMinInputSampleInterval, kPollInterval);
    sample_timer_.schedule_periodic(has_connections ? static_cast<Duration>(interval) : kPollInterval);
    take_sample();
  }

  // The loop has read each socket that was readable at the returned tape time.
  Timestamp get_read_time() const { return read_time_; }

 private:
  static constexpr double kSamplesPerRefill = 10;

  // A posted callback runs among the handlers of the loop's next poll, and a timer without delay after all of them.
  void take_sample() {
    if (sample_time_ != kNever || !clock_.is_started()) return;
    sample_time_ = clock_.get_time();
    read_time_ = std::min(read_time_, sample_time_);
    loop_.post_callback([this] { completion_timer_.schedule_once(0); });
  }

  EventLoop& loop_;
  const TapeClock& clock_;
  Duration refill_duration_;  // Of the throttle's empty bucket, in tape time.
  Timer sample_timer_;
  Timer completion_timer_;
  Timestamp sample_time_ = kNever;  // kNever unless a sample awaits its completion.
  Timestamp read_time_ = kNever;
};

}  // namespace lomond
