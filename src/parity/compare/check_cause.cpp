#include "parity/compare/check_cause.h"

#include "parity/compare/halt_cause.h"
#include "parity/compare/report_cause.h"
#include "parity/source/feed_reader.h"
#include "runtime/recorded_session.h"

namespace lomond {
namespace {

Difference locate_output(const ComparedSession& checked, const OutputMismatch& mismatch) {
  std::uint64_t output_count = 0;
  const auto is_at_mismatch = [&](const SessionEvent& event) {
    const Output* output = event.get_output();
    if (output == nullptr) return event.event_index >= mismatch.input_count;
    return output->input_count == mismatch.input_count && output_count++ == mismatch.output_index;
  };
  const Mark start = find_mark_before(checked.session, &QueuePosition::input_count, mismatch.input_count);
  Difference difference = locate_event(checked, start, is_at_mismatch);
  if (const auto& output = mismatch.output) {
    difference.event_index = get_event_index(*output);
    difference.time = output->time;
    difference.events[1 - checked.side] = SessionEvent{*output, output->time, difference.event_index};
  }
  return difference;
}

// Returns the difference at the feed event after the first feed_count.
Difference locate_feed_event(const ComparedSession& compared, std::uint64_t feed_count) {
  const Mark start = find_mark_before(compared.session, &QueuePosition::feed_count, feed_count);
  std::uint64_t read_count = start.position.feed_count;
  return locate_event(compared, start, [&](const SessionEvent& event) {
    return event.get_market_event() != nullptr && read_count++ == feed_count;
  });
}

}  // namespace

std::optional<Finding> explain_check(const ComparedSession& checked, const SessionScan& settings_owner,
                                     const CheckResult& result) {
  const auto explain_inputs = [&](const auto& range) {
    return explain_misdelivery(checked.session, locate_range(checked, range.first_event_index, range.last_event_index),
                               checked.side);
  };
  try {
    if (const auto* inputs = std::get_if<InputMismatch>(&result)) return explain_inputs(*inputs);
    if (const auto* outputs = std::get_if<OutputMismatch>(&result))
      return explain_outputs({&checked.session, &settings_owner}, locate_output(checked, *outputs));
    if (const auto* reports = std::get_if<ReportMismatch>(&result))
      return explain_audit(checked, settings_owner, *reports);
    if (const auto* failure = std::get_if<ReplayFailure>(&result))
      return explain_replay_failure(checked, settings_owner, *failure);
    return std::nullopt;
  } catch (const DigestMismatchError& error) {
    return explain_inputs(error);
  }
}

std::vector<Finding> compare_feeds(const SessionPair& sessions) {
  Sides<FeedReader> readers{FeedReader(*sessions[0]), FeedReader(*sessions[1])};
  Sides<const MarketEvent*> events{};
  std::uint64_t equal_count = 0;
  for (;; ++equal_count) {
    events = {readers[0].read_event(), readers[1].read_event()};
    if (events[0] == nullptr || events[1] == nullptr || !are_equal_except_ordinals(*events[0], *events[1])) break;
  }
  std::vector<Finding> findings;
  for (const std::size_t side : {0, 1}) {
    if (events[side] == nullptr) continue;
    Difference difference =
        locate_feed_event({*sessions[side], side, {sessions[0]->label, sessions[1]->label}}, equal_count);
    if (!difference.events[side]) continue;
    if (const MarketEvent* other = events[1 - side]) {
      difference.events[1 - side] = SessionEvent{.content = *other,
                                                 .time = difference.time,
                                                 .event_index = difference.event_index,
                                                 .feed_symbol = readers[1 - side].get_symbol(*other)};
    }
    findings.push_back(explain_feeds(sessions, std::move(difference)));
  }
  return findings;
}

}  // namespace lomond
