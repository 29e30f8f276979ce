// Sessions under seeded crashes and lost venue connections, against the same session without faults.
#include <gtest/gtest.h>

#include "adapters/drivers/order_loop.h"
#include "adapters/drivers/replay_driver.h"
#include "adapters/session/local_venue.h"
#include "adapters/session/watermark_protocol.h"
#include "base/counters.h"
#include "feed/journal_slice_source.h"
#include "feed/sequencer.h"
#include "io/process.h"
#include "journal/memory_store.h"
#include "tape/generator/tape_generator.h"
#include "tests/simulation/adapters/chaotic_strategy.h"
#include "tests/simulation/adapters/stamp_driver.h"
#include "tests/support/seeds.h"

namespace lomond {
namespace {

constexpr Timestamp kOpeningTime = 34'200 * kSecond;

struct SimulatedCrash {};

// Crashes before or after any write, and tracks which inputs of the stream "faulty" are committed.
class CrashingStore final : public JournalStore {
 public:
  CrashingStore(JournalStore& store, Random& random) : store_(store), random_(random) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t index, ReadMode mode) override {
    return store_.open_source(stream, index, mode);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override {
    return std::make_unique<Sink>(*this, store_.open_sink(stream, stream_class), stream);
  }

  bool is_report_saved(std::uint64_t index, const OrderEvent& event, Timestamp delivery_time) const {
    if (index >= reports_.size() + forecast_.size()) return false;
    const ReportInput& saved = index < reports_.size() ? reports_[index] : forecast_[index - reports_.size()];
    return saved.client_order_id == event.client_order_id && saved.report.timestamp == event.exchange_timestamp &&
           saved.report.code == event.code && saved.get_delivery_time() == delivery_time;
  }
  bool is_timer_saved(TimerId timer_id) const { return timer_id <= last_timer_id_; }

  double crash_probability = 0;

 private:
  class Sink final : public RecordSink {
   public:
    Sink(CrashingStore& store, std::unique_ptr<RecordSink> sink, const std::string& stream)
        : store_(store),
          sink_(std::move(sink)),
          is_tracked_(stream == "faulty"),
          holds_checkpoints_(stream.starts_with("checkpoint/")) {}

    void append_record(ByteSpan record) override {
      if (is_tracked_ && get_record_count() > 0) append_bytes(uncommitted_, record);
      sink_->append_record(record);
      // A session never waits for its checkpoints, but replicas commit them anyway. A crash loses every other one.
      if (holds_checkpoints_ && get_record_count() % 2 == 1) sink_->wait_for_commit();
      if (!store_.random_.draw_boolean(store_.crash_probability)) return;
      // An unacknowledged record may or may not survive.
      if (store_.random_.draw_boolean(0.5)) wait_for_commit();
      throw SimulatedCrash{};
    }

    void wait_for_commit() override {
      sink_->wait_for_commit();
      SessionEntry entry;
      for (Decoder decoder(uncommitted_); !decoder.is_at_end();) {
        decode_session_entry(decoder, entry);
        const auto* output = std::get_if<Output>(&entry);
        const auto* timer = output != nullptr ? std::get_if<TimerOutput>(&output->command) : nullptr;
        store_.last_timer_id_ = std::max(store_.last_timer_id_, timer != nullptr ? timer->timer_id : 0);
        if (output != nullptr && std::holds_alternative<OrderOutput>(output->command)) store_.forecast_.clear();
        track_reports(entry);
      }
      uncommitted_.clear();
    }

    void seal_stream() override { sink_->seal_stream(); }
    std::uint64_t get_record_count() const override { return sink_->get_record_count(); }
    bool is_sealed() const override { return sink_->is_sealed(); }

   private:
    void track_reports(const SessionEntry& entry) {
      auto& forecast = store_.forecast_;
      if (const auto* saved = std::get_if<SavedForecast>(&entry)) {
        EXPECT_EQ(saved->report_count, store_.reports_.size());
        forecast.assign(saved->reports.begin(), saved->reports.end());
      } else if (const auto* report = std::get_if<ReportInput>(&entry)) {
        store_.reports_.push_back(*report);
        if (forecast.empty() || forecast.front() != *report) return forecast.clear();
        forecast.pop_front();
        ++get_counter("forecast_reports_confirmed");
      }
    }

    CrashingStore& store_;
    std::unique_ptr<RecordSink> sink_;
    bool is_tracked_;
    bool holds_checkpoints_;
    Bytes uncommitted_;
  };

  JournalStore& store_;
  Random& random_;
  std::vector<ReportInput> reports_;
  std::deque<ReportInput> forecast_;  // Follows reports_.
  TimerId last_timer_id_ = 0;
};

// Passes exchanges through their wire form, and sometimes loses the reply.
class UnreliableVenue final : public VenueLink {
 public:
  UnreliableVenue(const SessionConfig& config, SliceSource& slices, Random& random)
      : venue_(config, slices), random_(random) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    RequestParser received;
    append_request(wire_, request);
    parse_wire(received);
    const ExchangeReply& reply = *venue_.exchange_orders(received.get_request());
    if (random_.draw_boolean(0.02)) return nullptr;
    reply_.clear_reply();
    append_reply(wire_, reply, digest_reply(digest_orders(received.orders), reply));
    parse_wire(reply_);
    EXPECT_TRUE(reply_.matches_request(request));
    return &reply_.reply;
  }

 private:
  void parse_wire(auto& parser) {
    for (ByteSpan input = wire_; !parser.parse_packet(soupbintcp::take_packet(input).value());) {
    }
    wire_.clear();
  }

  LocalVenue venue_;
  Random& random_;
  Bytes wire_;
  ReplyParser reply_;
};

// Forecasts other prices than it reports later.
class WrongForecastVenue final : public VenueLink {
 public:
  WrongForecastVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    for (Report& report : reply_.forecast.reports) report.price += kCent;
    return &reply_;
  }

 private:
  LocalVenue venue_;
  ExchangeReply reply_;
};

enum class Prediction : std::uint8_t { kNone, kCorrect, kSometimesWrong };

// Changes, drops or repeats a report in some of its replies.
class WrongPredictor final : public VenueLink {
 public:
  WrongPredictor(VenueLink& venue, Random& random) : venue_(venue), random_(random) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    std::vector<Report>& reports = random_.draw_boolean(0.5) ? reply_.reports : reply_.forecast.reports;
    if (reports.empty()) return &reply_;
    const std::uint64_t defect_index = random_.draw_below(10);
    if (defect_index == 0) reports.back().price += kCent;
    if (defect_index == 1) reports.pop_back();
    if (defect_index == 2) reports.push_back(reports.back());
    return &reply_;
  }

 private:
  VenueLink& venue_;
  Random& random_;
  ExchangeReply reply_;
};

// Answers each order a nanosecond later than the venue that an earlier worker used.
class ChangedVenue final : public VenueLink {
 public:
  ChangedVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    for (Report& report : reply_.reports) report.timestamp += report.type == ReportType::kSystem ? 0 : 1;
    return &reply_;
  }

 private:
  LocalVenue venue_;
  ExchangeReply reply_;
};

// Crashes after the prediction of the first orders has committed, when their reports could have been delivered.
class CrashingVenue final : public VenueLink {
 public:
  CrashingVenue(const SessionConfig& config, SliceSource& slices) : venue_(config, slices) {}

  void start_exchange(const ExchangeRequest& /*request*/) override { commit_count_ = get_counter("dependent_commits"); }
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    if (request.orders.empty()) return venue_.exchange_orders(request);
    is_prediction_saved = get_counter("dependent_commits") > commit_count_;
    throw SimulatedCrash{};
  }

  bool is_prediction_saved = false;

 private:
  LocalVenue venue_;
  std::uint64_t commit_count_ = 0;
};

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
  if (random.draw_boolean(0.3))
    config.strategy.start_time = kOpeningTime + static_cast<Duration>(random.draw_below(kSecond));
  return config;
}

class Simulation {
 public:
  explicit Simulation(std::uint64_t seed)
      : random_(seed), config_(draw_config(random_)), faulty_store_(store_, random_) {
    const FileDescriptor tape = create_memory_file(0);
    generate_tape({2000, 3, seed, 2 * kSecond}, TapeCompression::kNone, 1,
                  [&](ByteSpan bytes) { write_all(tape.get(), bytes); });
    const Path path = fmt::format("/proc/self/fd/{}", tape.get());
    run_sequencer(reference_store_, {.tape_path = path, .compression = ChunkCompression::kNone});
    run_sequencer(store_, {.tape_path = path,
                           .slice_messages = static_cast<std::uint32_t>(20 + random_.draw_below(300)),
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

  SessionEnd run_with_wrong_forecasts() {
    JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
    WrongForecastVenue venue(config_, slices);
    OrderLoop loop(config_, venue);
    return run_session(make_setup("wrong_forecasts"), store_, slices, loop, monitor_);
  }

  // Returns nullopt if the first orders had no prediction.
  std::optional<SessionEnd> recover_with_changed_venue() {
    const SessionSetup setup = make_setup("changed_venue");
    {
      JournalSliceSource slices(store_, ReadMode::kCommitted, config_.strategy.symbols, true);
      CrashingVenue venue(config_, slices);
      LocalVenue predictor(config_, slices);
      OrderLoop loop(config_, venue);
      loop.set_local_venue(predictor);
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

  SessionEnd replay_with_faults() {
    SessionSetup setup = make_setup("replay");
    setup.header.is_replay = true;
    setup.wait_for_commits = false;
    return retry_after_crashes(0.2, [&](SliceSource& slices) {
      ReplayDriver driver(store_, "faulty", ReadMode::kCommitted);
      return run_session(setup, faulty_store_, slices, driver, monitor_);
    });
  }

  int unsaved_input_count = 0;

 private:
  SessionSetup make_setup(const std::string& stream) {
    const auto count_input = [this, stream](bool is_saved) {
      unsaved_input_count += stream == "faulty" && !is_saved ? 1 : 0;
    };
    const ChaoticStrategy::InputObserver observer{
        [=, this](std::uint64_t index, const OrderEvent& event, Timestamp clock_time) {
          count_input(faulty_store_.is_report_saved(index, event, clock_time - config_.environment.clock_offset));
        },
        [=, this](TimerId timer_id) { count_input(faulty_store_.is_timer_saved(timer_id)); }};
    return {.header = {config_},
            .stream = stream,
            .create_strategy = [observer] { return std::make_unique<ChaoticStrategy>(observer); },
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
  int recovery_count = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const std::optional<SessionEnd> end = Simulation(seed).recover_with_changed_venue();
    if (!end) continue;
    ++recovery_count;
    ASSERT_TRUE(end->halt) << "seed=" << seed;
    EXPECT_EQ(end->halt->cause, HaltCause::kVenue);
    EXPECT_NE(end->halt->reason.find("saved report"), std::string::npos) << end->halt->reason;
  }
  EXPECT_GT(recovery_count, 0);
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
