#include "production/measured_delays.h"

#include "base/hash.h"
#include "base/text/units.h"

namespace lomond {
namespace {

constexpr Duration kTimeZoneStep = 15 * 60 * kSecond;
constexpr std::uint64_t kMaxDelayRowCount = 250'000;
constexpr Timestamp kDayLength = 24 * 3600 * kSecond;

}  // namespace

ClockOffset estimate_clock_offset(std::span<const ProductionSession> sessions) {
  ClockBounds bounds;
  for (const ProductionSession& session : sessions) {
    bounds.min_order_difference = std::min(bounds.min_order_difference, session.clock_bounds.min_order_difference);
    bounds.min_report_difference = std::min(bounds.min_report_difference, session.clock_bounds.min_report_difference);
  }
  // No delay is negative with an offset in this range.
  const Duration min_offset = -bounds.min_order_difference;
  const Duration max_offset = bounds.min_report_difference;
  const Duration midnight = max_offset - (max_offset % kTimeZoneStep + kTimeZoneStep) % kTimeZoneStep;
  if (midnight >= min_offset) return {midnight};
  return {min_offset + (max_offset - min_offset) / 2, false};
}

MeasuredDelays measure_delays(std::span<const ProductionSession> sessions, Duration clock_offset) {
  std::uint64_t order_count = 0;
  std::uint64_t report_count = 0;
  for (const ProductionSession& session : sessions) {
    order_count += session.order_message_count;
    report_count += session.report_count;
  }
  Random random(0);
  const auto add_sample = [&](std::vector<TimedDelay>& samples, std::uint64_t count, Timestamp time, Duration delay) {
    if (random.draw_below(count) < kMaxDelayRowCount)
      samples.push_back({std::clamp<Timestamp>(time, 0, kDayLength - 1), std::clamp<Duration>(delay, 1, kMaxDelay)});
  };
  MeasuredDelays delays;
  for (const ProductionSession& session : sessions) {
    for (SpoolReader<ProductionEvent> events(session.events_path); events.get_value() != nullptr;
         events.advance_value()) {
      const auto& [time, content] = *events.get_value();
      if (const auto* order = std::get_if<ProductionOrder>(&content); order != nullptr && order->send_time) {
        const Timestamp send_time = *order->send_time - clock_offset;
        add_sample(delays.orders, order_count, send_time, time - send_time);
      }
      // A report that precedes its connection has waited for the login.
      const auto* report = std::get_if<ProductionReport>(&content);
      if (report != nullptr && report->input.report.type != ReportType::kSystem &&
          time + clock_offset + kMillisecond >= report->login_time)
        add_sample(delays.reports, report_count, time, report->receive_time - clock_offset - time);
    }
  }
  std::ranges::sort(delays.orders);
  std::ranges::sort(delays.reports);
  return delays;
}

std::string format_delay_file(std::span<const TimedDelay> delays) {
  std::string text = "time,delay_ns\n";
  for (const auto& [time, delay] : delays) text += fmt::format("{},{}\n", format_time_of_day(time), delay);
  return text;
}

}  // namespace lomond
