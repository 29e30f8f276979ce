#include "parity/difference_cause.h"

#include "base/units.h"
#include "parity/report_cause.h"

namespace lomond {
namespace {

// Returns the settings that differ, such as "build, parameter 'quantity'".
std::string list_changed_settings(const SessionPair& sessions) {
  const StrategyConfig& left = sessions[0]->get_config().strategy;
  const StrategyConfig& right = sessions[1]->get_config().strategy;
  std::string names;
  const auto add_name = [&](bool is_changed, std::string_view name) {
    if (is_changed) names += fmt::format("{}{}", names.empty() ? "" : ", ", name);
  };
  add_name(left.build != right.build, "build");
  add_name(!have_same_program(sessions), "build of lomond");
  for (const Parameter& parameter : left.parameters) {
    add_name(std::ranges::count(right.parameters, parameter) == 0, "parameter '" + parameter.name + "'");
  }
  for (const Parameter& parameter : right.parameters) {
    add_name(std::ranges::count(left.parameters, parameter.name, &Parameter::name) == 0,
             "parameter '" + parameter.name + "'");
  }
  add_name(left.symbols != right.symbols, "symbols");
  add_name(left.start_time != right.start_time, "start_time");
  add_name(left.starting_positions != right.starting_positions, "starting positions");
  add_name(left.maker_fee != right.maker_fee || left.taker_fee != right.taker_fee, "fees");
  add_name(left.seed != right.seed, "seed");
  return names;
}

Finding explain_outputs(const SessionPair& sessions) {
  const std::string names = list_changed_settings(sessions);
  return {Verdict::kStrategy,
          names.empty() ? "Equal inputs produced different outputs with the same build and parameters, so the strategy "
                          "is nondeterministic."
                        : fmt::format("Equal inputs produced different outputs. These settings differ: {}.", names)};
}

bool have_same_subscription(const SessionPair& sessions) {
  const StrategyConfig& left = sessions[0]->get_config().strategy;
  const StrategyConfig& right = sessions[1]->get_config().strategy;
  return left.symbols == right.symbols && left.start_time == right.start_time;
}

Finding explain_feeds(const SessionPair& sessions) {
  if (have_same_subscription(sessions)) return {Verdict::kVenue, "The feeds differ."};
  return {Verdict::kStrategy, "The feeds differ because the strategy's symbols or start_time do."};
}

std::optional<Finding> explain_difference(const SessionPair& sessions, const Alignment& alignment,
                                          bool is_same_environment) {
  const Difference& difference = *alignment.difference;
  if (alignment.misdelivered_side) {
    return Finding{Verdict::kAdapter,
                   fmt::format("In {}, an input from event {} to {} was dropped, repeated, reordered or altered: the "
                               "strategy did not receive the feed that the journal holds.",
                               difference.labels[*alignment.misdelivered_side], difference.event_index,
                               *difference.last_event_index)};
  }
  const auto count_events = [&](auto get_content) {
    return std::ranges::count_if(
        difference.events, [&](const auto& event) { return event && std::invoke(get_content, *event) != nullptr; });
  };
  if (count_events(&SessionEvent::get_output) > 0) {
    const bool is_same_clock =
        sessions[0]->get_config().environment.clock_offset == sessions[1]->get_config().environment.clock_offset;
    return is_same_clock ? std::optional(explain_outputs(sessions)) : std::nullopt;
  }
  const auto& [left, right] = difference.events;
  const bool is_same_content = left && right && left->content == right->content;
  const auto feed_event_count = count_events(&SessionEvent::get_market_event);
  if (feed_event_count == 2 && !is_same_content) return explain_feeds(sessions);
  if (!is_same_environment) return std::nullopt;
  if (!have_same_subscription(sessions)) return explain_feeds(sessions);

  // The input that sorts first is the one that the other session lacks or has in another form.
  const auto get_key = [](const auto& event) {
    return event ? std::pair(event->time, event->content.index()) : std::pair(kNever, std::size_t{0});
  };
  const SessionEvent& first = get_key(left) <= get_key(right) ? *left : *right;
  if (first.get_report() != nullptr) return explain_reports(sessions, *alignment.report_count, true);
  if (first.get_market_event() != nullptr && !is_same_content && sessions[0]->run != sessions[1]->run) {
    return explain_feeds(sessions);
  }
  return Finding{Verdict::kAdapter, fmt::format("In one environment, only one session received the input \"{}\" at {}.",
                                                describe_event(first), format_time_of_day(first.time))};
}

Difference locate_halt(const SessionPair& sessions, const Halt& halt) {
  return {.event_index = halt.event_index, .labels = {sessions[0]->label, sessions[1]->label}};
}

}  // namespace

std::optional<Finding> find_real_divergence(const SessionPair& sessions, const Alignment& alignment,
                                            bool is_same_environment) {
  std::optional<Finding> finding;
  if (alignment.difference) finding = explain_difference(sessions, alignment, is_same_environment);
  if (finding) finding->difference = *alignment.difference;
  for (const SessionScan* session : sessions) {
    const Halt* halt = session->get_halt();
    if (halt == nullptr) continue;
    const bool is_misdelivered = halt->cause == HaltCause::kFeedOrder || halt->cause == HaltCause::kMisdelivery;
    if (is_misdelivered || halt->cause == HaltCause::kNondeterminism) {
      const Verdict verdict = is_misdelivered ? Verdict::kAdapter : Verdict::kStrategy;
      keep_earliest(finding, Finding{verdict, session->explain_incompleteness(), locate_halt(sessions, *halt)});
    } else if (!finding && is_same_environment && alignment.report_count &&
               halt->event_index == alignment.agreed_event_count) {
      // The report on which a session halts is saved, but it is not one of the delivered events.
      finding = explain_reports(sessions, *alignment.report_count, false);
      if (finding) finding->difference.event_index = halt->event_index;
    }
  }
  return finding;
}

void keep_earliest(std::optional<Finding>& earliest, std::optional<Finding> candidate) {
  if (candidate && (!earliest || candidate->difference.event_index < earliest->difference.event_index)) {
    earliest = std::move(candidate);
  }
}

}  // namespace lomond
