#include "parity/compare/reconciliation.h"

#include "adapters/checks/venue_audit.h"
#include "parity/compare/changed_settings.h"
#include "parity/compare/check_cause.h"

namespace lomond {
namespace {

enum class CheckKind : std::uint8_t { kReplay, kAudit };

// A step that fails rules out `environment`, but the other steps can still find a real divergence.
void run_step(Evidence& evidence, const std::function<void()>& step) {
  try {
    step();
  } catch (const Error& error) {
    evidence.add_read_error(fmt::format("Reconciliation failed: {}.", error.what()));
  }
}

// A false result proves nothing: the feeds may be equal and only sliced differently.
bool have_same_slices(const SessionPair& sessions) {
  const auto [left, right] = sessions;
  return have_same_subscription(sessions) && left->header->rules.normalization == right->header->rules.normalization &&
         (left->run == right->run || left->run->get_feed_digest() == right->run->get_feed_digest());
}

std::optional<StoredCheck> read_stored_check(const SessionScan& session, CheckKind kind) {
  const std::string path = fmt::format("{}-{}", kind == CheckKind::kReplay ? "replay" : "audit", session.path);
  // A search for a missing stream scans the replicas again.
  if (std::ranges::count(kCheckPathNames, path) == 0) return std::nullopt;
  return read_check_result(session.run->get_store(), get_session_stream(path, session.strategy_name));
}

// A check reads from a relay's memory, and the scan of a running session can precede its end.
bool covers_session(const StoredCheck& check, const SessionScan& session) {
  if (!check.read_records) return session.end.has_value();
  if (check.read_records == session.records) return true;
  if (std::holds_alternative<CheckPassed>(check.result)) return false;
  // A failed check stops early.
  RecordDigest prefix;
  const auto source = session.open_records(0);
  while (prefix.record_count < std::min(check.read_records->record_count, session.records.record_count))
    prefix.add_record(*source->read_record());
  return check.read_records == prefix;
}

// Checks one session of a pair, with its own settings and with those of the other.
class SessionChecker {
 public:
  SessionChecker(const SessionPair& sessions, std::size_t side, const ReconciliationOptions& options,
                 Evidence& evidence)
      : sessions_(sessions),
        side_(side),
        session_(*sessions[side]),
        other_(*sessions[1 - side]),
        options_(options),
        evidence_(evidence) {}

  std::optional<RecordedDelays> check_stamps() {
    if (!session_.get_config().has_stamps()) return std::nullopt;
    const auto [violation, delays] = audit_session(session_);
    if (violation) {
      Difference difference{*violation->event.event_index, std::nullopt, violation->event.time,
                            arrange_sides(side_, session_.label, other_.label)};
      difference.events[side_] = violation->event;
      evidence_.add_finding(
          Finding{Verdict::kAdapter, fmt::format("In {}, {}.", session_.label, violation->description), difference});
    }
    return delays;
  }

  void run_checks(CheckKind kind) {
    const bool is_same_settings = have_same_settings(kind);
    Money own_profit = session_.get_profit().value_or(0);
    const bool has_stored_check = add_stored_check(kind);
    if (!has_stored_check || !is_stored_check_sufficient(kind)) {
      const CheckResult result = run_check(kind, session_);
      const auto* passed = std::get_if<CheckPassed>(&result);
      if (passed != nullptr && kind == CheckKind::kReplay) own_profit = passed->profit;
      const bool stands_for_other =
          is_same_settings && !have_same_program(sessions_) && other_.run->is_from_this_build();
      std::optional<Finding> finding = explain_result(kind, stands_for_other ? other_ : session_, result);
      if (finding && add_incomplete_reason_if_undecided(*finding)) return;
      if (std::holds_alternative<CheckAborted>(result) && !session_.run->is_from_this_build()) return;
      if (finding && has_stored_check && finding->verdict == Verdict::kStrategy && have_same_program(sessions_))
        finding->explanation += " The replay ran now, so a file that has changed since the run can be the cause.";
      evidence_.add_finding(std::move(finding));
      check_valuation(own_profit);
    }
    if (is_same_settings && (kind == CheckKind::kAudit || !have_different_build_copies(sessions_))) return;
    CheckResult result = run_check(kind, other_);
    std::optional<Finding> finding = explain_result(kind, other_, result);
    if (kind == CheckKind::kAudit || is_same_settings) return evidence_.add_pair_finding(sessions_, std::move(finding));
    if (finding && has_upgraded_random_key(sessions_)) {
      // Only a difference that remains with this session's random numbers is the strategy's.
      evidence_.add_undecided_difference(finding->difference, kRandomKeyRule);
      SessionScan owner = other_;
      owner.header->config.strategy.random_name = session_.get_config().strategy.random_name;
      result = run_check(kind, owner);
      finding = explain_result(kind, owner, result);
    }
    // Both replays of this session follow its rules, so only the settings can make them differ.
    evidence_.add_finding(std::move(finding));
    const auto* passed = std::get_if<CheckPassed>(&result);
    if (passed != nullptr && session_.is_finished())
      evidence_.add_finding(explain_results(sessions_, side_, arrange_sides(side_, own_profit, passed->profit)));
  }

 private:
  bool have_same_settings(CheckKind kind) const {
    if (kind == CheckKind::kReplay) return session_.get_config().strategy == other_.get_config().strategy;
    return list_venue_changes(sessions_).empty() && have_same_slices(sessions_);
  }

  bool is_stored_check_sufficient(CheckKind kind) const {
    // Equal settings make two runs' strategies equal only if they read no file, which a replay in each run cannot show.
    const bool may_read_files = session_.get_config().strategy.kind != StrategyKind::kBundled;
    if (kind == CheckKind::kReplay && may_read_files && session_.run != other_.run && have_same_settings(kind))
      return false;
    // What another build of lomond stored says nothing about a third build, or about this one with other settings.
    return session_.run->is_from_this_build() ||
           ((session_.run == other_.run || have_same_program(sessions_)) && have_same_settings(kind));
  }

  // Adds the result of the check with the session's own settings and returns true, if its run has one that read exactly
  // the scanned records.
  bool add_stored_check(CheckKind kind) {
    if (const std::optional<StoredCheck> check = read_stored_check(session_, kind)) {
      const bool is_valid = covers_session(*check, session_);
      if (is_valid) {
        evidence_.add_finding(explain_result(kind, session_, check->result));
      } else if (session_.end) {
        evidence_.add_warning(
            fmt::format("During the run, {} read other records than the journal holds, so it was repeated.",
                        describe_check(kind, session_)));
      }
      return is_valid;
    }
    if (kind == CheckKind::kReplay && session_.path == "live" && check_repetition("replay")) return true;
    const std::string path = get_second_simulation_path(session_.path);
    return !path.empty() && check_repetition(path);
  }

  // Compares the session with another of its run that must equal it. Returns false if the run has none on `path`.
  bool check_repetition(const std::string& path) {
    if (path == checked_repetition_path_) return true;
    const SessionScan* known = options_.replay_path;
    SessionScan repetition = known != nullptr && known->run == session_.run && known->path == path
                                 ? *known
                                 : scan_session(*session_.run, path, session_.strategy_name);
    if (!repetition.is_sealed || repetition.get_config() != session_.get_config()) return false;
    repetition.label =
        fmt::format("{} of {}", repetition.header->is_replay ? "a replay" : "a second run", session_.label);
    evidence_.check_pair(arrange_sides<const SessionScan*>(side_, &session_, &repetition), true);
    checked_repetition_path_ = path;
    return true;
  }

  CheckResult run_check(CheckKind kind, const SessionScan& owner) const {
    if (kind == CheckKind::kReplay) return options_.replay_session(session_, owner, "replay");
    SessionConfig config = session_.get_config();
    config.limits = owner.get_config().limits;
    config.strategy.starting_positions = owner.get_config().strategy.starting_positions;
    // A bundle has only the symbols of its own strategy.
    const RunReader& feed = have_same_subscription(sessions_) ? *owner.run : *session_.run;
    return run_venue_audit({config}, *session_.open_records(0), *feed.open_slices(config.strategy.symbols, true));
  }

  std::string describe_check(CheckKind kind, const SessionScan& owner) const {
    if (&owner == &session_)
      return fmt::format("{} of {}", kind == CheckKind::kReplay ? "a replay" : "an audit", session_.label);
    if (kind == CheckKind::kReplay)
      return fmt::format("the strategy of {} on the inputs of {}", owner.label, session_.label);
    return fmt::format("the venue of {} on the orders of {}", owner.label, session_.label);
  }

  std::optional<Finding> explain_result(CheckKind kind, const SessionScan& owner, const CheckResult& result) {
    const std::string label = describe_check(kind, owner);
    if (const auto* aborted = std::get_if<CheckAborted>(&result))
      evidence_.add_incomplete_reason(fmt::format("Reconciliation failed in {}: {}.", label, aborted->reason));
    return explain_check({session_, side_, arrange_sides(side_, session_.label, label)}, owner, result);
  }

  // This build has not reproduced the session with its own settings. If another build wrote the session, that is a
  // divergence only between the two builds, and only where their rules are equal.
  bool add_incomplete_reason_if_undecided(const Finding& finding) {
    if (session_.run->is_from_this_build()) return false;
    const std::string changed_rules = describe_rule_differences(session_.header->rules, kCurrentRules, finding.rules);
    const bool is_misdelivery = finding.difference.last_event_index.has_value();
    const bool is_plugin_output =
        finding.verdict == Verdict::kStrategy && session_.get_config().strategy.kind != StrategyKind::kBundled;
    if (other_.run->is_from_this_build() && changed_rules.empty() && !is_misdelivery && !is_plugin_output) return false;
    evidence_.add_undecided_difference(finding.difference, changed_rules);
    return true;
  }

  // Timing does not explain the part of a P&L difference that comes from two builds' valuations.
  void check_valuation(Money replayed_profit) {
    if (have_same_program(sessions_) || !session_.is_finished() || session_.end->profit == replayed_profit) return;
    const std::string changed_rules =
        describe_rule_differences(session_.header->rules, kCurrentRules, {Rule::kValuation});
    evidence_.add_incomplete_reason(fmt::format("This build of lomond computes another P&L from the fills of {}{}{}.",
                                                session_.label,
                                                changed_rules.empty() ? "" : ", by another rule: ", changed_rules));
  }

  const SessionPair& sessions_;
  const std::size_t side_;
  const SessionScan& session_;
  const SessionScan& other_;
  const ReconciliationOptions& options_;
  Evidence& evidence_;
  std::string checked_repetition_path_;
};

}  // namespace

bool is_reproduced_in_run(const SessionScan& session) {
  if (are_identical(session, scan_session(*session.run, "replay", session.strategy_name))) return true;
  const std::optional<StoredCheck> check = read_stored_check(session, CheckKind::kReplay);
  return check && std::holds_alternative<CheckPassed>(check->result) && covers_session(*check, session);
}

Sides<std::optional<RecordedDelays>> reconcile_sessions(const SessionPair& sessions,
                                                        const ReconciliationOptions& options, Evidence& evidence) {
  // The orders of a `replay` path never reach a venue, so the `live` session stands for it if the two are equal.
  SessionPair originals = sessions;
  Sides<SessionScan> live_sessions;
  for (const std::size_t side : {0, 1}) {
    const SessionScan& session = *sessions[side];
    if (!session.header->is_replay) continue;
    SessionScan& live = live_sessions[side] = scan_session(*session.run, "live", session.strategy_name);
    live.label = "the live session of " + session.label;
    evidence.check_pair(arrange_sides<const SessionScan*>(side, &session, &live), true);
    originals[side] = &live;
  }
  if (!originals[0]->header || !originals[1]->header) return {};

  run_step(evidence, [&] {
    if (have_same_slices(originals)) return;
    for (Finding& finding : compare_feeds(originals)) evidence.add_pair_finding(originals, std::move(finding));
  });
  Sides<std::optional<RecordedDelays>> delays;
  for (const std::size_t side : {0, 1}) {
    SessionChecker checker(originals, side, options, evidence);
    run_step(evidence, [&] { delays[side] = checker.check_stamps(); });
    run_step(evidence, [&] { checker.run_checks(CheckKind::kReplay); });
    run_step(evidence, [&] { checker.run_checks(CheckKind::kAudit); });
  }
  return delays;
}

void check_resumed_sessions(const SessionPair& sessions, const ReconciliationOptions& options, Evidence& evidence) {
  if (!std::ranges::all_of(sessions, &SessionScan::is_resumed) || !are_identical(*sessions[0], *sessions[1])) return;
  // One replay covers both, and the run has made that of `live` already.
  SessionChecker checker(sessions, sessions[0]->path == "live" ? 0 : 1, options, evidence);
  run_step(evidence, [&] { checker.run_checks(CheckKind::kReplay); });
}

}  // namespace lomond
