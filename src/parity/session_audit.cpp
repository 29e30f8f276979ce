#include "parity/session_audit.h"

#include "base/units.h"
#include "parity/event_reader.h"

namespace lomond {
namespace {

class TimingChecker {
 public:
  TimingChecker(const SessionScan& session, RecordedDelays& delays)
      : stamps_(read_stamps(session)),
        timing_(session.get_config()),
        start_time_(session.get_config().strategy.start_time),
        delays_(delays) {
    // The orders of a replay never reach the venue.
    if (stamps_ && session.header->is_replay) stamps_->arrival_times.clear();
  }

  // Returns the rule that the event's time violates, or nullptr.
  const char* check_event(const SessionEvent& event) {
    if (event.time < std::exchange(last_time_, event.time)) return "was delivered before the preceding input";
    if (const MarketEvent* market_event = event.get_market_event()) {
      const Duration delay = event.time - market_event->get_exchange_timestamp();
      // A late joiner's snapshot is not delayed; it is old.
      if (market_event->get_exchange_timestamp() <= start_time_) return nullptr;
      return count_delay(delays_.feed, delay, 0) ? nullptr : "was delivered before its exchange timestamp";
    }
    if (event.get_report() != nullptr) return check_report(event);
    return event.get_order() != nullptr ? check_order(event.time) : nullptr;
  }

 private:
  static bool count_delay(DelayHistogram& histogram, Duration delay, Duration minimum) {
    if (delay >= minimum) ++histogram[std::bit_width(static_cast<std::uint64_t>(delay))];
    return delay >= minimum;
  }

  const char* check_report(const SessionEvent& event) {
    const Timestamp venue_time = event.get_report()->report.timestamp;
    const Timestamp expected_time =
        timing_.get_delivery_time(event.report_sequence - 1, venue_time, std::exchange(last_report_time_, event.time));
    if (!stamps_ && event.time != expected_time) return "was not delivered at the time that the environment gives";
    if (venue_time < std::exchange(last_venue_time_, venue_time)) return "was overtaken by a later report";
    return count_delay(delays_.report, event.time - venue_time, 1) ? nullptr : "was delivered before the venue sent it";
  }

  const char* check_order(Timestamp send_time) {
    if (!stamps_ || order_count_ == stamps_->arrival_times.size()) return nullptr;
    const Timestamp time = stamps_->arrival_times[order_count_++];
    if (time < std::exchange(last_arrival_time_, time)) return "arrived before the preceding order";
    return count_delay(delays_.order, time - send_time, 1) ? nullptr : "arrived before it was sent";
  }

  std::optional<RecordedEnvironment> stamps_;
  OrderTiming timing_;
  Timestamp start_time_;
  RecordedDelays& delays_;
  Timestamp last_time_ = 0;
  Timestamp last_report_time_ = 0;
  Timestamp last_venue_time_ = 0;
  Timestamp last_arrival_time_ = 0;
  std::size_t order_count_ = 0;
};

}  // namespace

SessionAudit audit_session(const SessionScan& session) {
  SessionAudit audit;
  TimingChecker checker(session, audit.delays);
  EventReader reader(session);
  while (const SessionEvent* event = reader.read_event()) {
    if (const char* rule = checker.check_event(*event)) {
      audit.violation = {fmt::format("\"{}\" at {} {}", describe_event(*event), format_time_of_day(event->time), rule),
                         *event};
      break;
    }
  }
  return audit;
}

}  // namespace lomond
