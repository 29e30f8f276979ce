#include "parity/compare/halt_cause.h"

#include <sstream>

#include "adapters/session/venue_log.h"
#include "runtime/strategy/call_monitor.h"

namespace lomond {
namespace {

// Between the tracebacks of chained Python exceptions.
constexpr std::string_view kCauseSeparator =
    "\n\nThe above exception was the direct cause of the following exception:\n\n";
constexpr std::string_view kContextSeparator =
    "\n\nDuring handling of the above exception, another exception occurred:\n\n";
// In the traceback of a Python ExceptionGroup.
constexpr std::string_view kGroupHeadingPrefix = "  + Exception Group ";
constexpr std::string_view kGroupLinePrefix = "  | ";

// Returns a difference at an input that both sides have.
Difference locate_common_input(const ComparedSession& compared, std::uint64_t event_index) {
  Difference difference = locate_input(compared, event_index);
  difference.events[1 - compared.side] = difference.events[compared.side];
  return difference;
}

// The stream holds the input at which a recovery halted, but not what the restarted worker made of it.
Difference locate_recovery_halt(const SessionScan& session, std::size_t side, bool is_misdelivered) {
  const Sides<std::string> labels =
      arrange_sides(side, session.label, (is_misdelivered ? "the worker of " : "the restart of ") + session.label);
  Difference difference{.labels = labels};
  try {
    difference = locate_common_input({session, side, labels}, session.get_halt()->event_index);
  } catch (const Error&) {
    // The halt is a divergence without its context too. The comparison of the events reports the damage.
    difference.time = session.get_config().strategy.start_time;
  }
  if (is_misdelivered) difference.events[1 - side].reset();
  difference.event_index = session.get_halt()->event_index;
  return difference;
}

bool is_halt_in_call(const Halt& halt, CallKind kind) {
  const std::string call = " in " + describe_call(make_call_id(kind, 0));
  return halt.reason.starts_with("exception" + call) || halt.reason.ends_with(call);
}

// Sessions call on_save and on_load at different events, or never.
bool is_halt_in_common_call(const Halt& halt) {
  return halt.is_at_input || std::ranges::any_of(std::array{CallKind::kConstructor, CallKind::kStart, CallKind::kStop},
                                                 [&](CallKind kind) { return is_halt_in_call(halt, kind); });
}

}  // namespace

bool has_altered_reply(const Halt& halt) {
  return halt.cause == HaltCause::kAdapter && halt.reason == kAlteredReplyReason;
}

bool has_diverged_in_recovery(const SessionScan& session) {
  const Halt* halt = session.get_halt();
  if (halt == nullptr) return false;
  const bool is_before_frontier = halt->event_index < session.input_count;
  // A replay repeats the halt of `live` after its last input.
  if (halt->cause == HaltCause::kNondeterminism) return is_before_frontier || !session.header->is_replay;
  return halt->is_at_input && is_before_frontier && is_exception_or_crash(halt->cause, halt->reason);
}

std::optional<Finding> explain_halt(const SessionPair& sessions, std::size_t side) {
  const SessionScan& session = *sessions[side];
  const Halt* halt = session.get_halt();
  if (halt == nullptr) return std::nullopt;
  const bool is_misdelivered =
      halt->cause == HaltCause::kFeedOrder || halt->cause == HaltCause::kMisdelivery || has_altered_reply(*halt);
  if (!is_misdelivered && !has_diverged_in_recovery(session)) return std::nullopt;
  const bool has_failed = halt->cause == HaltCause::kStrategyFailure;
  return Finding{.verdict = is_misdelivered ? Verdict::kAdapter : Verdict::kStrategy,
                 .explanation = session.explain_incompleteness() +
                                (has_failed ? " Before a restart, it had handled that event." : ""),
                 .difference = locate_recovery_halt(session, side, is_misdelivered),
                 .source = Finding::Source::kHalt};
}

std::optional<Finding> explain_one_sided_failure(const SessionPair& sessions, std::size_t side,
                                                 const Alignment& alignment) {
  const SessionScan& failed = *sessions[side];
  const SessionScan& other = *sessions[1 - side];
  const Halt* halt = failed.get_halt();
  if (halt == nullptr || !is_exception_or_crash(halt->cause, halt->reason) || !is_halt_in_common_call(*halt))
    return std::nullopt;
  if (!other.header || halt->event_index != failed.input_count || alignment.difference || !alignment.read_error.empty())
    return std::nullopt;
  const bool can_read_clock = halt->is_at_input || !is_halt_in_call(*halt, CallKind::kConstructor);
  if (can_read_clock && failed.get_config().environment.clock_offset != other.get_config().environment.clock_offset)
    return std::nullopt;
  try {
    std::optional<Finding> finding = explain_replay_failure({other, 1 - side, {sessions[0]->label, sessions[1]->label}},
                                                            failed, {halt->event_index, halt->reason});
    // The stream lacks the failed input, so the alignment has not compared it.
    if (finding && halt->is_at_input && locate_halt(failed).events[0] != finding->difference.events[side])
      return std::nullopt;
    return finding;
  } catch (const Error&) {
    return std::nullopt;  // The halt makes the verdict `incomplete`.
  }
}

std::optional<Finding> explain_replay_failure(const ComparedSession& checked, const SessionScan& settings_owner,
                                              const ReplayFailure& failure) {
  const SessionScan& session = checked.session;
  if (failure.input_count >= session.input_count && !session.is_finished()) return std::nullopt;
  // on_stop has the last event index.
  const std::uint64_t event_index = std::min(failure.input_count, std::max<std::uint64_t>(session.input_count, 1) - 1);
  Finding finding = explain_strategy({&session, &settings_owner}, locate_common_input(checked, event_index),
                                     fmt::format("On equal inputs, {} failed where {} did not",
                                                 checked.labels[1 - checked.side], checked.labels[checked.side]));
  finding.explanation += fmt::format(" The failure was: {}.", summarize_halt_reason(failure.reason));
  finding.difference.failed_side = 1 - checked.side;
  return finding;
}

std::string summarize_halt_reason(const std::string& reason, bool includes_call) {
  const std::size_t start = reason.find("Traceback (most recent call last):\n");
  if (start == std::string::npos) return reason.substr(0, reason.find('\n'));
  // Of chained exceptions, the last one was raised. Its line is the first after the frames, which are indented further
  // than their heading. Its message may have any further lines.
  const std::size_t chain_end = std::max(reason.rfind(kCauseSeparator) + 1, reason.rfind(kContextSeparator) + 1);
  const std::size_t heading = reason.find("Traceback", std::max(start, chain_end));
  std::istringstream lines(reason.substr(heading == std::string::npos ? start : heading));
  std::string line;
  std::getline(lines, line);
  while (std::getline(lines, line)) {
    if (line.starts_with(kGroupLinePrefix)) line.erase(0, kGroupLinePrefix.size());
    if (!line.starts_with(' ')) break;
  }
  if (!includes_call) return line;
  return reason.substr(0, std::min({start, reason.find(kGroupHeadingPrefix), reason.find('\n')})) + line;
}

}  // namespace lomond
