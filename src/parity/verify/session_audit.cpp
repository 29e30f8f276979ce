#include "parity/verify/session_audit.h"

#include "base/text/units.h"
#include "parity/source/arrival_stamp_reader.h"
#include "parity/source/event_reader.h"

namespace lomond {
namespace {

class TimingChecker {
 public:
  TimingChecker(const SessionScan& session, RecordedDelays& delays)
      : has_stamps_(session.get_config().has_stamps()),
        timing_(session.get_config()),
        start_time_(session.get_config().strategy.start_time),
        delays_(delays) {
    // The orders of a replay never reach the venue.
    if (has_stamps_ && !session.header->is_replay) arrivals_.emplace(session);
  }

  // Both return the rule that the event's time violates, or nullptr.
  const char* check_feed_input(const Input& input) {
    if (!advance_time(input.delivery_time)) return kMonotonicityRule;
    const Timestamp exchange_time = input.event->get_exchange_timestamp();
    // A late joiner's snapshot is not delayed; it is old.
    if (exchange_time <= start_time_ || count_delay(delays_.feed, input.delivery_time - exchange_time, 0))
      return nullptr;
    return "was delivered before its exchange timestamp";
  }

  const char* check_other_event(const SessionEvent& event) {
    if (!advance_time(event.time)) return kMonotonicityRule;
    if (event.get_report() != nullptr) return check_report(event);
    return event.get_order() != nullptr ? check_order(event.time) : nullptr;
  }

 private:
  static constexpr const char* kMonotonicityRule = "was delivered before the preceding input";

  bool advance_time(Timestamp time) { return time >= std::exchange(last_time_, time); }

  static bool count_delay(DelayHistogram& histogram, Duration delay, Duration minimum) {
    if (delay >= minimum) ++histogram[std::bit_width(static_cast<std::uint64_t>(delay))];
    return delay >= minimum;
  }

  const char* check_report(const SessionEvent& event) {
    const Timestamp venue_time = event.get_report()->report.timestamp;
    const Timestamp time = event.get_report()->get_delivery_time();  // Excludes a compute_delay.
    const Timestamp expected_time =
        timing_.get_delivery_time(event.report_sequence - 1, venue_time, std::exchange(last_report_time_, time));
    if (!has_stamps_ && time != expected_time) return "was not delivered at the time that the environment gives";
    if (venue_time < std::exchange(last_venue_time_, venue_time)) return "was overtaken by a later report";
    return count_delay(delays_.report, event.time - venue_time, 1) ? nullptr : "was delivered before the venue sent it";
  }

  const char* check_order(Timestamp send_time) {
    const std::optional<Timestamp> stamp = arrivals_ ? arrivals_->read_stamp() : std::nullopt;
    if (!stamp) return nullptr;
    const Timestamp time = *stamp;
    if (time < std::exchange(last_arrival_time_, time)) return "arrived before the preceding order";
    return count_delay(delays_.order, time - send_time, 1) ? nullptr : "arrived before it was sent";
  }

  bool has_stamps_;
  std::optional<ArrivalStampReader> arrivals_;
  OrderTiming timing_;
  Timestamp start_time_;
  RecordedDelays& delays_;
  Timestamp last_time_ = 0;
  Timestamp last_report_time_ = 0;
  Timestamp last_venue_time_ = 0;
  Timestamp last_arrival_time_ = 0;
};

}  // namespace

SessionAudit audit_session(const SessionScan& session, std::unique_ptr<SliceSource> slices) {
  SessionAudit audit;
  TimingChecker checker(session, audit.delays);
  EventReader reader(session, {}, std::move(slices));
  const char* rule = nullptr;
  const auto is_valid_feed_input = [&](const Input& input) {
    rule = checker.check_feed_input(input);
    return rule == nullptr;
  };
  while (const SessionEvent* event = reader.read_event(is_valid_feed_input)) {
    if (rule == nullptr) rule = checker.check_other_event(*event);
    if (rule != nullptr) {
      audit.violation = {fmt::format("\"{}\" at {} {}", describe_event(*event), format_time_of_day(event->time), rule),
                         *event};
      break;
    }
  }
  return audit;
}

}  // namespace lomond
