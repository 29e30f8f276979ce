#include "parity/compare/difference_cause.h"

#include "base/text/units.h"
#include "parity/compare/changed_settings.h"
#include "parity/compare/report_cause.h"
#include "parity/difference/misdelivered_event.h"

namespace lomond {
namespace {

bool is_replay_of_other_session(const SessionPair& sessions) {
  const auto [first, second] = std::minmax(sessions[0]->path, sessions[1]->path);
  return sessions[0]->run == sessions[1]->run && first == "live" && second == "replay";
}

// A replay has no venue. Returns whether one of the sessions is a replay that did not copy live's next report.
bool has_miscopied_report(const SessionPair& sessions, const Alignment& alignment) {
  return is_replay_of_other_session(sessions) || std::ranges::any_of(sessions, [&](const SessionScan* session) {
           if (!session->header->is_replay || !alignment.report_count) return false;
           const SessionScan live = scan_session(*session->run, "live", session->strategy_name);
           return live.header && explain_reports({&live, session}, *alignment.report_count, false);
         });
}

std::optional<Finding> explain_difference(const SessionPair& sessions, const Alignment& alignment,
                                          bool is_same_environment) {
  const Difference& difference = *alignment.difference;
  if (const auto side = alignment.misdelivered_side) return explain_misdelivery(*sessions[*side], difference, *side);
  if (sessions[0]->get_config().strategy.start_time != sessions[1]->get_config().strategy.start_time)
    return explain_feeds(sessions, difference);
  const auto count_events = [&](auto get_content) {
    return std::ranges::count_if(
        difference.events, [&](const auto& event) { return event && std::invoke(get_content, *event) != nullptr; });
  };
  if (count_events(&SessionEvent::get_output) > 0) {
    const bool is_same_clock =
        sessions[0]->get_config().environment.clock_offset == sessions[1]->get_config().environment.clock_offset;
    return is_same_clock ? std::optional(explain_outputs(sessions, difference)) : std::nullopt;
  }
  const auto& [left, right] = difference.events;
  const bool is_same_content = left && right && left->content == right->content;
  const auto feed_event_count = count_events(&SessionEvent::get_market_event);
  if (feed_event_count == 2 && !is_same_content) return explain_feeds(sessions, difference);
  if (!is_same_environment) return std::nullopt;

  // The input that sorts first is the one that the other session lacks or has in another form.
  const auto get_key = [](const auto& event) {
    return event ? event->get_input_key() : std::pair(kNever, std::size_t{0});
  };
  const SessionEvent& first = get_key(left) <= get_key(right) ? *left : *right;
  if (first.get_report() != nullptr) {
    std::optional<Finding> finding = explain_reports(sessions, *alignment.report_count, true);
    if (finding) finding->difference = difference;
    return finding;
  }
  const bool is_same_feed = sessions[0]->run == sessions[1]->run && have_same_subscription(sessions);
  if (first.get_market_event() != nullptr && !is_same_content && !is_same_feed)
    return explain_feeds(sessions, difference);
  return Finding{Verdict::kAdapter,
                 fmt::format("In one environment, only one session received the input \"{}\" at {}.",
                             describe_event(first), format_time_of_day(first.time)),
                 difference,
                 {Rule::kNormalization, Rule::kDelay}};
}

}  // namespace

std::optional<Finding> explain_alignment(const SessionPair& sessions, const Alignment& alignment,
                                         bool is_same_environment) {
  std::optional<Finding> finding;
  if (alignment.difference) finding = explain_difference(sessions, alignment, is_same_environment);
  const auto has_halted_there = [&](const SessionScan* session) {
    return session->get_halt() != nullptr && session->get_halt()->event_index == alignment.agreed_event_count;
  };
  if (!finding && is_same_environment && alignment.report_count && std::ranges::any_of(sessions, has_halted_there)) {
    // The report on which a session halts is saved, but it is not one of the delivered events.
    finding = explain_reports(sessions, *alignment.report_count, false);
    if (finding) finding->difference.event_index = alignment.agreed_event_count;
  }
  if (finding && finding->verdict == Verdict::kVenue && has_miscopied_report(sessions, alignment)) {
    finding->verdict = Verdict::kAdapter;
    finding->explanation = "The replay read other reports than the journal of live holds.";
  }
  return finding;
}

std::optional<Finding> explain_results(const SessionPair& sessions, std::size_t side, const Sides<Money>& profits) {
  if (profits[0] == profits[1] && have_same_starting_positions(sessions)) return std::nullopt;
  const Sides<std::string> labels{sessions[0]->label, sessions[1]->label};
  std::string explanation =
      profits[0] == profits[1]
          ? "Equal fills give different positions."
          : fmt::format("Equal fills give a P&L of {} with the settings of {} and {} with those of {}.",
                        format_price(profits[0]), labels[0], format_price(profits[1]), labels[1]);
  if (const std::string keys = list_strategy_changes(sessions); !keys.empty())
    explanation += fmt::format(" These settings differ: {}.", keys);
  const QueuePosition& end = sessions[side]->end->mark.position;
  return Finding{Verdict::kStrategy, explanation,
                 Difference{.event_index = end.input_count - (end.input_count > 0), .time = end.time, .labels = labels},
                 have_same_starting_positions(sessions) ? std::vector{Rule::kValuation} : std::vector<Rule>(),
                 Finding::Source::kResult};
}

Finding explain_outputs(const SessionPair& sessions, Difference difference) {
  return explain_strategy(sessions, std::move(difference), "Equal inputs produced different outputs");
}

Finding explain_strategy(const SessionPair& sessions, Difference difference, std::string observation) {
  if (const std::string keys = list_strategy_changes(sessions); !keys.empty()) {
    observation += fmt::format(". These settings differ: {}.", keys);
  } else if (have_different_build_copies(sessions)) {
    observation +=
        " with the same build and parameters. The strategy is nondeterministic, or it depends on the names or times of "
        "its nearby files, which differ.";
  } else {
    observation += " with the same build and parameters, so the strategy is nondeterministic.";
  }
  return {Verdict::kStrategy,
          std::move(observation),
          std::move(difference),
          {Rule::kMatching, Rule::kNormalization, Rule::kValuation}};
}

Finding explain_feeds(const SessionPair& sessions, Difference difference) {
  if (have_same_subscription(sessions)) {
    return {Verdict::kVenue,
            "The feeds differ, so the tape or the end_time of the runs does.",
            std::move(difference),
            {Rule::kNormalization}};
  }
  return {Verdict::kStrategy,
          fmt::format("The strategies subscribe to different feeds. These settings differ: {}.",
                      list_strategy_changes(sessions)),
          std::move(difference)};
}

Finding explain_misdelivery(const SessionScan& session, Difference difference, std::size_t side) {
  if (const auto event = find_misdelivered_event(session, difference.event_index, *difference.last_event_index)) {
    return {Verdict::kAdapter,
            fmt::format("In {}, event {} was dropped, overtaken or altered: the strategy did not receive \"{}\" at {} "
                        "as the journal holds it.",
                        difference.labels[side], *event->event_index, describe_event(*event),
                        format_time_of_day(event->time)),
            {*event->event_index, event->event_index, event->time, difference.labels}};
  }
  std::string explanation = fmt::format(
      "In {}, an input from event {} to {} was dropped, repeated, reordered or altered: the strategy did "
      "not receive the feed that the journal holds.",
      difference.labels[side], difference.event_index, *difference.last_event_index);
  return {Verdict::kAdapter, std::move(explanation), std::move(difference)};
}

}  // namespace lomond
