#include <gtest/gtest.h>

#include "adapters/checks/venue_audit.h"
#include "adapters/session/venue_log.h"
#include "base/counters.h"
#include "io/temporary_directory.h"
#include "parity/stored_run/bundle.h"
#include "parity/verify/verification.h"
#include "test_run.h"

namespace lomond::test {
namespace {

class ComparisonTest : public testing::Test {
 protected:
  static const TestTape& get_tape() {
    static const TestTape tape(1, 6'000, 700);
    return tape;
  }

  static SessionConfig make_noisy_config() {
    SessionConfig config = kConfig;
    config.environment.order_delay = {DelayDistribution::Kind::kLogUniform, {kMillisecond, 40 * kMillisecond}};
    return config;
  }

  Comparison compare_paths(const std::string& left_path, const std::string& right_path,
                           const Replayer& replayer = make_replayer()) {
    const SessionScan left = run_.scan_path(left_path);
    const SessionScan right = run_.scan_path(right_path);
    return compare_sessions({&left, &right}, {replayer});
  }

  static Comparison compare_runs(const TestRun& left_run, const TestRun& right_run) {
    const SessionScan left = left_run.scan_path("live");
    const SessionScan right = right_run.scan_path("live");
    Comparison comparison = compare_sessions({&left, &right}, {make_replayer()});
    EXPECT_EQ(compare_sessions({&right, &left}, {make_replayer()}).verdict, comparison.verdict);
    return comparison;
  }

  static std::string find_violation(Plant plant) {
    TestRun run(get_tape());
    run.run_path("live", kConfig, plant);
    run.damage_journal(plant);
    for (const VerificationMessage& message : verify_run(run.get_reader()).messages) {
      if (message.severity == VerificationMessage::Severity::kViolation) return message.text;
    }
    return {};
  }

  static inline const SessionConfig kConfig{
      .strategy = {.name = kStrategyName, .symbols = {.symbols = {Symbol("S0001"), Symbol("S0002")}}}};
  static inline const Replayer kFailingReplayer = [](const auto&...) -> CheckResult {
    throw Error("the build is missing");
  };
  TestRun run_{get_tape()};
};

#define EXPECT_CONTAINS(text, part) EXPECT_PRED_FORMAT2(testing::IsSubstring, part, text)

TEST_F(ComparisonTest, CertifiesRunsWithDifferentSliceSizes) {
  const TestTape resliced_tape(1, 6'000, 37);
  TestRun other_run(resliced_tape);
  run_.run_path("sim", make_noisy_config());
  other_run.run_path("live", make_noisy_config());
  const SessionScan left = run_.scan_path("sim");
  const SessionScan right = other_run.scan_path("live");
  EXPECT_EQ(compare_sessions({&left, &right}, {kFailingReplayer}).verdict, Verdict::kIdentical);
}

TEST_F(ComparisonTest, LeavesTheCauseUnprovenIfReconciliationCannotRun) {
  run_.run_path("sim", kConfig);
  run_.run_path("live", make_noisy_config());
  const Comparison comparison = compare_paths("sim", "live", kFailingReplayer);
  EXPECT_EQ(comparison.verdict, Verdict::kIncomplete);
  EXPECT_EQ(comparison.divergence.value().event_index, compare_paths("sim", "live").divergence.value().event_index);
  EXPECT_CONTAINS(comparison.explanation, "the build is missing");
}

TEST_F(ComparisonTest, UsesTheStoredSimulationsOfOlderFormatsInBothDirections) {
  for (const char* path : {"sim", "recheck"}) run_.run_path(path, kConfig);
  for (const char* path : {"live", "reconcile"}) run_.run_path(path, make_noisy_config());
  EXPECT_EQ(compare_paths("sim", "live", kFailingReplayer).verdict, Verdict::kEnvironment);
  EXPECT_EQ(compare_paths("live", "sim", kFailingReplayer).verdict, Verdict::kEnvironment);
}

TEST_F(ComparisonTest, FindsADefectOfTheLeftRunAfterNoise) {
  run_.run_path("sim", kConfig, {Defect::kFillPrice, 100});
  run_.run_path("live", make_noisy_config());
  EXPECT_EQ(compare_paths("sim", "live").verdict, Verdict::kVenue);
}

TEST_F(ComparisonTest, UsesStoredChecksInBothDirections) {
  run_.run_path("sim", kConfig);
  run_.run_path("live", make_noisy_config());
  run_.run_replay(make_noisy_config());
  EXPECT_EQ(compare_paths("sim", "live", kFailingReplayer).verdict, Verdict::kIncomplete);
  run_.store_replay_check("sim");
  run_.store_audit("sim", "audit-sim");
  EXPECT_EQ(compare_paths("sim", "live", kFailingReplayer).verdict, Verdict::kEnvironment);
  EXPECT_EQ(compare_paths("replay", "sim", kFailingReplayer).verdict, Verdict::kEnvironment);
}

TEST_F(ComparisonTest, RepeatsAStoredCheckThatReadOtherRecords) {
  constexpr Plant kPlant{Defect::kFillPrice, 100};
  for (const auto& [stored_plant, followed_plant] : {std::pair(kPlant, Plant()), std::pair(Plant(), kPlant)}) {
    TestRun run(get_tape());
    run.run_path("sim", kConfig);
    run.run_path("live", make_noisy_config(), stored_plant);
    run.run_path("followed", make_noisy_config(), followed_plant);
    run.store_audit("followed", "audit-live");
    const SessionScan sim = run.scan_path("sim");
    const SessionScan live = run.scan_path("live");
    const Comparison comparison = compare_sessions({&sim, &live}, {make_replayer()});
    EXPECT_EQ(comparison.verdict, stored_plant.defect == Defect::kNone ? Verdict::kEnvironment : Verdict::kVenue);
    EXPECT_CONTAINS(comparison.warnings.at(0), "an audit of live read other records");
  }
}

TEST_F(ComparisonTest, IgnoresRecordsAndChecksThatFollowTheScan) {
  for (const ClockMode clock : {ClockMode::kVirtual, ClockMode::kWall}) {
    for (SessionConfig config : {kConfig, make_noisy_config()}) {
      config.clock = clock;
      TestRun finished_run(get_tape());
      finished_run.run_path("sim", kConfig);
      finished_run.run_path("live", config);
      finished_run.run_replay(config);
      finished_run.store_audit("live", "audit-live");
      const std::uint64_t record_count = finished_run.scan_path("live").records.record_count;
      for (std::uint64_t end_index = 1; end_index < record_count; end_index += record_count / 6 | 1) {
        TestRun run(get_tape());
        run.copy_records(finished_run, "sim");
        run.copy_records(finished_run, "live", end_index);
        const SessionScan sim = run.scan_path("sim");
        const SessionScan live = run.scan_path("live");
        for (const char* path : {"live", "replay", "audit-live"})
          run.copy_records(finished_run, path, end_index % 2 == 0 ? UINT64_MAX : end_index + 20);
        const Comparison comparison = compare_sessions({&sim, &live}, {make_replayer()});
        EXPECT_EQ(comparison.verdict, Verdict::kIncomplete) << comparison.explanation;
        EXPECT_LE(comparison.agreed_event_count, live.input_count);
        EXPECT_TRUE(comparison.warnings.empty());
      }
    }
  }
}

TEST_F(ComparisonTest, ReplaysTwoRunsAgainAlthoughEachStoredAReplay) {
  constexpr Plant kOutsideState{Defect::kLastOrderShare, 10};
  Sides<SessionConfig> configs{kConfig, make_noisy_config()};
  for (SessionConfig& config : configs) config.strategy.kind = StrategyKind::kLibrary;
  TestRun other_run(get_tape());
  run_.run_path("live", configs[0], kOutsideState);
  run_.run_replay(configs[0], kOutsideState);
  other_run.run_path("live", configs[1]);
  other_run.run_replay(configs[1]);
  EXPECT_EQ(compare_runs(run_, other_run).verdict, Verdict::kStrategy);
}

TEST_F(ComparisonTest, ExceptionOnOnlyOneSideOfEqualInputsIsADivergence) {
  constexpr Plant kPlant{Defect::kException, 40};
  const std::uint64_t event_index = run_.run_path("failed", kConfig, kPlant).end.halt.value().event_index;
  run_.run_path("sim", make_noisy_config());
  run_.run_path("live", kConfig);
  EXPECT_EQ(compare_paths("sim", "live", make_replayer(kPlant)).verdict, Verdict::kStrategy);
  EXPECT_EQ(compare_paths("sim", "failed").verdict, Verdict::kIncomplete);
  run_.run_replay(kConfig, kPlant);
  for (const auto& [left, right] : {std::pair("live", "replay"), {"failed", "live"}, {"sim", "live"}}) {
    const Comparison comparison = compare_paths(left, right);
    EXPECT_EQ(comparison.verdict, Verdict::kStrategy);
    EXPECT_EQ(comparison.divergence.value().event_index, event_index);
    EXPECT_CONTAINS(comparison.explanation, "planted exception");
  }
}

TEST_F(ComparisonTest, AuditResumesFromEachCheckpointWithTheSameResult) {
  for (const ClockMode clock : {ClockMode::kVirtual, ClockMode::kWall}) {
    for (const Defect defect : {Defect::kNone, Defect::kFillPrice}) {
      SessionConfig config = make_noisy_config();
      config.clock = clock;
      TestRun run(get_tape());
      const auto changed_sequence = run.run_path("live", config, {defect, 100}).logged_report_sequence;
      const CheckResult result = run.store_audit("live", "audit-live");
      ASSERT_EQ(std::holds_alternative<CheckPassed>(result), defect == Defect::kNone);
      const auto* mismatch = std::get_if<ReportMismatch>(&result);
      EXPECT_EQ(mismatch != nullptr ? std::optional(mismatch->report_count + 1) : std::nullopt, changed_sequence);
      constexpr std::uint64_t kCheckpointCount = 8;
      const std::uint64_t resumed_count = get_counter("audits_resumed");
      for (std::uint64_t count = 1; count <= kCheckpointCount; ++count) {
        const std::string path = fmt::format("resumed-{}", count);
        run.copy_unfinished_stream("audit-live", path, count);
        EXPECT_EQ(encode_value(run.store_audit("live", path)), encode_value(result));
      }
      EXPECT_EQ(get_counter("audits_resumed") - resumed_count, kCheckpointCount);
    }
  }
}

// Records the most slices that a consumer has needed at once.
class SpanMeter final : public SliceSource {
 public:
  explicit SpanMeter(std::unique_ptr<SliceSource> source) : source_(std::move(source)) {}

  const SliceView& get_slice(SliceIndex index) override {
    max_span = std::max(max_span, index + 1 - released_index);
    return source_->get_slice(index);
  }
  void release_slices(SliceIndex index) override { source_->release_slices(released_index = index); }
  SliceIndex find_slice(Timestamp time) override { return source_->find_slice(time); }
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    return source_->fetch_snapshot(partition, time);
  }

  SliceIndex max_span = 0;
  SliceIndex released_index = 0;

 private:
  std::unique_ptr<SliceSource> source_;
};

TEST_F(ComparisonTest, AuditsThatTakeTurnsHaveTheirOwnResultsAndShareSlices) {
  TestRun run(get_tape());
  run.run_path("sim", kConfig);
  run.run_path("live", make_noisy_config(), {Defect::kFillPrice, 100});
  const CheckResult live_result = run.store_audit("live", "audit-live");
  ASSERT_TRUE(std::holds_alternative<ReportMismatch>(live_result));
  const SessionScan sim = run.scan_path("sim");
  const SessionScan live = run.scan_path("live");
  const std::array sources{live.open_records(0), sim.open_records(0)};
  const std::array sessions{AuditedSession{{live.get_config()}, sources[0].get()},
                            AuditedSession{{sim.get_config()}, sources[1].get()}};
  SpanMeter slices(run.get_reader().open_slices(kConfig.strategy.symbols, true));
  EXPECT_EQ(encode_value(run_venue_audits(sessions, slices)),
            encode_value(std::vector<CheckResult>{live_result, CheckPassed{}}));
  EXPECT_GE(slices.released_index, 8U);
  EXPECT_LE(slices.max_span, 2U);
}

TEST_F(ComparisonTest, AuditDiscardsACheckpointOfOtherRecords) {
  TestRun run(get_tape());
  run.run_path("live", make_noisy_config(), {});
  run.store_audit("live", "audit-live");
  SessionConfig config = make_noisy_config();
  ++config.environment_seed;
  run.run_path("recomputed", config, {});
  run.copy_unfinished_stream("audit-live", "resumed", 4);
  const std::uint64_t resumed_count = get_counter("audits_resumed");
  EXPECT_TRUE(std::holds_alternative<CheckPassed>(run.store_audit("recomputed", "resumed")));
  EXPECT_EQ(get_counter("audits_resumed"), resumed_count);
}

// The session's digests match the inputs that it references, so only the rest of the tape shows the loss.
TEST_F(ComparisonTest, FindsAFeedThatEndsEarlyAfterNoise) {
  SessionConfig config = make_noisy_config();
  config.environment.feed_delay = DelayDistribution::make_constant(kSecond);
  run_.run_path("sim", kConfig);
  const Plant plant{Defect::kDroppedLastFeedEvent, get_tape().events.size() - 1};
  const std::uint64_t input_count = run_.run_path("live", config, plant).end.mark.position.input_count;
  const Comparison comparison = compare_paths("sim", "live");
  EXPECT_EQ(comparison.verdict, Verdict::kAdapter);
  EXPECT_EQ(comparison.divergence.value().event_index, input_count);
  run_.run_replay(config);
  EXPECT_EQ(compare_paths("sim", "live").verdict, Verdict::kAdapter);
}

TEST_F(ComparisonTest, KeepsTheEventAndContextOfADivergenceThatARestartRepeats) {
  constexpr Plant kPlant{Defect::kUnseededRandom, 20};
  run_.run_path("sim", kConfig);
  const auto event_index = run_.run_path("first", make_noisy_config(), kPlant).logged_event_index;
  const Difference expected = compare_paths("sim", "first").divergence.value();
  run_.copy_unfinished_stream("first", "live");
  ASSERT_EQ(run_.run_path("live", make_noisy_config(), kPlant).end.halt.value().cause, HaltCause::kNondeterminism);
  // Against "first", whose events are equal, the halt is the only evidence. It shows the input, but not the output.
  const SessionEvent input = *std::ranges::find(expected.preceding_events, event_index, &SessionEvent::event_index);
  for (const auto& [path, event] : {std::pair("sim", expected.events[1].value()), std::pair("first", input)}) {
    const Comparison comparison = compare_paths(path, "live");
    EXPECT_EQ(comparison.verdict, Verdict::kStrategy);
    EXPECT_EQ(comparison.divergence.value().event_index, event_index);
    EXPECT_EQ(comparison.divergence->time, expected.time);
    EXPECT_EQ(comparison.divergence->events[1], event);
    EXPECT_EQ(comparison.divergence->preceding_events.size(), 8U);
    EXPECT_TRUE(comparison.book);
  }
}

TEST_F(ComparisonTest, LeavesTheCauseUnprovenIfThisBuildWroteAndReproducesNeitherRun) {
  TestRun other_build_run(get_tape(), get_program_hash() + 1);
  TestRun third_build_run(get_tape(), get_program_hash() + 2);
  other_build_run.run_path("live", kConfig, {Defect::kFillPrice, 100});
  third_build_run.run_path("live", make_noisy_config());
  run_.run_path("live", make_noisy_config());
  const Comparison comparison = compare_runs(other_build_run, third_build_run);
  EXPECT_EQ(comparison.verdict, Verdict::kIncomplete);
  EXPECT_EQ(comparison.divergence.value().event_index, comparison.agreed_event_count);
  EXPECT_CONTAINS(comparison.explanation, "different builds of lomond");
  EXPECT_EQ(compare_runs(run_, other_build_run).verdict, Verdict::kVenue);
}

TEST_F(ComparisonTest, NamesAChangedRuleOnlyIfItCouldExplainTheDifference) {
  RuleVersions rules = kCurrentRules;
  ++rules.matching;
  run_.run_path("live", kConfig);
  for (const SessionConfig& config : {kConfig, make_noisy_config()}) {
    const auto compare_with_other_rules = [&](const SessionConfig& other_config, Plant plant) {
      TestRun other_run(get_tape(), get_program_hash() + 1, rules);
      other_run.run_path("live", other_config, plant);
      return compare_runs(run_, other_run);
    };
    const Comparison comparison = compare_with_other_rules(config, {Defect::kFillPrice, 100});
    EXPECT_EQ(comparison.verdict, Verdict::kIncomplete);
    EXPECT_CONTAINS(comparison.explanation, "different rules: matching");
    EXPECT_EQ(compare_with_other_rules(config, {}).verdict,
              config == kConfig ? Verdict::kIdentical : Verdict::kEnvironment);
    SessionConfig changed_config = config;
    changed_config.strategy.parameters = {{"quantity", std::int64_t{101}}};
    EXPECT_EQ(compare_with_other_rules(changed_config, {}).verdict, Verdict::kStrategy);
  }
}

TEST_F(ComparisonTest, ReorderedSymbolsLeaveAVenueDifferenceWithTheVenue) {
  run_.run_path("live", kConfig);
  for (SessionConfig config : {kConfig, make_noisy_config()}) {
    std::ranges::reverse(config.strategy.symbols.symbols);
    TestRun reordered_run(get_tape());
    reordered_run.run_path("live", config, {Defect::kFillPrice, 100});
    EXPECT_EQ(compare_runs(run_, reordered_run).verdict, Verdict::kVenue);
  }
}

TEST_F(ComparisonTest, CountsStartingPositionsInThePositionDifferenceAndThePlot) {
  SessionConfig config = kConfig;
  // The strategy's orders depend only on the position modulo 7 and its sign.
  config.strategy.starting_positions = {{Symbol("S0002"), 700'000}};
  run_.run_path("sim", config);
  config.strategy.starting_positions[0].quantity += 700;
  run_.run_path("live", config);
  const Comparison comparison = compare_paths("sim", "live");
  EXPECT_EQ(comparison.verdict, Verdict::kStrategy);
  EXPECT_CONTAINS(comparison.explanation, "starting_positions");
  EXPECT_EQ(comparison.trading.position.value().quantity, 700);
  EXPECT_EQ(run_.scan_path("live").fills.starting_position, 700'700);
}

TEST_F(ComparisonTest, ReconcilesAnotherBuildThatThisBuildReproduces) {
  TestRun other_build_run(get_tape(), get_program_hash() + 1);
  other_build_run.run_path("live", kConfig);
  run_.run_path("live", make_noisy_config());
  EXPECT_EQ(compare_runs(other_build_run, run_).verdict, Verdict::kEnvironment);
}

TEST_F(ComparisonTest, DoesNotReportNondeterminismBetweenBuilds) {
  for (const StrategyKind kind : {StrategyKind::kBundled, StrategyKind::kLibrary}) {
    SessionConfig config = kConfig;
    config.strategy.kind = kind;
    TestRun run(get_tape());
    TestRun other_build_run(get_tape(), get_program_hash() + 1);
    run.run_path("live", config);
    other_build_run.run_path("live", config, {Defect::kLastOrderShare, 10});
    const Comparison comparison = compare_runs(run, other_build_run);
    EXPECT_EQ(comparison.verdict, kind == StrategyKind::kBundled ? Verdict::kStrategy : Verdict::kIncomplete);
    EXPECT_CONTAINS(comparison.explanation, " of lomond.");
  }
}

TEST_F(ComparisonTest, ChecksTheInputsBetweenTheLastMarkAndAHalt) {
  run_.run_path("sim", kConfig);
  const Halt halt = run_.run_path("live", kConfig, {Defect::kReorderedFeedEvents, 3'000}).end.halt.value();
  EXPECT_EQ(halt.cause, HaltCause::kFeedOrder);
  const Comparison comparison = compare_paths("sim", "live");
  EXPECT_EQ(comparison.verdict, Verdict::kAdapter);
  EXPECT_EQ(comparison.divergence.value().event_index, halt.event_index - 1);
  EXPECT_EQ(comparison.divergence->last_event_index, halt.event_index - 1);
}

TEST_F(ComparisonTest, NamesARangeForSeveralAlteredFeedEvents) {
  run_.run_path("sim", kConfig);
  run_.run_path("single", kConfig, {Defect::kAlteredFeedEvent, 3'000});
  run_.run_path("live", kConfig, {Defect::kAlteredFeedEvents, 3'000});
  const std::uint64_t first_index = compare_paths("sim", "single").divergence.value().event_index;
  const Difference range = compare_paths("sim", "live").divergence.value();
  EXPECT_EQ(range.event_index, run_.find_digest_before("live", first_index));
  EXPECT_GT(range.last_event_index, first_index);
}

TEST_F(ComparisonTest, ReplayThatMiscopiesAFillIsNotBlamedOnAVenue) {
  TestRun miscopied_run(get_tape());
  miscopied_run.run_path("live", kConfig, {Defect::kMissingFill, 100});
  miscopied_run.run_replay(kConfig);
  for (const char* path : {"sim", "live"}) run_.run_path(path, kConfig);
  run_.copy_records(miscopied_run, "replay");
  EXPECT_EQ(compare_paths("sim", "replay").verdict, Verdict::kAdapter);
}

TEST_F(ComparisonTest, OnlyAnAdapterHaltForAnAlteredReplyIsADivergence) {
  for (const char* path : {"sim", "live"}) run_.run_path(path, kConfig, {Defect::kException, 100});
  const SessionScan sim = run_.scan_path("sim");
  const auto get_verdict = [&](HaltCause cause, std::string_view reason) {
    SessionScan live = run_.scan_path("live");
    Halt& halt = live.end.value().halt.value();
    halt.cause = cause;
    halt.reason = reason;
    return compare_sessions({&sim, &live}, {make_replayer()}).verdict;
  };
  EXPECT_EQ(get_verdict(HaltCause::kAdapter, kAlteredReplyReason), Verdict::kAdapter);
  EXPECT_EQ(get_verdict(HaltCause::kAdapter, "lost feed packets cannot be recovered"), Verdict::kIncomplete);
  EXPECT_EQ(get_verdict(HaltCause::kVenue, kAlteredReplyReason), Verdict::kIncomplete);
}

TEST_F(ComparisonTest, WrongFillBeforeAnAlteredReplyIsBlamedOnTheVenue) {
  run_.run_path("sim", kConfig);
  run_.run_path("live", kConfig, {Defect::kFillPrice, 100});
  const SessionScan sim = run_.scan_path("sim");
  SessionScan live = run_.scan_path("live");
  live.end.value().halt = {.cause = HaltCause::kAdapter,
                           .event_index = live.input_count,
                           .reason = std::string(kAlteredReplyReason),
                           .report_count = live.report_count};
  EXPECT_EQ(compare_sessions({&sim, &live}, {make_replayer()}).verdict, Verdict::kVenue);
}

TEST_F(ComparisonTest, ChangedParameterIsFoundBesideAnUpgradedRandomKey) {
  SessionConfig config = kConfig;
  TestRun earlier_run(get_tape(), get_program_hash() + 1);
  earlier_run.run_path("live", config);
  config.strategy.random_name = "sweep";
  config.strategy.parameters = {{"quantity", std::int64_t{101}}};
  run_.run_path("live", config);
  EXPECT_EQ(compare_runs(earlier_run, run_).verdict, Verdict::kStrategy);
}

// The altered prices change orders but no time, so only a digest shows that the strategy is not at fault.
TEST_F(ComparisonTest, BlamesAnAlteredFeedOnTheAdapterWithoutAMark) {
  constexpr Plant kPlant{Defect::kAlteredFeedEvents, 3'000};
  run_.run_path("sim", kConfig);
  for (const auto& [first_plant, restart_plant] : {std::pair(kPlant, Plant()), std::pair(Plant(), kPlant)}) {
    TestRun run(get_tape());
    const auto get_verdict = [&] {
      const SessionScan left = run_.scan_path("sim");
      const SessionScan right = run.scan_path("crashed");
      return compare_sessions({&left, &right}, {make_replayer()}).verdict;
    };
    run.run_path("live", kConfig, first_plant);
    run.copy_unfinished_stream("live", "crashed");
    EXPECT_EQ(get_verdict(), first_plant.defect == Defect::kNone ? Verdict::kIncomplete : Verdict::kAdapter);
    EXPECT_EQ(run.run_path("crashed", kConfig, restart_plant).end.halt.value().cause, HaltCause::kMisdelivery);
    EXPECT_EQ(get_verdict(), Verdict::kAdapter);
  }
}

TEST_F(ComparisonTest, NamesAFillPriceThatLeavesPositionsEqual) {
  run_.run_path("sim", kConfig);
  run_.run_path("live", kConfig, {Defect::kFillPrice, 100});
  const Comparison comparison = compare_paths("sim", "live");
  const auto& [left, right] = comparison.divergence.value().events;
  EXPECT_EQ(right.value().get_report()->report.price - left.value().get_report()->report.price, kCent);
  EXPECT_EQ(comparison.trading.position.value().quantity, 0);
  EXPECT_EQ(std::abs(comparison.trading.profit.value()), left->get_report()->report.shares * kCent);
  EXPECT_EQ(comparison.trading.first_fill.value().events[1], right);
  EXPECT_EQ(comparison.book.value().symbol, left->get_symbol());
}

TEST_F(ComparisonTest, BlamesAChangedSubscriptionOnTheStrategyAndChangedLimitsOnTheVenue) {
  SessionConfig resubscribed = kConfig;
  resubscribed.strategy.symbols.symbols.pop_back();
  SessionConfig limited = kConfig;
  limited.limits.max_order_quantity = 100;
  run_.run_path("sim", kConfig);
  run_.run_path("resubscribed", resubscribed);
  run_.run_path("limited", limited);
  EXPECT_EQ(compare_paths("sim", "resubscribed").verdict, Verdict::kStrategy);
  EXPECT_EQ(compare_paths("sim", "limited").verdict, Verdict::kVenue);
}

TEST_F(ComparisonTest, ComparesAReplayOnBothClocks) {
  for (const ClockMode clock : {ClockMode::kVirtual, ClockMode::kWall}) {
    for (const Defect defect : {Defect::kNone, Defect::kUnseededRandom}) {
      SessionConfig config = make_noisy_config();
      config.clock = clock;
      TestRun run(get_tape());
      const auto logged_index = run.run_path("live", config, {defect, 20}).logged_event_index;
      run.run_replay(config, {defect, 20});
      const SessionScan live = run.scan_path("live");
      const SessionScan replay = run.scan_path("replay");
      const Comparison comparison = compare_sessions({&live, &replay}, {kFailingReplayer});
      EXPECT_EQ(comparison.verdict, logged_index ? Verdict::kStrategy : Verdict::kIdentical);
      EXPECT_EQ(comparison.agreed_event_count, logged_index.value_or(live.input_count));
    }
  }
}

TEST_F(ComparisonTest, ReportsAHaltUnlessARealDivergencePrecedesIt) {
  const Halt halt = run_.run_path("sim", kConfig, {Defect::kException, 40}).end.halt.value();
  run_.run_path("live", kConfig, {Defect::kException, 40});
  run_.run_path("changed", kConfig, {Defect::kLastOrderShare, 10});
  const Comparison comparison = compare_paths("sim", "live");
  EXPECT_EQ(comparison.verdict, Verdict::kIncomplete);
  EXPECT_EQ(comparison.agreed_event_count, halt.event_index);
  EXPECT_CONTAINS(comparison.explanation, "planted exception");
  EXPECT_EQ(compare_paths("sim", "changed").verdict, Verdict::kStrategy);
}

TEST_F(ComparisonTest, DoesNotCertifyMissingSessions) {
  EXPECT_EQ(compare_paths("sim", "live").verdict, Verdict::kIncomplete);
}

TEST_F(ComparisonTest, VerificationFindsPlantedViolations) {
  EXPECT_EQ(find_violation({}), "");
  EXPECT_EQ(find_violation({Defect::kTruncatedJournal, 50}), "");
  EXPECT_CONTAINS(find_violation({Defect::kMissingFill, 100}), "has no final state");
  EXPECT_CONTAINS(find_violation({Defect::kDuplicatedReport, 100}), "order ");
  EXPECT_CONTAINS(find_violation({Defect::kLateReport, 100}), "that the environment gives");
  EXPECT_CONTAINS(find_violation({Defect::kDroppedFeedEvent, 3'000}), "differ from those that the journal references");
  EXPECT_CONTAINS(find_violation({Defect::kCorruptedJournal, 50}), "no intact copy");
  EXPECT_CONTAINS(find_violation({Defect::kCorruptedFeed, 2}), "no intact copy");
}

TEST_F(ComparisonTest, BundleHasOnlyTheStrategysFeedAndReconciles) {
  Sides<SessionConfig> configs{kConfig, make_noisy_config()};
  for (SessionConfig& config : configs) {
    config.strategy.symbols.symbols = {Symbol("S0002")};
    config.strategy.start_time = get_tape().events[3'000].get_exchange_timestamp();
  }
  run_.run_path("sim", configs[0]);
  run_.run_path("live", configs[1]);
  const TemporaryDirectory directory;
  write_bundle(run_.get_reader(), configs[0].strategy, std::vector<std::string>{"sim", "live"},
               directory.get_path() / "bundle");
  const auto bundle = open_bundle(directory.get_path() / "bundle");
  const SessionScan sim = scan_session(*bundle, "sim", kStrategyName);
  const SessionScan live = scan_session(*bundle, "live", kStrategyName);
  EXPECT_EQ(compare_sessions({&sim, &live}, {make_replayer()}).verdict, Verdict::kEnvironment);
  const Verification verification = verify_run(*bundle);
  EXPECT_TRUE(verification.messages.empty());
  EXPECT_LT(verification.feed_message_count, get_tape().events.size() * 2 / 3);
}

}  // namespace
}  // namespace lomond::test
