#include "parity/compare/evidence.h"

#include "parity/compare/changed_settings.h"
#include "parity/compare/halt_cause.h"

namespace lomond {
namespace {

auto get_finding_rank(const Finding& finding) {
  return std::tuple(finding.source == Finding::Source::kResult, finding.difference.event_index, finding.source,
                    finding.verdict, finding.difference.time);
}

// Returns whether a change of lomond that kept its rules could have produced a finding that names another cause.
bool may_be_caused_by_program(const SessionPair& sessions, const Finding& finding) {
  if (finding.verdict != Verdict::kStrategy || have_same_program(sessions)) return false;
  // The context, which a plugin reads and which computes the P&L, is part of the program.
  const StrategyConfig& strategy = sessions[0]->get_config().strategy;
  return strategy == sessions[1]->get_config().strategy &&
         (strategy.kind != StrategyKind::kBundled || finding.source == Finding::Source::kResult);
}

bool may_depend_on_ordinals(const SessionPair& sessions, const Finding& finding) {
  return finding.verdict == Verdict::kStrategy && list_strategy_changes(sessions).empty();
}

// Event indices are comparable only while two sessions agree, so this compares the times.
bool has_right_halted_first(const SessionPair& sessions) {
  const Sides<const Halt*> halts{sessions[0]->get_halt(), sessions[1]->get_halt()};
  if (halts[0] == nullptr || halts[1] == nullptr || halts[0]->reason == halts[1]->reason) return false;
  try {
    return locate_halt(*sessions[1]).time < locate_halt(*sessions[0]).time;
  } catch (const Error&) {
    return halts[1]->event_index < halts[0]->event_index;
  }
}

}  // namespace

void Evidence::add_finding(std::optional<Finding> finding) {
  if (finding && (!finding_ || get_finding_rank(*finding) < get_finding_rank(*finding_))) finding_ = std::move(finding);
}

void Evidence::add_incomplete_reason(const std::string& incomplete_reason) {
  if (incomplete_reason_.empty()) incomplete_reason_ = incomplete_reason;
}

void Evidence::add_read_error(const std::string& incomplete_reason) {
  has_read_error_ |= !incomplete_reason.empty();
  add_incomplete_reason(incomplete_reason);
}

void Evidence::add_undecided_difference(const Difference& difference, const std::string& changed_rules) {
  add_incomplete_reason(fmt::format("At event {}, {} and {} differ, but {}.", difference.event_index,
                                    difference.labels[0], difference.labels[1],
                                    changed_rules.empty() ? "they were computed by different builds of lomond"
                                                          : "they follow different rules: " + changed_rules));
}

Alignment Evidence::check_pair(const SessionPair& sessions, bool is_same_environment) {
  const auto [left, right] = sessions;
  const Alignment alignment = align_sessions(sessions);
  if (alignment.misdelivered_side && !sessions[*alignment.misdelivered_side]->run->is_from_this_build()) {
    // This build normalized the feed that the session's digests were compared with.
    add_undecided_difference(*alignment.difference, "");
  } else {
    std::optional<Finding> finding = explain_alignment(sessions, alignment, is_same_environment);
    if (finding && alignment.has_other_ordinals && may_depend_on_ordinals(sessions, *finding)) {
      add_incomplete_reason(
          fmt::format("At event {}, the outputs of {} and {} differ. Their feed events had other ordinals before it, "
                      "so the strategy "
                      "either reads the keys of events or is nondeterministic.",
                      finding->difference.event_index, left->label, right->label));
    } else {
      add_pair_finding(sessions, std::move(finding));
    }
  }
  if (has_right_halted_first(sessions)) add_incomplete_reason(right->explain_incompleteness());
  for (const std::size_t side : {0, 1}) {
    add_finding(explain_halt(sessions, side));
    add_pair_finding(sessions, explain_one_sided_failure(sessions, side, alignment));
    if (!sessions[side]->is_complete()) add_incomplete_reason(sessions[side]->explain_incompleteness());
  }
  add_read_error(alignment.read_error);
  // Digests of different rules or ordinals cannot be compared. The alignment has then compared every event, and checked
  // each digest.
  const bool have_equal_events =
      left->is_complete() && right->is_complete() && !alignment.difference && alignment.read_error.empty() &&
      (left->header->rules.digest != right->header->rules.digest || alignment.has_other_ordinals);
  if (have_equal_events || are_identical(*left, *right)) {
    add_pair_finding(sessions, explain_results(sessions, 0, {left->end->profit, right->end->profit}));
  } else if (left->header && right->header && (!alignment.difference || is_same_environment)) {
    const std::string changed_rules =
        describe_rule_differences(left->header->rules, right->header->rules, {Rule::kDigest});
    add_incomplete_reason(fmt::format("The digests of {} and {} {}.", left->label, right->label,
                                      changed_rules.empty() ? "differ" : "follow different rules: " + changed_rules));
  }
  return alignment;
}

void Evidence::add_pair_finding(const SessionPair& sessions, std::optional<Finding> finding) {
  if (!finding) return;
  std::string changed_rules =
      describe_rule_differences(sessions[0]->header->rules, sessions[1]->header->rules, finding->rules);
  const bool is_output_difference =
      finding->verdict == Verdict::kStrategy && std::ranges::count(finding->rules, Rule::kMatching) > 0;
  if (is_output_difference && has_upgraded_random_key(sessions))
    changed_rules += fmt::format("{}{}", changed_rules.empty() ? "" : ", ", kRandomKeyRule);
  if (changed_rules.empty() && !may_be_caused_by_program(sessions, *finding)) {
    add_finding(std::move(finding));
  } else {
    add_undecided_difference(finding->difference, changed_rules);
  }
}

}  // namespace lomond
