#include "runtime/order_timing.h"

#include "runtime/session_reader.h"

namespace lomond {

RecordedEnvironment read_recorded_environment(RecordSource& source) {
  RecordedEnvironment recorded;
  SessionReader reader(source);
  while (const SessionEntry* entry = reader.read_entry()) {
    std::visit(
        Overloaded{[&](const DeliveryStamp& stamp) { recorded.stamps.push_back(stamp); },
                   [&](const ArrivalStamp& stamp) { recorded.arrival_times.push_back(stamp.time); },
                   [&](const ReportInput& input) { recorded.delivery_times.push_back(input.get_delivery_time()); },
                   [](const auto&) {}},
        *entry);
  }
  recorded.end_time = 1 + std::max(recorded.stamps.empty() ? 0 : recorded.stamps.back().time,
                                   recorded.delivery_times.empty() ? 0 : recorded.delivery_times.back());
  return recorded;
}

}  // namespace lomond
