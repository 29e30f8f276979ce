#include "parity/compare/comparison.h"

#include "parity/compare/changed_settings.h"
#include "parity/compare/checkpoint_cause.h"
#include "parity/compare/divergence_context.h"

namespace lomond {
namespace {

// Returns a replay of one side's inputs in a process like that of the other side.
std::optional<Reproduction> find_reproduction(const SessionPair& sessions, const Finding& finding) {
  // A replay starts at on_start, so it cannot repeat a recovery.
  if (sessions[0]->run != sessions[1]->run || finding.source != Finding::Source::kEvent) return std::nullopt;
  const Sides<std::string>& labels = finding.difference.labels;
  const auto is_stored = [&](std::size_t side) { return std::ranges::count(kPathNames, labels[side]) > 0; };
  const std::size_t side = 1 - finding.difference.failed_side.value_or(is_stored(0) && labels[1] != "live" ? 1 : 0);
  if (!is_stored(side)) return std::nullopt;
  return Reproduction{labels[side], is_stored(1 - side) ? labels[1 - side] : "replay"};
}

void add_strategy_cause(const SessionPair& sessions, const Finding& finding, const Replayer& replay_session,
                        Comparison& comparison) {
  comparison.reproduction = find_reproduction(sessions, finding);
  if (const auto cause = explain_checkpoint(sessions, finding.difference.event_index, replay_session)) {
    comparison.explanation = cause->explanation;
    if (comparison.reproduction) comparison.reproduction = {cause->session->path, "replay"};
  }
}

Comparison evaluate_sessions(const SessionPair& sessions, const ReconciliationOptions& options) {
  const bool is_same_environment = sessions[0]->header && sessions[1]->header && have_same_environment(sessions);
  Evidence evidence;
  const Alignment alignment = evidence.check_pair(sessions, is_same_environment);
  const std::optional<Finding>& finding = evidence.get_finding();
  const bool are_replayable = sessions[0]->coverage.is_replayable && sessions[1]->coverage.is_replayable;
  // Different outputs prove nothing if a stream lacks some of the inputs.
  const bool is_finding_void = finding && finding->verdict == Verdict::kStrategy && !are_replayable;
  const bool is_explained = finding && !is_finding_void && finding->source == Finding::Source::kEvent;

  Comparison comparison{.agreed_event_count = alignment.agreed_event_count, .divergence = alignment.difference};
  // Under changed rules, replays can still show that a changed setting changes the outputs.
  if (alignment.difference && !is_explained &&
      (!is_same_environment || sessions[0]->header->rules != sessions[1]->header->rules ||
       has_upgraded_random_key(sessions))) {
    if (are_replayable) {
      comparison.delays = reconcile_sessions(sessions, options, evidence);
    } else {
      evidence.add_incomplete_reason(
          "The trader's code and market data are not recorded, so only `diff --orders` can compare these sessions.");
    }
  }
  check_resumed_sessions(sessions, options, evidence);
  comparison.warnings = evidence.get_warnings();
  comparison.has_read_error = evidence.has_read_error() || !sessions[0]->is_sealed || !sessions[1]->is_sealed;

  if (finding && sessions[0]->run == sessions[1]->run && sessions[0]->run->get_contents().has_mixed_builds) {
    const Difference& difference = comparison.divergence.emplace(finding->difference);
    comparison.explanation = fmt::format(
        "At event {}, {} and {} differ, but another build of lomond resumed this run, which can be the cause. Run it "
        "again with one build, in a new output directory.",
        difference.event_index, difference.labels[0], difference.labels[1]);
  } else if (finding && !is_finding_void) {
    comparison.verdict = finding->verdict;
    comparison.explanation = finding->explanation;
    comparison.divergence = finding->difference;
    if (finding->verdict == Verdict::kStrategy)
      add_strategy_cause(sessions, *finding, options.replay_session, comparison);
  } else if (const std::string& incomplete_reason = evidence.get_incomplete_reason(); !incomplete_reason.empty()) {
    const std::uint64_t count = alignment.agreed_event_count;
    comparison.explanation =
        alignment.difference
            ? fmt::format("{} The cause of the difference at event {} is unproven.", incomplete_reason, count)
            : fmt::format("{} The first {} events agree.", incomplete_reason, count);
  } else if (!alignment.difference) {
    comparison.verdict = Verdict::kIdentical;
    comparison.explanation = fmt::format(
        "All {} inputs and their outputs are equal{}.", sessions[0]->input_count,
        alignment.has_other_ordinals ? ", except for the ordinals of feed events, which count the tape's other messages"
                                     : "");
  } else {
    comparison.verdict = Verdict::kEnvironment;
    comparison.explanation = fmt::format(
        "Timing explains every difference: the strategy and the venue of each side reproduce both {} and {} exactly. "
        "These settings differ: {}.",
        sessions[0]->label, sessions[1]->label, list_environment_changes(sessions));
  }
  return comparison;
}

}  // namespace

Comparison compare_sessions(const SessionPair& sessions, const ReconciliationOptions& options) {
  Comparison comparison = evaluate_sessions(sessions, options);
  for (const std::size_t side : {0, 1}) {
    comparison.labels[side] = sessions[side]->label;
    if (sessions[side]->end) comparison.halts[side] = sessions[side]->end->halt;
  }
  comparison.trading = compare_results(sessions);
  if (comparison.divergence) add_divergence_context(sessions, comparison);
  return comparison;
}

}  // namespace lomond
