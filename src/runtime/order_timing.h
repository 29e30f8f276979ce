// When orders arrive and reports are delivered. Both directions are FIFO.
#pragma once

#include "journal/store.h"
#include "runtime/environment.h"
#include "runtime/session_entries.h"

namespace lomond {

// The real delays of a wall-clock session.
struct RecordedEnvironment {
  std::vector<DeliveryStamp> stamps;
  std::vector<Timestamp> arrival_times;   // By order sequence.
  std::vector<Timestamp> delivery_times;  // By report sequence.
  // After every input, and the earliest time of an order or report that has no stamp. A halted session had those in
  // flight; with an earlier time it would appear to have lost them.
  Timestamp end_time = 0;
};

// `source` is positioned after the header.
RecordedEnvironment read_recorded_environment(RecordSource& source);

class OrderTiming {
 public:
  // Times beyond the end of `recorded`, or all times if it is null, come from the seeded environment.
  explicit OrderTiming(const SessionConfig& config, const RecordedEnvironment* recorded = nullptr)
      : recorded_(recorded),
        order_delays_(config, config.environment.order_delay, "order"),
        report_delays_(config, config.environment.report_delay, "report") {}

  Timestamp get_arrival_time(std::uint64_t sequence, Timestamp send_time, Timestamp previous_arrival_time) const {
    if (recorded_ != nullptr && sequence < recorded_->arrival_times.size()) {
      return std::max({previous_arrival_time, send_time + 1, recorded_->arrival_times[sequence]});
    }
    return std::max({previous_arrival_time, send_time + order_delays_.draw_delay(sequence), get_end_time()});
  }

  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time, Timestamp previous_delivery_time) const {
    if (recorded_ != nullptr && sequence < recorded_->delivery_times.size()) {
      return std::max({previous_delivery_time, venue_time + 1, recorded_->delivery_times[sequence]});
    }
    return std::max({previous_delivery_time, venue_time + report_delays_.draw_delay(sequence), get_end_time()});
  }

 private:
  Timestamp get_end_time() const { return recorded_ != nullptr ? recorded_->end_time : 0; }

  const RecordedEnvironment* recorded_;
  MessageDelays order_delays_;
  MessageDelays report_delays_;
};

}  // namespace lomond
