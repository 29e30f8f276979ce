// A worker: one strategy on one path, or one check of such a session.
#include <fcntl.h>
#include <sys/prctl.h>

#include <thread>

#include "adapters/checks/session_replay.h"
#include "adapters/checks/venue_audit.h"
#include "adapters/drivers/order_loop.h"
#include "adapters/drivers/replay_driver.h"
#include "adapters/drivers/wall_clock_loop.h"
#include "adapters/isolation/metered_slice_source.h"
#include "adapters/isolation/python_templates.h"
#include "adapters/isolation/shared_page.h"
#include "adapters/isolation/strategy_process.h"
#include "adapters/session/batching_venue.h"
#include "adapters/session/local_venue.h"
#include "adapters/session/optional_local_venue.h"
#include "adapters/session/remote_venue.h"
#include "base/log.h"
#include "base/planted_bug.h"
#include "base/profiling/activity_timer.h"
#include "cluster/supervisor/session_counters.h"
#include "feed/glimpse/glimpse_client.h"
#include "feed/storage/journal_slice_source.h"
#include "io/scheduling.h"
#include "journal/relay/relayed_store.h"
#include "roles/host/machine_relays.h"
#include "roles/host/page_handover.h"
#include "roles/host/predictor.h"
#include "roles/host/reload_client.h"
#include "roles/host/worker_launch.h"
#include "roles/node/feed_network.h"
#include "roles/node/node_context.h"
#include "runtime/strategy/clock_shift.h"
#include "runtime/strategy/error_recording.h"
#include "runtime/strategy/heap_fill.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

class Worker {
 public:
  Worker(WorkerLaunch launch, std::optional<IdleChild> predictor)
      : launch_(std::move(launch)),
        predictor_(std::move(predictor)),
        path_(launch_.assignment.path),
        directory_(launch_.shape, launch_.key, launch_.host_index),
        ring_(kRingDescriptor, false),
        page_(FileDescriptor(kPageDescriptor)),
        stream_(get_session_stream(get_name(path_), launch_.config.strategy.name)),
        journal_(directory_.open_journal()),
        store_(*journal_, make_relayed_stream()),
        login_(make_strategy_login(launch_.key, launch_.assignment.strategy_index)),
        journal_slices_(store_, ReadMode::kFollow, launch_.config.strategy.symbols,
                        !launch_.has_ticks() && needs_book_index(path_),
                        // A recovering worker holds the window of the whole live path.
                        path_ == SessionPath::kLive ? get_bulk_thread_count() : 1),
        slices_(*ring_.get_data<RingHeader>(), get_page(), kHostWakeupDescriptor, private_slices_,
                make_ring_options()) {}

  [[noreturn]] void run_to_end() {
    const SessionConfig& config = launch_.config;
    SessionSetup setup{
        .header = {config, path_ == SessionPath::kReplay},
        .stream = stream_,
        .create_strategy =
            [&] {
              return load_strategy(config.strategy, launch_.builds_directory, get_name(path_), launch_.rejection);
            },
        .wait_for_commits = launch_.has_dependent_steps(),
        // A replay always starts at on_start, so that it checks the checkpoints of the other paths.
        .checkpoint_slices = launch_.has_dependent_steps() ? launch_.shape.checkpoint_slices : 0,
        .staged_record = launch_.has_dependent_steps() ? staged_record_.get_data<StagedRecord>() : nullptr};
    PageHandover handover(get_page(), kHostWakeupDescriptor, {launch_.shape.failure_timeout});
    if (launch_.has_dependent_steps()) setup.handover = &handover;
    if (is_bug_planted("change_recovered_delay") && store_.open_source(stream_, 0, ReadMode::kCommitted)->read_record())
      setup.header.config.environment.feed_delay = DelayDistribution::make_constant(21 * kMicrosecond);
    set_log_name(setup.stream);
    const HeapFill heap_fill(get_page().monitor, get_name(path_));
    prctl(PR_SET_NAME, fmt::format("lomond-{}", get_name(path_)).c_str());
    set_thread_class(setup.wait_for_commits ? ThreadClass::kStep : ThreadClass::kBulk);
    if (!launch_.has_dependent_steps()) vary_system_clock();
    if (path_ == SessionPath::kLive) {
      run_live_session(setup);
    } else if (path_ == SessionPath::kReplay) {
      ReplayDriver driver(store_, get_original_stream(), ReadMode::kFollowInBatches);
      run_session(setup, store_, slices_, driver, get_page().monitor);
    } else if (path_ == SessionPath::kSim) {
      LocalVenue venue(config, slices_);
      OrderLoop loop(config, venue);
      loop.set_prediction_reader(open_predictions());
      run_session(setup, store_, slices_, loop, get_page().monitor);
    } else if (is_audit(path_)) {
      run_audits();
    } else if (CheckWriter writer(store_, stream_); !writer.has_result()) {
      run_replay(setup, writer);
    }
    stop_activity_timer();
    exit_strategy_process(get_page().monitor);
  }

  WorkerPage& get_page() const { return *page_; }

 private:
  // A generator that is seeded from the time must get another seed than in the original session.
  void vary_system_clock() {
    CallMonitor& monitor = get_page().monitor;
    if (!monitor.needs_real_clock)
      return shift_system_clock(monitor, Path(launch_.builds_directory).parent_path() / "work");
    store_.open_source(get_original_stream(), 0, ReadMode::kFollow)->read_record();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }

  RelayedStream make_relayed_stream() const {
    RelayedStream relayed{launch_.relay_name, directory_.get_tasks(), stream_, launch_.host_index,
                          launch_.has_dependent_steps()};
    if (launch_.has_ticks()) {
      relayed.read_progress = [] { return journal::kRealTimeProgress; };
    } else if (launch_.has_dependent_steps()) {
      relayed.read_progress = [this] {
        return journal::kProgressPerWindow * read_session_position(*ring_.get_data<RingHeader>(), get_page()) /
               launch_.shape.window_slices;
      };
    }
    relayed.follows_locally = !directory_.has_rebuilt_group();
    return relayed;
  }

  RingSource::Options make_ring_options() {
    RingSource::Options options{launch_.config.strategy.symbols, launch_.has_ticks()};
    if (path_ == SessionPath::kLive)
      options.fetch_live_snapshots = std::bind_front(&Worker::fetch_live_snapshots, this);
    return options;
  }

  // GLIMPSE serves only the engines' window, which a session can leave at any time.
  ChunkArray fetch_live_snapshots(const PartitionSet& partitions, Timestamp time) const {
    ChunkArray snapshots;
    std::vector<FeedReloadRequest> requests;
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      if (!partitions[partition]) continue;
      if (get_page().move_count == 0 && requests.empty()) {
        try {
          snapshots[partition] =
              fetch_glimpse_snapshot(
                  directory_.get_resolver(Role::kEngine, partition % launch_.shape.engines, Service::kPublic),
                  {login_.username, login_.password, get_run_tag(launch_.run_id), partition, time})
                  .chunk;
          continue;
        } catch (const Error& error) {
          log_info("{}", error.what());
        }
      }
      requests.push_back({partition, find_journal_slice(*ring_.get_data<RingHeader>(), time), time});
    }
    ChunkArray reloaded = ReloadClient(directory_).fetch_chunks(requests);
    for (const FeedReloadRequest& request : requests)
      snapshots[request.partition] = std::move(reloaded[request.partition]);
    return snapshots;
  }

  void run_live_session(const SessionSetup& setup) {
    const std::uint32_t gateway_index =
        launch_.gateway_indices[launch_.assignment.strategy_index % launch_.gateway_indices.size()];
    RemoteVenue venue(directory_.get_resolver(Role::kGateway, gateway_index), login_, get_run_tag(launch_.run_id));
    if (launch_.has_ticks()) {
      WallClockLoop loop(launch_.config, venue, slices_);
      run_session(setup, store_, slices_.select_recovery_source(), loop, get_page().monitor);
    } else {
      BatchingVenue batching_venue(venue);
      OrderLoop loop(launch_.config, batching_venue);
      OptionalLocalVenue local_venue(launch_.config, slices_, [this] { get_page().has_waived_index = true; });
      loop.set_local_venue(local_venue);
      loop.set_prediction_reader(open_predictions());
      run_session(setup, store_, slices_, loop, get_page().monitor);
    }
  }

  // Returns null if the run predicts no orders.
  std::unique_ptr<PredictionReader> open_predictions() {
    std::unique_ptr<PredictionSource> source;
    if (!launch_.shape.prediction_directory.empty()) {
      source = open_prediction_stream(store_, stream_);
    } else if (predictor_) {
      source = start_predictor({launch_.config, path_, launch_.shape, launch_.key, launch_.builds_directory,
                                launch_.host_index, launch_.strategy_count, get_predictor_directory(launch_)},
                               std::move(*predictor_), get_page(), std::move(predictor_page_file_));
    }
    return source ? std::make_unique<PredictionReader>(launch_.config, slices_, std::move(source)) : nullptr;
  }

  std::string get_original_stream() const {
    return get_session_stream(get_name(get_original_path(path_)), launch_.config.strategy.name);
  }

  // A restarted replay begins at on_start again, so that it never depends on the strategy's on_save.
  void run_replay(const SessionSetup& setup, CheckWriter& writer) {
    CallMonitor& monitor = get_page().monitor;
    const auto save_result = [&](const CheckResult& result) { writer.write_result(result); };
    const auto source = writer.open_session(get_original_stream(), ReadMode::kFollowInBatches);
    if (monitor.fatal_call == CallMonitor::kFirstCall) {
      save_result(CheckAborted{monitor.fatal_reason.data()});
    } else {
      run_replay_check({launch_.config.strategy, setup.create_strategy, save_result}, *source, slices_, monitor);
    }
  }

  // Audits run no strategy's code, so both share this process. The host waits for the seal of stream_, the last one.
  void run_audits() {
    const std::string& name = launch_.config.strategy.name;
    RelayedStream sim_audit = make_relayed_stream();
    sim_audit.stream = get_session_stream(get_name(SessionPath::kAuditSim), name);
    RelayedStore sim_store(*journal_, sim_audit);
    CheckWriter sim_writer(sim_store, sim_audit.stream);
    CheckWriter live_writer(store_, stream_);
    std::vector<std::unique_ptr<RecordSource>> sources;
    std::vector<AuditedSession> sessions;
    const auto add_session = [&](SessionPath path, const SessionConfig& config, CheckWriter& writer) {
      if (writer.has_result()) return;
      sources.push_back(writer.open_session(get_session_stream(get_name(path), name), ReadMode::kFollowInBatches));
      sessions.push_back({{config, &writer, launch_.shape.checkpoint_slices}, sources.back().get()});
    };
    add_session(SessionPath::kSim, launch_.audited_sim_config.value(), sim_writer);
    add_session(SessionPath::kLive, launch_.config, live_writer);
    const CallMonitor& monitor = get_page().monitor;
    const std::vector<CheckResult> results =
        monitor.fatal_call == CallMonitor::kFirstCall
            ? std::vector<CheckResult>(sessions.size(), CheckAborted{monitor.fatal_reason.data()})
            : run_venue_audits(sessions, slices_);
    for (std::size_t index = 0; index < results.size(); ++index)
      sessions[index].audit.writer->write_result(results[index]);
  }

  WorkerLaunch launch_;
  std::optional<IdleChild> predictor_;
  SessionPath path_;
  ClusterDirectory directory_;
  SharedMapping ring_;
  FileDescriptor predictor_page_file_{predictor_ ? fcntl(kPageDescriptor, F_DUPFD_CLOEXEC, 0) : -1};
  SharedPage<WorkerPage> page_;
  SharedMapping staged_record_{FileDescriptor(kStagedRecordDescriptor).get(), true,
                               launch_.staged_record_offset.value_or(0), sizeof(StagedRecord)};
  std::string stream_;
  std::unique_ptr<JournalStore> journal_;
  RelayedStore store_;
  soupbintcp::LoginRequest login_;
  JournalSliceSource journal_slices_;
  MeteredSliceSource private_slices_{journal_slices_, get_page().monitor};
  RingSource slices_;
};

}  // namespace

void run_worker_process() {
  configure_strategy_process();
  serve_strategy_template();
  auto launch = decode_value<WorkerLaunch>(to_bytes(read_all(STDIN_FILENO)));
  std::optional<IdleChild> predictor;
  if (launch.shape.has_predictors && launch.shape.prediction_directory.empty() && launch.has_dependent_steps() &&
      !launch.has_ticks())
    predictor = fork_predictor();
  add_shared_inputs_of_run(Path(launch.builds_directory).parent_path());
  check_shared_inputs(launch.config);  // In the constructor, the error would be attributed to the strategy.
  const SessionCounterTable counters(FileDescriptor(kCountersDescriptor).get(), launch.session_index,
                                     CounterWriter::kWorker);
  use_counter_table(*counters);
  use_hop_histograms(counters.get_hop_histograms());
  start_activity_timer();
  Worker worker(std::move(launch), std::move(predictor));
  run_with_error_recording(worker.get_page().monitor, [&] { worker.run_to_end(); });
  __builtin_unreachable();
}

}  // namespace lomond
