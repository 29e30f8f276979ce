// How much of the venue's future a session saves. A saved report needs no step of its own, but the session's next order
// voids it. No result depends on this policy. See journal/decisions/step-cost.md.
#pragma once

#include <utility>

#include "lomond/types.h"

namespace lomond {

class ForecastPolicy {
 public:
  void record_exchange_with_orders(Timestamp time) {
    mean_order_interval_ = (3 * mean_order_interval_ + time - std::exchange(last_order_time_, time)) / 4;
    peak_report_count_ = std::max(std::exchange(report_count_, 0), peak_report_count_ * 7 / 8);
  }
  // For reports that a forecast has supplied, or could have.
  void record_passive_reports(std::size_t count) { report_count_ += count; }

  Duration get_duration(Timestamp time) const { return 8 * std::max(mean_order_interval_, time - last_order_time_); }
  // It stays small for a strategy that answers each fill with an order.
  std::size_t get_max_report_count() const { return 2 + std::max(peak_report_count_ * 3 / 2, 2 * report_count_); }

 private:
  Timestamp last_order_time_ = 0;
  Duration mean_order_interval_ = 0;
  std::size_t report_count_ = 0;       // Since the last order.
  std::size_t peak_report_count_ = 0;  // A decaying maximum of report_count_.
};

}  // namespace lomond
