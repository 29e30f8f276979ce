#pragma once

#include <ctime>

#include "lomond/types.h"

namespace lomond {

// Maps the real clock to tape time when clock = "wall". Machines must keep CLOCK_REALTIME synchronized.
struct TapeClock {
  Timestamp origin = 0;    // Tape time at `epoch` and before it.
  std::int64_t epoch = 0;  // Nanoseconds of CLOCK_REALTIME; 0 until the clock starts.
  double speed = 1;

  static std::int64_t get_real_time() {
    timespec time{};
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  }

  bool is_started() const { return epoch != 0; }

  Timestamp get_time() const {
    const Duration elapsed = is_started() ? std::max<Duration>(0, get_real_time() - epoch) : 0;
    return origin + to_tape_duration(elapsed);
  }

  Duration to_tape_duration(Duration real_duration) const {
    return static_cast<Duration>(std::min(static_cast<double>(real_duration) * speed, 0x1p59));
  }

  // Returns the real time until tape time `time`, at most an hour.
  Duration get_wait(Timestamp time) const {
    return static_cast<Duration>(std::clamp(static_cast<double>(time - get_time()) / speed, 0.0, 3600e9));
  }

  bool operator==(const TapeClock&) const = default;
};

}  // namespace lomond
