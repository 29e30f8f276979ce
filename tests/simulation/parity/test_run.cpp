#include "test_run.h"

#include <unistd.h>

#include <sstream>

#include "adapters/checks/session_replay.h"
#include "adapters/checks/venue_audit.h"
#include "adapters/drivers/order_loop.h"
#include "adapters/drivers/replay_driver.h"
#include "adapters/session/local_venue.h"
#include "defective_strategy.h"
#include "feed/sequencer/sequencer.h"
#include "feed/storage/journal_slice_source.h"
#include "io/process.h"
#include "protocol/itch.h"
#include "tape/generator/tape_generator.h"

namespace lomond::test {
namespace {

using enum Defect;

class DamagedSource final : public RecordSource {
 public:
  DamagedSource(std::unique_ptr<RecordSource> source, std::uint64_t first_index, Plant damage)
      : source_(std::move(source)), next_index_(first_index), damage_(damage) {}

  std::optional<ByteSpan> read_record() override {
    if (damage_.defect == kUnsealedJournal || next_index_++ < damage_.ordinal) return source_->read_record();
    if (damage_.defect == kTruncatedJournal) return std::nullopt;
    throw Error("record {} has no intact copy", damage_.ordinal);
  }

  bool is_sealed() const override { return false; }

 private:
  std::unique_ptr<RecordSource> source_;
  std::uint64_t next_index_;
  Plant damage_;
};

// Joins a shared feed with one run's sessions.
class RunStore final : public JournalStore {
 public:
  RunStore(JournalStore& feed, JournalStore& sessions, Plant damage)
      : feed_(feed), sessions_(sessions), damage_(damage) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    auto source = (stream.starts_with("feed/") ? feed_ : sessions_).open_source(stream, first_index, mode);
    const std::string damaged_stream =
        damage_.defect == kCorruptedFeed ? get_chunk_stream(1) : get_session_stream("live", kStrategyName);
    if (damage_.defect < kTruncatedJournal || stream != damaged_stream) return source;
    return std::make_unique<DamagedSource>(std::move(source), first_index, damage_);
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override {
    return sessions_.open_sink(stream, stream_class);
  }

 private:
  JournalStore& feed_;
  JournalStore& sessions_;
  Plant damage_;
};

class DefectiveVenue final : public VenueLink {
 public:
  DefectiveVenue(VenueLink& venue, Plant plant) : venue_(venue), plant_(plant) {}
  ~DefectiveVenue() override {
    if (has_planted_host_bug_) unsetenv("LOMOND_PLANTED_BUG");
  }

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    reply_ = *venue_.exchange_orders(request);
    // The session would otherwise take the correct report from the forecast.
    if (plant_.defect >= kFillPrice && plant_.defect <= kHostReordersReports) reply_.forecast.reports.clear();
    for (auto report = reply_.reports.begin(); report != reply_.reports.end(); ++report) {
      if (report_count_++ < plant_.ordinal || !plant_defect(report)) continue;
      const bool is_duplicate =
          plant_.defect == kDuplicatedFill || plant_.defect == kDuplicatedReport || plant_.defect == kHostRepeatsReport;
      changed_sequence_ = report_count_ + (is_duplicate ? 1 : 0);
      plant_.defect = kNone;
      break;
    }
    return &reply_;
  }

  std::optional<std::uint64_t> get_changed_sequence() const { return changed_sequence_; }

 private:
  bool plant_defect(std::vector<Report>::iterator report) {
    const bool is_fill = report->type == ReportType::kFilled;
    const bool is_acceptance = report->type == ReportType::kAccepted;
    if (plant_.defect == kFillPrice && is_fill) {
      report->price += kCent;
    } else if ((plant_.defect == kMissingFill && is_fill) || (plant_.defect == kDroppedReport && is_acceptance)) {
      reply_.reports.erase(report);
    } else if ((plant_.defect == kDuplicatedFill && is_fill) || (plant_.defect == kDuplicatedReport && is_acceptance)) {
      reply_.reports.insert(report, *report);
    } else if (plant_.defect == kReorderedReports && report + 1 != reply_.reports.end()) {
      std::iter_swap(report, report + 1);
    } else if (plant_.defect >= kHostOmitsReport && plant_.defect <= kHostReordersReports &&
               report == reply_.reports.begin() && reply_.reports.size() > 1) {
      // The reply is correct. The session alters its first reports when it saves them, and then halts.
      const char* name = plant_.defect == kHostOmitsReport     ? "host_omits_report"
                         : plant_.defect == kHostRepeatsReport ? "host_repeats_report"
                                                               : "host_reorders_reports";
      has_planted_host_bug_ = setenv("LOMOND_PLANTED_BUG", name, 1) == 0;
    } else {
      return false;
    }
    return true;
  }

  VenueLink& venue_;
  Plant plant_;
  std::uint64_t report_count_ = 0;
  std::optional<std::uint64_t> changed_sequence_;
  ExchangeReply reply_;
  bool has_planted_host_bug_ = false;
};

// Changes the feed after its hashes were verified.
class DefectiveSlices final : public SliceSource {
 public:
  DefectiveSlices(SliceSource& slices, Defect defect, const MarketEvent& target)
      : slices_(slices), defect_(defect), target_(target) {}

  const SliceView& get_slice(SliceIndex index) override {
    view_ = slices_.get_slice(index);
    if (defect_ < kDroppedFeedEvent || defect_ > kReorderedFeedEvents) return view_;
    ByteSpan& image = view_.partitions[get_partition(target_.instrument_id)];
    image_copy_.resize(image.size() / sizeof(CacheLine) + 1);
    auto* bytes = reinterpret_cast<std::uint8_t*>(image_copy_.data());
    image = {bytes, std::ranges::copy(image, bytes).out};
    const EventStream stream = get_event_stream(image, target_.instrument_id);
    const std::span events(const_cast<MarketEvent*>(stream.events), stream.keys.size());
    change_events(events);
    std::ranges::transform(events, const_cast<TapeKey*>(stream.keys.data()), &MarketEvent::key);
    return view_;
  }

  void change_events(std::span<MarketEvent> events) {
    const auto event = std::ranges::lower_bound(events, target_.key, {}, &MarketEvent::key);
    if (defect_ == kDroppedLastFeedEvent && event != events.end()) event->key = kMaxTapeKey;
    if (events.end() - event < 2) return;
    changed_key_ = event->key;
    if (defect_ == kDuplicatedFeedEvent) event[1] = event[0];
    if (defect_ == kAlteredFeedEvent) ++event->level_quantity;
    if (defect_ == kAlteredFeedEvents) {
      for (MarketEvent& altered : std::span(event, events.end())) altered.bid_price -= kCent;
    }
    if (defect_ == kReorderedFeedEvents) std::swap(event[0], event[1]);
    if (defect_ == kDroppedFeedEvent) std::shift_left(event, events.end(), 1)->key = kMaxTapeKey;
    if (defect_ == kDroppedFeedEvents) {
      for (MarketEvent& unused : std::span(std::shift_left(event, events.end(), 5), events.end()))
        unused.key = kMaxTapeKey;
    }
    defect_ = kNone;
  }

  TapeKey get_changed_key() const { return changed_key_; }
  void release_slices(SliceIndex index) override { slices_.release_slices(index); }
  SliceIndex find_slice(Timestamp time) override { return slices_.find_slice(time); }
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    return slices_.fetch_snapshot(partition, defect_ == kLateSnapshot ? target_.get_exchange_timestamp() : time);
  }

 private:
  struct alignas(64) CacheLine {};

  SliceSource& slices_;
  Defect defect_;
  MarketEvent target_;
  TapeKey changed_key_ = 0;
  SliceView view_;
  std::vector<CacheLine> image_copy_;
};

// Journals arrival times as the gateway's stamps on the wall clock.
class StampingDriver final : public SessionDriver {
 public:
  StampingDriver(SessionDriver& driver, const SessionConfig& config, Plant plant,
                 std::function<void(std::uint64_t)> log_defect)
      : driver_(driver), timing_(config), plant_(plant), log_defect_(std::move(log_defect)) {}

  void attach_session(Session& session) override { driver_.attach_session(*(session_ = &session)); }
  void recover_entry(const SessionEntry& entry) override { driver_.recover_entry(entry); }
  void drive_session() override { driver_.drive_session(); }

  void handle_order(Timestamp send_time, const OrderOutput& order) override {
    const bool is_defective = plant_.defect == kEarlyArrivalStamp && order_count_ == plant_.ordinal;
    if (is_defective) log_defect_(session_->get_queue().get_input_count() - 1);
    arrival_time_ = timing_.get_arrival_time(order_count_++, send_time, arrival_time_);
    session_->add_entry(ArrivalStamp{is_defective ? send_time - 1 : arrival_time_});
    driver_.handle_order(send_time, order);
  }

 private:
  SessionDriver& driver_;
  Session* session_ = nullptr;
  OrderTiming timing_;
  Plant plant_;
  std::function<void(std::uint64_t)> log_defect_;
  std::uint64_t order_count_ = 0;
  Timestamp arrival_time_ = 0;
};

// Models a host that wakes up to 2 ms after a message, and then has all messages up to that time.
std::vector<DeliveryStamp> draw_delivery_stamps(const TestTape& tape, const SessionConfig& config, Plant plant) {
  Random random(config.environment_seed);
  std::vector<DeliveryStamp> stamps;
  Timestamp feed_end_time = 0;
  for (std::size_t index = 0; index < tape.events.size(); ++index) {
    const Timestamp exchange_time = std::max(tape.events[index].get_exchange_timestamp(), config.strategy.start_time);
    if (exchange_time < feed_end_time) continue;
    const Timestamp time = exchange_time + 1 + static_cast<Duration>(random.draw_below(2 * kMillisecond));
    const bool is_defective = plant.defect == kEarlyFeedStamp && index >= plant.ordinal;
    if (is_defective) plant.defect = kNone;
    stamps.push_back({is_defective ? exchange_time - 1 : time, feed_end_time = time});
  }
  stamps.back().feed_end_time = kNever;
  return stamps;
}

SessionSetup make_setup(const std::string& path, const SessionHeader& header, Plant plant,
                        const std::function<void()>& log_defect) {
  return {header, get_session_stream(path, kStrategyName),
          [=] { return std::make_unique<DefectiveStrategy>(header.config.strategy, plant, log_defect); },
          path == "live"};
}

// Delivers one report later than the environment allows.
struct DefectiveOrderLoop final : OrderLoop {
  using OrderLoop::OrderLoop;

  std::vector<DeliveryStamp> stamps;  // They make it a wall-clock session.

  void drive_session() override {
    for (const DeliveryStamp& stamp : stamps) session_->add_entry(stamp);
    OrderLoop::drive_session();
  }

  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                              Timestamp previous_delivery_time) const override {
    return OrderLoop::get_delivery_time(sequence, venue_time, previous_delivery_time) +
           (sequence == late_report_sequence ? 50 * kMillisecond : 0);
  }

  std::uint64_t late_report_sequence = UINT64_MAX;
};

}  // namespace

TestTape::TestTape(std::uint64_t seed, std::uint64_t message_count, std::uint32_t slice_messages,
                   std::uint32_t variant) {
  Bytes tape;
  generate_tape({message_count, 2, seed}, TapeCompression::kNone, 1,
                [&](ByteSpan bytes) { append_bytes(tape, bytes); });
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    constexpr std::size_t kSharesOffset = 20;
    const std::size_t offset = message.get_bytes().data() - tape.data();
    if (message.get_type() != itch::kTrade || offset < tape.size() / 2) continue;
    wire::store_fields(&tape[offset + kSharesOffset], message.get_shares() + std::exchange(variant, 0));
  }
  LOMOND_CHECK(variant == 0, "the second half of the tape with seed={} has no hidden trade", seed);
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "tape", to_text(tape));
  run_sequencer(feed,
                {.tape_path = directory.get_path() / "tape", .slice_messages = slice_messages, .checkpoint_slices = 3});
  const StrategyConfig observer{.symbols = {.is_all = true}};
  JournalSliceSource slices(feed, ReadMode::kCommitted, observer.symbols, false);
  for (FeedCursor cursor(observer, slices, 0); cursor.get_next_time() != kNever;) {
    for (cursor.load_next_slice(); cursor.has_event();) events.push_back(*cursor.take_event());
  }
}

TestRun::TestRun(const TestTape& tape, std::uint64_t program_hash, RuleVersions rules)
    : tape_(tape), program_hash_(program_hash), rules_(rules) {
  damage_journal({});
}

void TestRun::damage_journal(Plant plant) {
  reader_.emplace(
      RunContents{.paths = {"live"}, .strategy_names = {kStrategyName}, .program_hash = program_hash_, .rules = rules_},
      RunLocation(), [this, plant] { return std::make_unique<RunStore>(tape_.feed, sessions_, plant); });
}

SessionResult TestRun::run_path(const std::string& path, const SessionConfig& config, Plant plant) {
  SessionResult result;
  CallMonitor monitor;
  const SessionSetup setup = make_setup(path, {.config = config, .rules = rules_}, plant,
                                        [&] { result.logged_event_index = monitor.current_call; });
  const auto slices = reader_->open_slices(config.strategy.symbols, true);
  DefectiveSlices strategy_slices(*slices, plant.defect, tape_.events[plant.ordinal % tape_.events.size()]);
  LocalVenue local_venue(config, *slices);
  DefectiveVenue venue(local_venue, plant);

  const bool is_wall_clock = config.clock == ClockMode::kWall;
  SessionConfig timing_config = config;
  if (is_wall_clock) timing_config.environment_seed = mix_bits(config.environment_seed + 1);
  DefectiveOrderLoop loop(timing_config, venue);
  if (is_wall_clock) loop.stamps = draw_delivery_stamps(tape_, timing_config, plant);
  if (plant.defect == kLateReport) loop.late_report_sequence = plant.ordinal;
  StampingDriver stamping_loop(loop, timing_config, plant,
                               [&](std::uint64_t index) { result.logged_event_index = index; });
  result.end = run_session(setup, sessions_, strategy_slices,
                           is_wall_clock ? static_cast<SessionDriver&>(stamping_loop) : loop, monitor);
  result.logged_feed_key = strategy_slices.get_changed_key();
  result.logged_report_sequence = venue.get_changed_sequence();
  return result;
}

void TestRun::run_replay(const SessionConfig& config, Plant plant) {
  CallMonitor monitor;
  ReplayDriver driver(sessions_, get_session_stream("live", kStrategyName), ReadMode::kCommitted);
  run_session(make_setup("replay", {config, true}, plant, [] {}), sessions_,
              *reader_->open_slices(config.strategy.symbols), driver, monitor);
}

void TestRun::store_replay_check(const std::string& path) {
  const SessionScan session = scan_path(path);
  CheckWriter writer(sessions_, "replay-" + session.get_stream());
  writer.open_session(session.get_stream(), ReadMode::kCommitted)->verify_remaining_records();
  writer.write_result(make_replayer()(session, session, "replay"));
}

CheckResult TestRun::store_audit(const std::string& path, const std::string& audit_path) {
  const SessionScan session = scan_path(path);
  CheckWriter writer(sessions_, get_session_stream(audit_path, kStrategyName));
  CheckResult result =
      run_venue_audit({session.get_config(), &writer}, *writer.open_session(session.get_stream(), ReadMode::kCommitted),
                      *reader_->open_slices(session.get_config().strategy.symbols, true));
  writer.write_result(result);
  return result;
}

std::uint64_t TestRun::find_digest_before(const std::string& path, std::uint64_t event_index) {
  std::uint64_t input_count = event_index / kMarkInterval * kMarkInterval;
  const auto source = sessions_.open_source(get_session_stream(path, kStrategyName), 1, ReadMode::kCommitted);
  for (SessionReader reader(*source); const SessionEntry* entry = reader.read_entry();) {
    const auto* frontier = std::get_if<Frontier>(entry);
    if (frontier != nullptr && frontier->input_count <= event_index) {
      input_count = std::max(input_count, frontier->input_count);
    }
  }
  return input_count;
}

void TestRun::copy_unfinished_stream(const std::string& original_path, const std::string& path,
                                     std::uint64_t max_record_count) {
  const auto source = sessions_.open_source(get_session_stream(original_path, kStrategyName), 0, ReadMode::kCommitted);
  const auto sink = sessions_.open_sink(get_session_stream(path, kStrategyName), StreamClass::kDependent);
  while (const auto record = source->read_record()) {
    sink->wait_for_commit();
    if (sink->get_record_count() == max_record_count) return;
    sink->append_record(*record);
  }
}

void TestRun::copy_records(const TestRun& original, const std::string& path, std::uint64_t end_index) {
  const std::string stream = get_session_stream(path, kStrategyName);
  const auto sink = sessions_.open_sink(stream, StreamClass::kDependent);
  const auto source = original.reader_->get_store().open_source(stream, sink->get_record_count(), ReadMode::kCommitted);
  while (sink->get_record_count() < end_index) {
    const auto record = source->read_record();
    if (!record) return sink->seal_stream();
    sink->append_record(*record);
  }
  sink->wait_for_commit();
}

std::vector<std::string> TestRun::export_rows(const std::string& path, ExportStream stream) const {
  const FileDescriptor file = create_memory_file(0);
  export_stream(*reader_, {path, kStrategyName, stream, ExportFormat::kCsv}, file.get());
  lseek(file.get(), 0, SEEK_SET);
  std::istringstream text(read_all(file.get()));
  std::vector<std::string> rows;
  for (std::string row; std::getline(text, row);) rows.push_back(row);
  rows.erase(rows.begin());
  return rows;
}

Replayer make_replayer(Plant plant, Plant changed_plant) {
  return [=](const SessionScan& session, const SessionScan& strategy_owner, const std::string&) {
    const StrategyConfig& strategy = strategy_owner.get_config().strategy;
    const auto create_strategy = [&] {
      return std::make_unique<DefectiveStrategy>(strategy, strategy.build == kChangedBuild ? changed_plant : plant,
                                                 [] {});
    };
    CallMonitor monitor;
    return run_replay_check({strategy, create_strategy}, *session.open_records(0),
                            *session.run->open_slices(session.get_config().strategy.symbols), monitor);
  };
}

}  // namespace lomond::test
