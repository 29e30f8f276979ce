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
    return std::max(previous_arrival_time, send_time + order_delays_.draw_delay(sequence));
  }

  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time, Timestamp previous_delivery_time) const {
    return std::max(previous_delivery_time, venue_time + report_delays_.draw_delay(sequence));
  }

 private:
  MessageDelays order_delays_;
  MessageDelays report_delays_;
};

}  // namespace lomond
