#include "parity/comparison.h"

#include "adapters/client_tokens.h"
#include "parity/divergence_context.h"

namespace lomond {
namespace {

bool have_same_environment(const SessionScan& left, const SessionScan& right) {
  const SessionConfig& left_config = left.get_config();
  const SessionConfig& right_config = right.get_config();
  if (left_config.clock != right_config.clock) return false;
  // Within one run, a replay inherits the stamps of the live session.
  if (left_config.clock == ClockMode::kWall) return left.run == right.run;
  return left_config.environment == right_config.environment &&
         left_config.environment_seed == right_config.environment_seed;
}

// Returns whether a change of lomond itself could have produced a finding that names another cause.
bool may_be_caused_by_program(const SessionPair& sessions, const Alignment& alignment, const Finding& finding) {
  for (const std::size_t side : {0, 1}) {
    // This build simulated the session, or normalized the feed that its digests were compared with.
    const bool is_recomputed = sessions[side]->private_store || alignment.misdelivered_side == side;
    if (is_recomputed && !sessions[side]->run->is_from_this_build()) return true;
  }
  if (finding.verdict != Verdict::kStrategy || !alignment.difference || have_same_program(sessions)) return false;
  // A plugin also reads the context, which is part of the program.
  const StrategyConfig& strategy = sessions[0]->get_config().strategy;
  return strategy.kind != StrategyKind::kBundled && strategy == sessions[1]->get_config().strategy;
}

class SessionJudge {
 public:
  SessionJudge(const SessionPair& sessions, const Simulator& simulate)
      : left_(*sessions[0]), right_(*sessions[1]), simulate_(simulate) {}

  Comparison judge_sessions() {
    const bool is_same_environment = left_.header && right_.header && have_same_environment(left_, right_);
    const Alignment alignment = check_pair({&left_, &right_}, is_same_environment);
    // An outside client has inputs that its stream lacks, so different outputs prove nothing about it.
    if (finding_ && finding_->verdict == Verdict::kStrategy && has_outside_client()) finding_.reset();
    const bool is_explained =
        finding_ && alignment.difference && finding_->difference.event_index <= alignment.difference->event_index;
    if (!is_same_environment && alignment.difference && !is_explained) reconcile_sessions();

    comparison_.agreed_event_count = alignment.agreed_event_count;
    comparison_.divergence = finding_ ? finding_->difference : alignment.difference;
    if (finding_) return set_verdict(finding_->verdict, finding_->explanation);
    if (!obstacle_.empty()) {
      return set_verdict(Verdict::kIncomplete,
                         alignment.difference
                             ? fmt::format("{} The cause of the difference at event {} is unproven.", obstacle_,
                                           alignment.agreed_event_count)
                             : fmt::format("{} The first {} events agree.", obstacle_, alignment.agreed_event_count));
    }
    if (!alignment.difference) {
      return set_verdict(Verdict::kIdentical,
                         fmt::format("All {} inputs and their outputs are equal.", left_.input_count));
    }
    return set_verdict(
        Verdict::kEnvironment,
        fmt::format("Timing explains every difference: under the environment of {1}, the strategy and venue "
                    "of {0} reproduce {1} exactly.",
                    left_.label, right_.label));
  }

 private:
  bool has_outside_client() const {
    return (left_.header && is_outside_client(left_.get_config())) ||
           (right_.header && is_outside_client(right_.get_config()));
  }

  // Unless the sessions are identical, sets finding_ or obstacle_. Both verdicts that pass a run rest on this.
  Alignment check_pair(const SessionPair& sessions, bool is_same_environment) {
    const Alignment alignment = align_sessions(sessions);
    std::optional<Finding> finding = find_real_divergence(sessions, alignment, is_same_environment);
    if (finding && may_be_caused_by_program(sessions, alignment, *finding)) {
      add_obstacle(fmt::format("{} and {} differ at event {}, but they were computed by different builds of lomond.",
                               sessions[0]->label, sessions[1]->label, finding->difference.event_index));
    } else {
      keep_earliest(finding_, std::move(finding));
    }
    for (const SessionScan* session : sessions) {
      if (!session->is_complete()) add_obstacle(session->explain_incompleteness());
    }
    add_obstacle(alignment.read_error);
    const bool needs_reconciliation = alignment.difference && !is_same_environment;
    if (!are_identical(*sessions[0], *sessions[1]) && !needs_reconciliation) {
      add_obstacle(fmt::format("The digests of {} and {} differ.", sessions[0]->label, sessions[1]->label));
    }
    return alignment;
  }

  void reconcile_sessions() {
    if (has_outside_client()) return add_obstacle("An outside client's code and market data are not recorded.");
    run_step([&] { audit_stamps(0); });
    run_step([&] { audit_stamps(1); });
    run_step([&] {
      const SessionScan reconciled =
          simulate_left(right_, fmt::format("{} under the environment of {}", left_.label, right_.label));
      check_pair({&reconciled, &right_}, true);
    });
    run_step([&] {
      const SessionScan repeated = simulate_left(left_, fmt::format("a second run of {}", left_.label));
      check_pair({&left_, &repeated}, true);
    });
  }

  // A step that fails rules out `environment`, but the other steps can still find a real divergence.
  void run_step(const auto& step) {
    try {
      step();
    } catch (const Error& error) {
      add_obstacle(fmt::format("Reconciliation failed: {}.", error.what()));
    }
  }

  void audit_stamps(std::size_t side) {
    const SessionScan& session = side == 0 ? left_ : right_;
    if (session.get_config().clock != ClockMode::kWall) return;
    const auto [violation, delays] = audit_session(session);
    comparison_.delays[side] = delays;
    if (!violation) return;
    Difference difference{
        *violation->event.event_index, std::nullopt, violation->event.time, {left_.label, right_.label}};
    difference.events[side] = violation->event;
    keep_earliest(finding_, Finding{Verdict::kAdapter, fmt::format("In {}, {}.", session.label, violation->description),
                                    difference});
  }

  // Runs the left session's strategy and venue under the environment of `other`.
  SessionScan simulate_left(const SessionScan& other, std::string label) const {
    SessionConfig config = other.get_config();
    config.strategy = left_.get_config().strategy;
    config.limits = left_.get_config().limits;
    SessionScan scan;
    if (config.clock == ClockMode::kVirtual && other.run == left_.run) {
      // The run may have simulated this beside its three paths.
      scan = scan_session(*left_.run, other.path == "sim" ? kRecheckPath : kReconcilePath, left_.strategy_name);
    }
    if (!scan.is_sealed || scan.get_config() != config) {
      scan = scan_session(*left_.run, kReconcilePath, left_.strategy_name,
                          simulate_(*left_.run, config, read_stamps(other)));
    }
    scan.label = std::move(label);
    return scan;
  }

  void add_obstacle(const std::string& obstacle) {
    if (obstacle_.empty()) obstacle_ = obstacle;
  }

  Comparison set_verdict(Verdict verdict, std::string explanation) {
    comparison_.verdict = verdict;
    comparison_.explanation = std::move(explanation);
    return std::move(comparison_);
  }

  const SessionScan& left_;
  const SessionScan& right_;
  const Simulator& simulate_;
  std::optional<Finding> finding_;
  std::string obstacle_;  // The first reason why the sessions cannot be certified.
  Comparison comparison_;
};

}  // namespace

Comparison compare_sessions(const SessionPair& sessions, const Simulator& simulate) {
  Comparison comparison = SessionJudge(sessions, simulate).judge_sessions();
  for (const std::size_t side : {0, 1}) {
    comparison.labels[side] = sessions[side]->label;
    if (sessions[side]->end) comparison.halts[side] = sessions[side]->end->halt;
  }
  comparison.trading = compare_results(sessions);
  if (comparison.divergence) add_divergence_context(sessions, comparison);
  return comparison;
}

}  // namespace lomond
