// When orders arrive and reports are delivered. Both directions are FIFO.
#pragma once

#include "runtime/delivery/environment.h"

namespace lomond {

class OrderTiming {
 public:
  explicit OrderTiming(const SessionConfig& config)
      : order_delays_(config, config.environment.order_delay, "order"),
        report_delays_(config, config.environment.report_delay, "report") {}

  Timestamp get_arrival_time(std::uint64_t sequence, Timestamp send_time, Timestamp previous_arrival_time) const {
    return std::max(previous_arrival_time, send_time + order_delays_.draw_delay(sequence, send_time));
  }

  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time, Timestamp previous_delivery_time) const {
    return std::max(previous_delivery_time, venue_time + report_delays_.draw_delay(sequence, venue_time));
  }

  // These bound the functions above for any message that is sent at min_time or later. A timed delay can fall, so
  // the message that is sent first need not give the bound.
  Timestamp find_earliest_arrival(std::uint64_t sequence, Timestamp min_time, Timestamp previous_arrival_time) const {
    return std::max(previous_arrival_time, order_delays_.find_earliest_end(sequence, min_time));
  }
  Timestamp find_earliest_delivery(std::uint64_t sequence, Timestamp min_time, Timestamp previous_delivery_time) const {
    return std::max(previous_delivery_time, report_delays_.find_earliest_end(sequence, min_time));
  }

 private:
  MessageDelays order_delays_;
  MessageDelays report_delays_;
};

}  // namespace lomond
