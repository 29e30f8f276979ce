// The delays between the capture's clock and the venue's timestamps.
#pragma once

#include "production/production_session.h"

namespace lomond {

struct ClockOffset {
  Duration offset = 0;  // The capture's time minus the venue's.
  // Whether the offset is a time zone's midnight. Otherwise it makes the least delays of both directions equal.
  bool is_synchronized = true;
};

// Requires that an order of `sessions` has an answer.
ClockOffset estimate_clock_offset(std::span<const ProductionSession> sessions);

struct TimedDelay {
  Timestamp time = 0;  // When the message was sent, on the venue's clock.
  Duration delay = 0;

  auto operator<=>(const TimedDelay&) const = default;
};

// In time order. A session with many messages gives a random sample of them.
struct MeasuredDelays {
  std::vector<TimedDelay> orders;
  std::vector<TimedDelay> reports;
};

MeasuredDelays measure_delays(std::span<const ProductionSession> sessions, Duration clock_offset);
// Returns the columns `time` and `delay_ns`.
std::string format_delay_file(std::span<const TimedDelay> delays);

}  // namespace lomond
