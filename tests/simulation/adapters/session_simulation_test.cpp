// Sessions under seeded crashes and lost venue connections, against the same session without faults.
#include <gtest/gtest.h>

#include "adapters/drivers/order_loop.h"
#include "adapters/drivers/replay_driver.h"
#include "adapters/session/batching_venue.h"
#include "feed/sequencer/sequencer.h"
#include "feed/storage/journal_slice_source.h"
#include "io/process.h"
#include "runtime/stream/halt_error.h"
#include "tape/generator/tape_generator.h"
#include "tests/simulation/adapters/altered_predictions.h"
#include "tests/simulation/adapters/faulty_venues.h"
#include "tests/simulation/adapters/random_strategy.h"
#include "tests/simulation/adapters/stamp_driver.h"
#include "tests/support/memory_store.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

constexpr Timestamp kOpeningTime = 34'200 * kSecond;

enum class Prediction : std::uint8_t { kNone, kCorrect, kSometimesWrong };

// The delays fall much faster than time passes, and some samples have equal times.
DelayDistribution draw_timed_delay(Random& random, Duration maximum) {
  const std::size_t count = 1 + random.draw_below(3000);
  std::vector<Duration> values(2 * count);
  for (std::size_t index = 0; index < count; ++index) {
    values[index] = kOpeningTime + static_cast<Duration>(random.draw_below(4000)) * 500 * kMicrosecond;
    values[count + index] = 1 + static_cast<Duration>(random.draw_below(maximum) >> random.draw_below(8));
  }
  std::ranges::sort(std::span(values).first(count));
  return {DelayDistribution::Kind::kTimed, values};
}

void draw_timed_and_compute_delays(Random random, EnvironmentConfig& environment) {
  if (random.draw_boolean(0.5)) return;
  if (random.draw_boolean(0.5))
    environment.compute_delay = {DelayDistribution::Kind::kLogUniform, {kMicrosecond, 2 * kMillisecond}};
  for (DelayDistribution* delay : {&environment.order_delay, &environment.report_delay, &environment.feed_delay,
                                   &environment.recovery_delay, &environment.timer_delay}) {
    if (random.draw_boolean(0.5)) *delay = draw_timed_delay(random, 20 * kMillisecond);
  }
}

SessionConfig draw_config(Random& random) {
  const auto draw_delay = [&](Duration maximum) {
    const auto limit = static_cast<Duration>(1 + random.draw_below(maximum));
    return random.draw_boolean(0.3) ? DelayDistribution::make_constant(limit / kMillisecond * kMillisecond)
                                    : DelayDistribution{DelayDistribution::Kind::kLogUniform, {1, limit}};
  };
  SessionConfig config{{.name = "chaos", .symbols = {.is_all = true}}, {.throttle_rate = 200, .throttle_burst = 10}};
  config.environment = {draw_delay(5 * kMillisecond),
                        draw_delay(30 * kMillisecond),
                        draw_delay(kMillisecond),
                        0.01,
                        draw_delay(20 * kMillisecond),
                        draw_delay(2 * kMillisecond),
                        7};
  config.environment_seed = random.draw_bits();
  draw_timed_and_compute_delays(Random(config.environment_seed), config.environment);
  if (random.draw_boolean(0.3))
    config.strategy.start_time = kOpeningTime + static_cast<Duration>(random.draw_below(kSecond));
  return config;
}

class Simulation {
 public:
  explicit Simulation(std::uint64_t seed, std::uint32_t min_slice_messages = 20)
      : random_(seed), config_(draw_config(random_)), faulty_store_(store_, random_) {
    const FileDescriptor tape = create_memory_file(0);
    generate_tape({2000, 3, seed, 2 * kSecond}, TapeCompression::kNone, 1,
                  [&](ByteSpan bytes) { write_all(tape.get(), bytes); });
    const Path path = fmt::format("/proc/self/fd/{}", tape.get());
    run_sequencer(reference_store_, {.tape_path = path, .compression = ChunkCompression::kNone});
    run_sequencer(store_, {.tape_path = path,
                           .slice_messages = static_cast<std::uint32_t>(min_slice_messages + random_.draw_below(300)),
                           .checkpoint_slices = 4,
                           .compression = ChunkCompression::kNone});
  }

  SessionEnd run_reference() {
    JournalSliceSource slices(reference_store_, ReadMode::kCommitted, config_.strategy.symbols, true);
    LocalVenue venue(config_, slices);
    OrderLoop loop(config_, venue);
    SessionSetup setup = make_setup("reference");
    setup.wait_for_commits = false;  // It then uses no forecasts.
    return run_session(setup, reference_store_, slices, loop, monitor_);
  }

  SessionEnd run_with_faults(bool wait_for_commits = true, Prediction prediction = Prediction::kNone) {
    SessionSetup setup = make_setup("faulty");
    setup.wait_for_commits = wait_for_commits;
    // A recovery cannot tell a saved misprediction from a delivered report, and halts at it.
    return retry_after_crashes(prediction == Prediction::kSometimesWrong ? 0 : 0.01, [&](SliceSource& slices) {
      UnreliableVenue venue(config_, slices, random_);
      OrderLoop loop(config_, venue);
      LocalVenue predictor(config_, slices);
      WrongPredictor wrong_predictor(predictor, random_);
      if (prediction == Prediction::kCorrect) loop.set_local_venue(predictor);
      if (prediction == Prediction::kSometimesWrong) loop.set_local_venue(wrong_predictor);
      return run_session(setup, faulty_store_, slices, loop, monitor_);
    });
  }

  // Returns the orders of the reference run. The defect is in the first, the last or a random one of order_count.
  std::unique_ptr<PredictionSource> predict_orders(PredictionDefect defect, std::uint64_t order_count = 1,
                                                   bool is_same_session = true) {
    const std::array<std::uint64_t, 3> indices{0, order_count - 1, random_.draw_below(order_count)};
    return std::make_unique<AlteredPredictions>(*reference_store_.open_source("reference", 1, ReadMode::kCommitted),
                                                defect, indices[random_.draw_below(3)], random_, is_same_session);
  }

  // Each worker gets a new source.
  SessionEnd run_with_predicted_orders(bool is_live, double crash_probability,
                                       const std::function<std::unique_ptr<PredictionSource>()>& open_source) {
    const SessionSetup setup = make_setup("faulty");
    const std::size_t max_count =
        crash_probability > 0 && random_.draw_boolean(0.5) ? 1 + random_.draw_below(20) : 4096;
    return retry_after_crashes(crash_probability, [&](SliceSource& slices) {
      UnreliableVenue unreliable_gateway(config_, slices, random_);
      BatchingVenue gateway(unreliable_gateway);
      LocalVenue local_venue(config_, slices);
      RandomCrashVenue venue(is_live ? static_cast<VenueLink&>(gateway) : local_venue, random_, crash_probability / 5);
      OrderLoop loop(config_, venue);
      if (is_live) loop.set_local_venue(local_venue);
      loop.set_prediction_reader(std::make_unique<PredictionReader>(config_, slices, open_source(), max_count));
      return run_session(setup, faulty_store_, slices, loop, monitor_);
    });
  }

  // Predicts only the first slice. Returns the watermarks of the gateway's requests, and of the local venue's.
  std::array<std::vector<Timestamp>, 2> list_live_watermarks() {
    struct EndingSource final : PredictionSource {
      explicit EndingSource(std::unique_ptr<PredictionSource> whole_source) : source(std::move(whole_source)) {}
      bool should_predict(SliceIndex index) override { return index == 0; }
      std::optional<ByteSpan> read_block() override { return source->read_block(); }
      std::unique_ptr<PredictionSource> source;
    };
    struct RecordingVenue final : VenueLink {
      RecordingVenue(const SessionConfig& config, SliceSource& slices) : venue(config, slices) {}
      const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
        watermarks.push_back(request.has_prediction() ? kNever : request.watermark);
        return venue.exchange_orders(request);
      }
      LocalVenue venue;
      std::vector<Timestamp> watermarks;  // kNever for a prediction.
    };
    JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
    RecordingVenue gateway(config_, slices);
    RecordingVenue local_venue(config_, slices);
    OrderLoop loop(config_, gateway);
    loop.set_local_venue(local_venue);
    loop.set_prediction_reader(std::make_unique<PredictionReader>(
        config_, slices, std::make_unique<EndingSource>(predict_orders(PredictionDefect::kNone))));
    run_session(make_setup("recorded"), store_, slices, loop, monitor_);
    return {gateway.watermarks, local_venue.watermarks};
  }

  SessionEnd run_with_wrong_forecasts() {
    JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
    WrongForecastVenue venue(config_, slices);
    OrderLoop loop(config_, venue);
    return run_session(make_setup("wrong_forecasts"), store_, slices, loop, monitor_);
  }

  // Returns nullopt if the first orders had no prediction.
  std::optional<SessionEnd> recover_with_changed_venue(bool has_predicted_orders) {
    const SessionSetup setup = make_setup("changed_venue");
    {
      JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
      CrashingVenue venue(config_, slices);
      LocalVenue predictor(config_, slices);
      OrderLoop loop(config_, venue);
      loop.set_local_venue(predictor);
      if (has_predicted_orders) {
        run_reference();
        loop.set_prediction_reader(
            std::make_unique<PredictionReader>(config_, slices, predict_orders(PredictionDefect::kNone)));
      }
      EXPECT_THROW(run_session(setup, store_, slices, loop, monitor_), SimulatedCrash);
      if (!venue.is_prediction_saved) return std::nullopt;
    }
    JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
    ChangedVenue venue(config_, slices);
    OrderLoop loop(config_, venue);
    return run_session(setup, store_, slices, loop, monitor_);
  }

  SessionEnd run_with_stamps(const std::string& stream, double crash_probability) {
    config_.clock = ClockMode::kWall;
    const SessionSetup setup = make_setup(stream);
    return retry_after_crashes(crash_probability, [&](SliceSource& slices) {
      StampDriver driver(std::max(kOpeningTime, config_.strategy.start_time), kOpeningTime + 3 * kSecond);
      return run_session(setup, faulty_store_, slices, driver, monitor_);
    });
  }

  SessionEnd replay_with_faults(const std::string& original_stream = "faulty") {
    SessionSetup setup = make_setup("replay");
    setup.header.is_replay = true;
    setup.wait_for_commits = false;
    return retry_after_crashes(0.2, [&](SliceSource& slices) {
      ReplayDriver driver(store_, original_stream, ReadMode::kCommitted);
      return run_session(setup, faulty_store_, slices, driver, monitor_);
    });
  }

  // Loses the ends of a finished session's stream and of its replay's, but none of their checkpoints. The new attempt
  // crashes, and commits at other events than the first. Returns the frontier of the surviving records.
  std::pair<SessionEnd, std::uint64_t> recompute_lost_records() {
    const auto truncate_stream = [this](const std::string& stream) {
      store_.truncate_stream(stream, random_.draw_below(count_records(stream)));
    };
    truncate_stream("original");
    truncate_stream("replay");
    std::uint64_t input_count = 0;
    const auto source = store_.open_source("original", 1, ReadMode::kCommitted);
    for (SessionReader reader(*source); const SessionEntry* entry = reader.read_entry();) {
      if (const auto* frontier = std::get_if<Frontier>(entry)) input_count = frontier->input_count;
    }
    SessionSetup setup = make_setup("original");
    setup.checkpoint_slices *= random_.draw_below(2);
    return {run_in_process(setup, true), input_count};
  }

  // A second loss: the checkpoint stream returns to the first attempt's checkpoints, and the session's stream only
  // loses its end.
  SessionEnd recompute_with_first_checkpoints(std::uint64_t checkpoint_count) {
    store_.truncate_stream("checkpoint/original", random_.draw_below(checkpoint_count + 1));
    store_.truncate_stream("original", count_records("original") - 1);
    return run_in_process(make_setup("original"), true);
  }

  std::uint64_t count_records(const std::string& stream) {
    return store_.open_sink(stream, StreamClass::kDependent)->get_record_count();
  }

  // With has_local_venue, a step needs one record instead of two.
  SessionEnd run_in_process(const SessionSetup& setup, bool has_local_venue) {
    return retry_after_crashes(0.01, [&](SliceSource& slices) {
      UnreliableVenue venue(config_, slices, random_);
      OrderLoop loop(config_, venue);
      LocalVenue local_venue(config_, slices);
      if (has_local_venue) loop.set_local_venue(local_venue);
      return run_session(setup, faulty_store_, slices, loop, monitor_);
    });
  }

  SessionEnd run_first_attempt() { return run_in_process(make_setup("original"), false); }

  JournalStore& get_reference_store() { return reference_store_; }

  int unsaved_input_count = 0;

 private:
  SessionSetup make_setup(const std::string& stream) {
    const auto count_input = [this, stream](bool is_saved) {
      unsaved_input_count += stream == "faulty" && !is_saved ? 1 : 0;
    };
    const RandomStrategy::InputObserver observer{
        [=, this](std::uint64_t index, const OrderEvent& event, Timestamp clock_time) {
          count_input(faulty_store_.is_report_saved(index, event, clock_time - config_.environment.clock_offset,
                                                    config_.environment.has_compute_delay() ? kMaxDelay : 0));
        },
        [=, this](TimerId timer_id) { count_input(faulty_store_.is_timer_saved(timers_.at(timer_id))); },
        [this](TimerId id, Timestamp deadline, Duration period) { timers_[id] = {id, deadline, period}; }};
    return {.header = {config_},
            .stream = stream,
            .create_strategy = [observer] { return std::make_unique<RandomStrategy>(observer); },
            .checkpoint_slices = static_cast<std::uint32_t>(random_.draw_below(4))};
  }

  SessionEnd retry_after_crashes(double crash_probability, const std::function<SessionEnd(SliceSource&)>& run_worker) {
    for (faulty_store_.crash_probability = crash_probability;;) {
      try {
        JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
        return run_worker(slices);
      } catch (const SimulatedCrash&) {
        ++get_counter("simulated_crashes");
      }
    }
  }

  Random random_;
  SessionConfig config_;
  MemoryStore reference_store_;
  MemoryStore store_;
  CrashingStore faulty_store_;
  CallMonitor monitor_;
  std::map<TimerId, TimerOutput> timers_;
};

std::string describe_result(const SessionEnd& end) {
  return fmt::format("halt='{}' inputs={} digests={:x},{:x} fills={} profit={}", end.halt ? end.halt->reason : "",
                     end.mark.position.input_count, end.mark.input_digest, end.mark.output_digest, end.totals.fills,
                     end.profit);
}

// The replay merges all reports by key with no barrier, so its equality also shows that the order loop never
// delivered an input before an earlier report.
TEST(SessionSimulation, FaultsAndSliceBoundariesChangeNoInputOrOutput) {
  std::uint64_t race_count = 0;
  for (const std::uint64_t seed : get_test_seeds(300)) {
    SCOPED_TRACE(fmt::format("reproduce with LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1", seed));
    Simulation simulation(seed);
    const SessionEnd expected = simulation.run_reference();
    ASSERT_FALSE(expected.halt) << describe_result(expected);
    ASSERT_EQ(describe_result(simulation.run_with_faults()), describe_result(expected));
    ASSERT_EQ(describe_result(simulation.replay_with_faults()), describe_result(expected));
    ASSERT_EQ(simulation.unsaved_input_count, 0);
    race_count += expected.totals.cancel_fill_races;
  }
  EXPECT_GT(race_count, 0U);
  for (const char* branch :
       {"simulated_crashes", "sessions_recovered", "checkpoints_restored", "forecast_reports_confirmed"}) {
    fmt::print("{}: {}\n", branch, get_counter(branch).load());
    EXPECT_GT(get_counter(branch), 0U);
  }
}

// Returns the first difference from a run without faults, or an empty string.
std::string simulate_lost_records(std::uint64_t seed) {
  Simulation simulation(seed);
  const std::string expected = describe_result(simulation.run_reference());
  if (simulation.run_first_attempt().recomputed_from_event) return "the first attempt reports a recomputation";
  simulation.replay_with_faults("original");
  const std::uint64_t checkpoint_count = simulation.count_records("checkpoint/original");
  const auto [end, input_count] = simulation.recompute_lost_records();
  if (describe_result(end) != expected) return describe_result(end);
  if (end.recomputed_from_event != input_count) return fmt::format("recomputed_from_event is not {}", input_count);
  const std::string replayed = describe_result(simulation.replay_with_faults("original"));
  if (replayed != expected) return "replay: " + replayed;
  try {
    const std::string third = describe_result(simulation.recompute_with_first_checkpoints(checkpoint_count));
    return third == expected ? "" : "third attempt: " + third;
  } catch (const Error& error) {
    return fmt::format("third attempt: {}", error.what());
  }
}

TEST(SessionSimulation, LostRecordsAreRecomputedAndReported) {
  for (const std::uint64_t seed : get_test_seeds(100))
    EXPECT_EQ(simulate_lost_records(seed), "") << "reproduce with LOMOND_SEED_COUNT=1 LOMOND_FIRST_SEED=" << seed;
}

TEST(SessionSimulation, DetectsAStaleCheckpoint) {
  setenv("LOMOND_PLANTED_BUG", "match_checkpoint_by_count", 1);
  std::uint64_t seed = 0;
  while (seed < 100 && simulate_lost_records(seed).empty()) ++seed;
  unsetenv("LOMOND_PLANTED_BUG");
  EXPECT_LT(seed, 100);
}

TEST(SessionSimulation, PredictionsChangeNoInputOrOutput) {
  for (const Prediction prediction : {Prediction::kCorrect, Prediction::kSometimesWrong}) {
    const std::uint64_t misprediction_count = get_counter("mispredicted_replies");
    for (const std::uint64_t seed : get_test_seeds(100)) {
      SCOPED_TRACE(fmt::format("reproduce with LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1", seed));
      Simulation simulation(seed);
      const SessionEnd expected = simulation.run_reference();
      ASSERT_EQ(describe_result(simulation.run_with_faults(true, prediction)), describe_result(expected));
      ASSERT_EQ(describe_result(simulation.replay_with_faults()), describe_result(expected));
      ASSERT_EQ(simulation.unsaved_input_count, 0);
    }
    EXPECT_EQ(get_counter("mispredicted_replies") > misprediction_count, prediction == Prediction::kSometimesWrong);
  }
}

TEST(SessionSimulation, DetectsDeliveryFromAnUnsavedPrediction) {
  setenv("LOMOND_PLANTED_BUG", "unsaved_forecast", 1);
  Simulation simulation(1);
  simulation.run_with_faults(true, Prediction::kCorrect);
  unsetenv("LOMOND_PLANTED_BUG");
  EXPECT_GT(simulation.unsaved_input_count, 0);
}

TEST(SessionSimulation, RecoveryHaltsIfTheVenueContradictsASavedPrediction) {
  for (const bool has_predicted_orders : {false, true}) {
    int recovery_count = 0;
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
      const std::optional<SessionEnd> end = Simulation(seed).recover_with_changed_venue(has_predicted_orders);
      if (!end) continue;
      ++recovery_count;
      ASSERT_TRUE(end->halt) << "seed=" << seed;
      EXPECT_EQ(end->halt->cause, HaltCause::kVenue);
      EXPECT_NE(end->halt->reason.find("saved report"), std::string::npos) << end->halt->reason;
    }
    EXPECT_GT(recovery_count, 0);
  }
}

TEST(SessionSimulation, PredictedOrdersChangeNoInputOrOutput) {
  constexpr auto kDefectCount = static_cast<std::uint64_t>(PredictionDefect::kCount);
  Simulation other_tape(UINT32_MAX);
  other_tape.run_reference();
  for (const std::uint64_t seed : get_test_seeds(52)) {
    SCOPED_TRACE(fmt::format("reproduce with LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1", seed));
    const auto defect = static_cast<PredictionDefect>(seed / 2 % (kDefectCount + 1));
    Simulation simulation(seed);
    const SessionEnd expected = simulation.run_reference();
    const std::uint64_t failure_count = get_counter("failed_predictions");
    const SessionEnd actual = simulation.run_with_predicted_orders(seed % 2 == 1, 0.05, [&] {
      if (defect == PredictionDefect::kCount) return other_tape.predict_orders(PredictionDefect::kNone, 1, false);
      return simulation.predict_orders(defect, expected.totals.order_messages);
    });
    ASSERT_EQ(describe_result(actual), describe_result(expected));
    ASSERT_EQ(describe_result(simulation.replay_with_faults()), describe_result(expected));
    ASSERT_EQ(simulation.unsaved_input_count, 0);
    if (defect <= PredictionDefect::kTimerDeadlines) {
      ASSERT_EQ(get_counter("failed_predictions"), failure_count);
    }
  }
  for (const char* branch : {"predicted_steps", "failed_predictions", "predictions_restored"}) {
    fmt::print("{}: {}\n", branch, get_counter(branch).load());
    EXPECT_GT(get_counter(branch), 0U);
  }
}

TEST(SessionSimulation, LocalVenueSkipsPredictionsAndContinuesAfterTheLast) {
  int resumption_count = 0;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Simulation simulation(seed);
    simulation.run_reference();
    const std::uint64_t misprediction_count = get_counter("mispredicted_replies");
    const auto [watermarks, local_watermarks] = simulation.list_live_watermarks();
    EXPECT_EQ(std::ranges::count(local_watermarks, kNever), 0);
    EXPECT_EQ(get_counter("mispredicted_replies"), misprediction_count);
    EXPECT_EQ(local_watermarks.back(), watermarks.back());
    if (std::ranges::count(watermarks, kNever) > 0) ++resumption_count;
  }
  EXPECT_GT(resumption_count, 0);
}

TEST(SessionSimulation, VenueReleasesAPredictedReportOnlyForTheEqualOrder) {
  Simulation simulation(1);
  const SessionConfig config{{.symbols = {.is_all = true}}};
  JournalSliceSource slices(simulation.get_reference_store(), ReadMode::kCommitted, config.strategy.symbols, true);
  LocalVenue venue(config, slices);
  const VenueCheckpoint start;
  const std::array<TimedOrder, 2> orders{{{kOpeningTime, {.token = 1}}, {kOpeningTime, {.token = 2}}}};
  const auto predict_orders = [&] {
    return venue.exchange_orders({&start, {}, 0, {}, orders, kOpeningTime + kSecond});
  };
  const auto send_order = [&](std::size_t index) {
    return venue.exchange_orders({nullptr, {&orders[index], 1}, kOpeningTime, {kSecond}});
  };

  EXPECT_EQ(predict_orders()->get_predicted_reports().size(), orders.size());
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const ExchangeReply& reply = *send_order(index);
    ASSERT_EQ(reply.reports.size(), 1U);
    EXPECT_EQ(reply.reports[0].token, orders[index].message.token);
    EXPECT_TRUE(reply.forecast.reports.empty());
  }
  predict_orders();
  EXPECT_THROW(send_order(1), Error);
  predict_orders();
  EXPECT_THROW(venue.exchange_orders({.watermark = kOpeningTime + 1}), Error);
}

TEST(SessionSimulation, PredictedStepsShareOneExchangeWhoseReplyMustRepeatTheirReports) {
  Simulation simulation(1);
  const SessionConfig config{{.symbols = {.is_all = true}}};
  for (const bool is_contradicted : {false, true}) {
    JournalSliceSource slices(simulation.get_reference_store(), ReadMode::kCommitted, config.strategy.symbols, true);
    RecordingVenue gateway(config, slices);
    BatchingVenue venue(gateway);
    const VenueCheckpoint start;
    const std::array<TimedOrder, 2> orders{{{kOpeningTime, {.token = 1}}, {kOpeningTime, {.token = 2}}}};
    venue.exchange_orders({&start, {}, 0, {}, orders, kOpeningTime + kSecond});
    for (const TimedOrder& order : orders) {
      const ExchangeReply& reply = *venue.exchange_orders({nullptr, {&order, 1}, kOpeningTime});
      ASSERT_EQ(reply.reports.size(), 1U);
      EXPECT_EQ(reply.reports[0].token, order.message.token);
    }
    EXPECT_EQ(gateway.order_counts, std::vector<std::size_t>{0});

    gateway.timestamp_error = is_contradicted ? 1 : 0;
    const ExchangeRequest request{.watermark = kOpeningTime + kSecond};
    if (is_contradicted) {
      EXPECT_THROW(venue.exchange_orders(request), HaltError);
    } else {
      EXPECT_TRUE(venue.exchange_orders(request)->reports.empty());
    }
    EXPECT_EQ(gateway.order_counts, (std::vector<std::size_t>{0, orders.size()}));
  }
}

TEST(SessionSimulation, CorrectlyPredictedStepsNeedNoCommit) {
  const Counter& commit_count = get_counter("dependent_commits");
  const Counter& step_count = get_counter("predicted_steps");
  for (const bool is_live : {false, true}) {
    const std::uint64_t first_commit_count = commit_count;
    const std::uint64_t first_step_count = step_count;
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
      Simulation simulation(seed, 1000);
      simulation.run_reference();
      simulation.run_with_predicted_orders(is_live, 0,
                                           [&] { return simulation.predict_orders(PredictionDefect::kNone); });
    }
    EXPECT_LT(10 * (commit_count - first_commit_count), step_count - first_step_count) << "is_live=" << is_live;
  }
}

TEST(SessionSimulation, DetectsDeliveryOfUnsavedReportsOfPredictedOrders) {
  setenv("LOMOND_PLANTED_BUG", "unsaved_prediction", 1);
  for (const bool is_live : {false, true}) {
    Simulation simulation(1);
    simulation.run_reference();
    simulation.run_with_predicted_orders(is_live, 0,
                                         [&] { return simulation.predict_orders(PredictionDefect::kNone); });
    EXPECT_GT(simulation.unsaved_input_count, 0) << "is_live=" << is_live;
  }
  unsetenv("LOMOND_PLANTED_BUG");
}

TEST(SessionSimulation, CheckpointsKeepDeliveryStamps) {
  const std::uint64_t restored_count = get_counter("checkpoints_restored");
  for (const std::uint64_t seed : get_test_seeds(50)) {
    SCOPED_TRACE(fmt::format("reproduce with LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1", seed));
    Simulation simulation(seed);
    const SessionEnd expected = simulation.run_with_stamps("reference", 0);
    ASSERT_FALSE(expected.halt) << describe_result(expected);
    ASSERT_EQ(describe_result(simulation.run_with_stamps("faulty", 0.1)), describe_result(expected));
    ASSERT_EQ(describe_result(simulation.replay_with_faults()), describe_result(expected));
  }
  EXPECT_GT(get_counter("checkpoints_restored"), restored_count);
}

TEST(SessionSimulation, DetectsDeliveryBeforeTheCommit) {
  Simulation simulation(1);
  simulation.run_with_faults(false);
  EXPECT_GT(simulation.unsaved_input_count, 0);
}

// Most sessions send an order before a forecast report is due.
constexpr std::uint64_t kForecastSeedCount = 30;

TEST(SessionSimulation, DetectsDeliveryFromAnUnsavedForecast) {
  setenv("LOMOND_PLANTED_BUG", "unsaved_forecast", 1);
  int unsaved_input_count = 0;
  for (std::uint64_t seed = 0; seed < kForecastSeedCount && unsaved_input_count == 0; ++seed) {
    Simulation simulation(seed);
    simulation.run_with_faults();
    unsaved_input_count += simulation.unsaved_input_count;
  }
  unsetenv("LOMOND_PLANTED_BUG");
  EXPECT_GT(unsaved_input_count, 0);
}

TEST(SessionSimulation, WrongForecastHaltsTheSessionOrChangesNothing) {
  int halt_count = 0;
  for (std::uint64_t seed = 0; seed < kForecastSeedCount; ++seed) {
    Simulation simulation(seed);
    if (const SessionEnd end = simulation.run_with_wrong_forecasts(); end.halt) {
      EXPECT_EQ(end.halt->cause, HaltCause::kVenue) << "seed=" << seed;
      ++halt_count;
    } else {
      EXPECT_EQ(describe_result(end), describe_result(simulation.run_reference())) << "seed=" << seed;
    }
  }
  EXPECT_GT(halt_count, 0);
}

}  // namespace
}  // namespace lomond
