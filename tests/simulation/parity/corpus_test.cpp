// Seeded pairs of runs with planted causes. Expected event indices come from a defect's own log or from a comparison of
// exported rows, never from the code under test.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "parity/source/event_reader.h"
#include "test_run.h"
#include "tests/support/seeds.h"

namespace lomond::test {
namespace {

using enum Defect;
using enum Verdict;

struct PlantedCause {
  Defect defect;
  const char* name;
  Verdict verdict;
};

constexpr auto kCauses = std::to_array<PlantedCause>({
    {kNone, "None", kIdentical},
    {kSystemClock, "System clock", kStrategy},
    {kUnseededRandom, "Unseeded random numbers", kStrategy},
    {kAddressOrder, "Iteration by address", kStrategy},
    {kThreadRace, "Thread race", kStrategy},
    {kFileState, "State in a file", kStrategy},
    {kChangedParameter, "Changed parameter", kStrategy},
    {kLastOrderShare, "One share on the last order", kStrategy},
    {kSlowAcknowledgement, "New build, with a defect that only its own delays trigger", kStrategy},
    {kFastAcknowledgement, "New build, with a defect that only the other delays trigger", kStrategy},
    {kFillPrice, "Wrong fill price", kVenue},
    {kMissingFill, "Missing fill", kVenue},
    {kDuplicatedFill, "Fill applied twice", kVenue},
    {kOtherTape, "One changed tape message", kVenue},
    {kDroppedReport, "Venue omits an acknowledgement", kVenue},
    {kDuplicatedReport, "Venue repeats an acknowledgement", kVenue},
    {kReorderedReports, "Venue reorders reports", kVenue},
    {kLateReport, "Report 50 ms late", kAdapter},
    {kDroppedFeedEvent, "Dropped feed event", kAdapter},
    {kDuplicatedFeedEvent, "Duplicated feed event", kAdapter},
    {kReorderedFeedEvents, "Reordered feed events", kAdapter},
    {kLateSnapshot, "Snapshot applied out of order", kAdapter},
    {kEarlyArrivalStamp, "Order stamped before it was sent", kAdapter},
    {kEarlyFeedStamp, "Feed stamped before its timestamp", kAdapter},
    {kException, "Exception in the strategy", kIncomplete},
    {kTruncatedJournal, "Truncated journal", kIncomplete},
    {kUnsealedJournal, "Unsealed journal", kIncomplete},
    {kCorruptedJournal, "Corrupted session record", kIncomplete},
    {kCorruptedFeed, "Corrupted feed record", kIncomplete},
});

enum Noise : std::uint8_t {
  kNoNoise,
  kOrderDelay,
  kReportDelay,
  kFeedDelay,
  kFeedLoss,
  kTimerDelay,
  kClockOffset,
  kAllNoise,
  kWallClock,
  kNoiseCount
};

constexpr bool needs_round_trip_noise(Defect defect) {
  return defect == kSlowAcknowledgement || defect == kFastAcknowledgement;
}

Noise select_noise(Defect defect, std::uint64_t index) {
  constexpr std::array kRoundTripNoises{kOrderDelay, kReportDelay, kAllNoise, kWallClock};
  if (needs_round_trip_noise(defect)) return kRoundTripNoises[index % kRoundTripNoises.size()];
  const bool needs_stamps = defect == kEarlyArrivalStamp || defect == kEarlyFeedStamp;
  return needs_stamps ? kWallClock : static_cast<Noise>(index % kNoiseCount);
}

// One tape in 29 spans several marks.
const TestTape& get_tape(std::uint64_t seed, std::uint32_t variant) {
  static std::map<std::pair<std::uint64_t, std::uint32_t>, TestTape> tapes;
  const std::uint64_t tape_seed = seed % 29;
  const std::uint32_t message_count = tape_seed == 0 ? 220'000 : 6'000;
  return tapes.try_emplace({tape_seed, variant}, tape_seed, message_count, message_count / (8 + variant), variant)
      .first->second;
}

SessionConfig add_noise(SessionConfig config, Noise noise) {
  const DelayDistribution jitter{DelayDistribution::Kind::kLogUniform, {30 * kMicrosecond, 30 * kMillisecond}};
  const auto has_noise = [&](Noise kind) { return noise == kind || noise >= kAllNoise; };
  if (has_noise(kOrderDelay)) config.environment.order_delay = jitter;
  if (has_noise(kReportDelay)) config.environment.report_delay = jitter;
  if (has_noise(kFeedDelay)) config.environment.feed_delay = jitter;
  if (has_noise(kFeedLoss)) config.environment.feed_loss = 0.02;
  if (has_noise(kTimerDelay)) config.environment.timer_delay = jitter;
  if (has_noise(kClockOffset)) config.environment.clock_offset = 17 * kMillisecond;
  if (noise == kWallClock) config.clock = ClockMode::kWall;
  return config;
}

Plant draw_plant(Defect defect, const TestRun& clean_run, const SessionEnd& clean_end, Random& random) {
  const std::vector<std::string> outputs = clean_run.export_rows("live", ExportStream::kOutputs);
  const std::uint64_t submission_count =
      std::ranges::count_if(outputs, [](const std::string& row) { return row.find(",submit,") != row.npos; });
  if (defect == kLastOrderShare) return {defect, submission_count - 1};
  if (defect == kCorruptedFeed) return {defect, random.draw_below(8)};
  std::uint64_t count = submission_count;
  if (defect >= kFillPrice && defect <= kLateReport) count = clean_end.mark.position.report_count;
  if ((defect >= kDroppedFeedEvent && defect <= kLateSnapshot) || defect == kEarlyFeedStamp)
    count = clean_end.mark.position.feed_count;
  return {defect, count / 5 + random.draw_below(count * 3 / 5)};
}

// Returns the least event index at which the exported inputs or outputs differ.
std::optional<std::uint64_t> compare_exports(const TestRun& left, const std::string& left_path, const TestRun& right) {
  std::optional<std::uint64_t> index;
  for (const ExportStream stream : {ExportStream::kInputs, ExportStream::kOutputs}) {
    Sides<std::vector<std::string>> rows{left.export_rows(left_path, stream), right.export_rows("live", stream)};
    // Column 8 of an output is its arrival time, which the strategy does not see.
    const auto select_canonical_columns = [&](std::string row) {
      std::size_t start = 0;
      for (int column = 0; column < 8; ++column) start = row.find(',', start) + 1;
      return stream == ExportStream::kOutputs ? row.erase(start, row.find(',', start) - start) : row;
    };
    const auto [left_row, right_row] =
        std::ranges::mismatch(rows[0], rows[1], {}, select_canonical_columns, select_canonical_columns);
    if (left_row != rows[0].end()) index = std::min(index.value_or(UINT64_MAX), std::stoul(*left_row));
    if (right_row != rows[1].end()) index = std::min(index.value_or(UINT64_MAX), std::stoul(*right_row));
  }
  return index;
}

// Returns the index of the first input of `live` whose row contains `text`, or the number of inputs.
std::uint64_t find_input_index(const TestRun& run, const std::string& text) {
  const std::vector<std::string> rows = run.export_rows("live", ExportStream::kInputs);
  return std::ranges::find_if(rows, [&](const std::string& row) { return row.find(text) != row.npos; }) - rows.begin();
}

std::uint64_t find_feed_index(const SessionScan& session, TapeKey key) {
  EventReader reader(session);
  while (const SessionEvent* event = reader.read_event()) {
    const MarketEvent* market_event = event->get_market_event();
    if (market_event != nullptr && market_event->key == key) return reader.get_input_count() - 1;
  }
  throw Error("the session has no feed input with key={}", key);
}

TapeKey read_last_feed_key(const SessionScan& session) {
  TapeKey key = 0;
  EventReader reader(session);
  while (const SessionEvent* event = reader.read_event()) {
    if (const MarketEvent* market_event = event->get_market_event()) key = market_event->key;
  }
  return key;
}

std::optional<std::uint64_t> get_divergence_index(const Comparison& comparison) {
  return comparison.divergence ? std::optional(comparison.divergence->event_index) : std::nullopt;
}

Verdict check_pair(std::uint64_t seed, const PlantedCause& cause, Noise noise) {
  const Defect defect = cause.defect;
  Random random(seed);
  const TestTape& tape = get_tape(seed, 0);
  SessionConfig sim_config{.strategy = {.name = kStrategyName, .symbols = {.is_all = true}}, .environment_seed = seed};
  if (defect == kLateSnapshot || random.draw_boolean(0.2)) {
    sim_config.strategy.start_time = tape.events[tape.events.size() / 10].get_exchange_timestamp();
  }
  SessionConfig live_config = add_noise(sim_config, noise);
  TestRun clean_run(tape);
  const SessionEnd clean_end = clean_run.run_path("live", live_config).end;
  const Plant plant = draw_plant(defect, clean_run, clean_end, random);
  const Plant sim_plant = is_nondeterministic(defect) || defect == kException ? plant : Plant();
  if (defect == kChangedParameter) live_config.strategy.parameters = {{"quantity", std::int64_t{101}}};
  if (needs_round_trip_noise(defect)) live_config.strategy.build = kChangedBuild;

  TestRun run(tape);
  std::optional<TestRun> other_run;
  TestRun& live_run = defect == kOtherTape ? other_run.emplace(get_tape(seed, 1)) : run;
  const SessionResult sim_result = run.run_path("sim", sim_config, sim_plant);
  const SessionResult live_result = live_run.run_path("live", live_config, plant);
  // A recorded environment allows any delay that keeps causality and FIFO order.
  const bool is_only_noise = (defect == kNone && noise != kNoNoise) || (defect == kLateReport && noise == kWallClock);
  const auto noise_index =
      is_real_divergence(cause.verdict) && !is_only_noise ? std::nullopt : compare_exports(run, "sim", clean_run);
  live_run.damage_journal(plant);
  const SessionScan sim = run.scan_path("sim");
  const SessionScan live = live_run.scan_path("live");
  const Comparison comparison = compare_sessions({&sim, &live}, {make_replayer(sim_plant, plant)});
  SCOPED_TRACE(comparison.explanation);
  EXPECT_EQ(get_verdict_name(comparison.verdict), get_verdict_name(is_only_noise ? kEnvironment : cause.verdict));

  const auto event_index = get_divergence_index(comparison);
  const Comparison swapped = compare_sessions({&live, &sim}, {make_replayer(sim_plant, plant)});
  EXPECT_EQ(get_verdict_name(swapped.verdict), get_verdict_name(comparison.verdict)) << swapped.explanation;
  EXPECT_EQ(get_divergence_index(swapped), event_index);
  EXPECT_EQ(swapped.agreed_event_count, comparison.agreed_event_count);

  if (defect == kNone || is_only_noise) {
    EXPECT_EQ(event_index, noise_index);
    if (noise == kWallClock) {
      // These buckets cover 34 to 134 ms, which only the late report and those behind it reach.
      const DelayHistogram& delays = comparison.delays[1].value().report;
      EXPECT_EQ(delays[26] + delays[27] > 0, defect == kLateReport);
    }
  } else if (cause.verdict == kIncomplete) {
    // The noise is named if both sessions can be read beyond it.
    const bool is_readable =
        defect != kCorruptedFeed && noise_index && *noise_index < std::min(sim.input_count, live.input_count);
    EXPECT_EQ(event_index, event_index || is_readable ? noise_index : std::nullopt);
    EXPECT_LE(comparison.agreed_event_count, std::min(live.input_count, noise_index.value_or(UINT64_MAX)));
  } else if (defect == kChangedParameter || defect == kOtherTape || needs_round_trip_noise(defect)) {
    // The change can show under the delays of either side, and the lower index counts.
    TestRun changed_sim_run(defect == kOtherTape ? get_tape(seed, 1) : tape);
    sim_config.strategy = live_config.strategy;
    changed_sim_run.run_path("live", sim_config, plant);
    const auto sim_index = compare_exports(run, "sim", changed_sim_run);
    const auto live_index = compare_exports(clean_run, "live", live_run);
    EXPECT_EQ(sim_index.has_value(), defect != kSlowAcknowledgement);
    EXPECT_EQ(live_index.has_value(), defect != kFastAcknowledgement);
    EXPECT_EQ(event_index, std::min(sim_index.value_or(UINT64_MAX), live_index.value_or(UINT64_MAX)));
  } else if (live_result.logged_event_index) {
    EXPECT_EQ(event_index,
              std::min(*live_result.logged_event_index, sim_result.logged_event_index.value_or(UINT64_MAX)));
  } else if (defect == kDuplicatedFeedEvent) {
    // The session halts after the original event and before its copy.
    EXPECT_EQ(read_last_feed_key(live), live_result.logged_feed_key);
    EXPECT_EQ(event_index, live.input_count);
    EXPECT_EQ(comparison.divergence.value_or(Difference()).last_event_index, std::nullopt);
  } else if (defect == kLateSnapshot) {
    // Many events differ, so the verdict names a range.
    EXPECT_EQ(event_index, 0U);
    EXPECT_TRUE(comparison.divergence.value_or(Difference()).last_event_index);
  } else if (defect >= kDroppedFeedEvent && defect <= kReorderedFeedEvents) {
    EXPECT_EQ(event_index, find_feed_index(clean_run.scan_path("live"), live_result.logged_feed_key));
    EXPECT_EQ(comparison.divergence.value_or(Difference()).last_event_index, event_index);
  } else if (live_result.logged_report_sequence && noise == kWallClock) {
    // From that report on, the clean run has other stamps, so it is not a run under the same environment.
    EXPECT_EQ(event_index, find_input_index(live_run, fmt::format(",report,{},", *live_result.logged_report_sequence)));
  } else {
    EXPECT_EQ(event_index, compare_exports(clean_run, "live", live_run));
  }
  return comparison.verdict;
}

TEST(Corpus, DoesNotReportAnAcknowledgementInFlightAtAWallClockHaltAsMissing) {
  EXPECT_EQ(check_pair(476, {kDuplicatedFeedEvent, "", kAdapter}, kWallClock), kAdapter);
}

TEST(Corpus, NamesOneMisdeliveredFeedEvent) {
  for (std::uint8_t noise = 0; noise < kNoiseCount; ++noise)
    check_pair(1 + noise, {kAlteredFeedEvent, "", kAdapter}, Noise{noise});
  check_pair(29, {kDroppedFeedEvent, "", kAdapter}, kNoNoise);  // This tape spans several marks.
}

TEST(Corpus, NamesTheFirstOfSeveralLostFeedEvents) {
  for (const Noise noise : {kNoNoise, kAllNoise, kWallClock})
    check_pair(1 + noise, {kDroppedFeedEvents, "", kAdapter}, noise);
}

TEST(Corpus, BlamesTheAdapterForReportsThatAHostAlters) {
  for (std::uint8_t noise = 0; noise < kNoiseCount; ++noise) {
    std::uint64_t seed = 17 + 32 * noise;
    for (const Defect defect : {kHostOmitsReport, kHostRepeatsReport, kHostReordersReports}) {
      SCOPED_TRACE(fmt::format("seed={}", seed));
      EXPECT_EQ(check_pair(seed++, {defect, "", kAdapter}, Noise{noise}), kAdapter);
    }
  }
}

TEST(Corpus, ReportsEachPlantedCauseAtItsEvent) {
  std::array<std::array<int, kVerdictNames.size()>, kCauses.size()> counts{};
  for (const std::uint64_t seed : get_test_seeds(kCauses.size() * kNoiseCount)) {
    const PlantedCause& cause = kCauses[seed % kCauses.size()];
    const Noise noise = select_noise(cause.defect, seed / kCauses.size());
    SCOPED_TRACE(fmt::format("LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1: {}, noise={}", seed, cause.name,
                             static_cast<int>(noise)));
    ++counts[seed % kCauses.size()][static_cast<std::size_t>(check_pair(seed, cause, noise))];
  }
  fmt::print("| Planted cause |");
  for (const std::string_view name : kVerdictNames) fmt::print(" `{}` |", name);
  for (std::size_t index = 0; index < kCauses.size(); ++index) {
    fmt::print("\n| {} |", kCauses[index].name);
    for (const int count : counts[index]) fmt::print("{} |", count == 0 ? "" : fmt::format(" {}", count));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lomond::test
