#include "roles/host/worker_pool.h"

#include <fcntl.h>

#include "base/log.h"
#include "base/parallel.h"
#include "cluster/supervisor/staged_record_file.h"
#include "cluster/supervisor/supervised_node.h"
#include "roles/host/machine_relays.h"
#include "strategy_package/strategy_loader.h"

namespace lomond {
namespace {

// A session with a late start_time skips to its first slice at once, and waits there until the window reaches it.
bool has_feed_started(const RingHeader& ring, const HostedSession& session) {
  const SliceIndex published_end = ring.windows[session.get_window_index()].published_end;
  if (session.get_launch().has_ticks()) return published_end > 0;
  const SliceIndex end = std::min<SliceIndex>(published_end, ring.catalog_size);
  return end > 0 && ring.end_times[end - 1] > session.get_launch().config.strategy.start_time;
}

}  // namespace

WorkerPool::Worker::Worker(WorkerPool& pool, SessionAssignment session)
    : HostedSession(
          pool.loop_, pool.make_launch(session),
          [&pool](const std::string& warning) {
            pool.context_.update_status([&](NodeStatus& status) { status.warnings.push_back(warning); });
          },
          [this, &pool] { pool.handle_wakeup(*this); }) {}

WorkerPool::WorkerPool(EventLoop& loop, NodeContext& context, int ring_descriptor, EventLoop::Callback on_demand_change)
    : loop_(loop),
      context_(context),
      read_only_node_table_(reopen_file(kNodeTableDescriptor, O_RDONLY)),
      read_only_ring_(reopen_file(ring_descriptor, O_RDONLY)),
      ring_(read_only_ring_.get(), false),
      on_demand_change_(std::move(on_demand_change)),
      seal_checker_(loop, context.get_directory()),
      limit_check_(loop, [this] { enforce_limits(); }) {
  std::set<Path> builds;
  std::map<ProcessTemplate*, std::size_t> worker_counts;
  for (const SessionAssignment session : context.get_node().sessions) {
    const Worker& worker = workers_.emplace_back(*this, session);
    builds.insert(Path(worker.get_launch().builds_directory) / worker.get_launch().config.strategy.build);
    if (worker.get_launch().config.strategy.kind != StrategyKind::kPython) ++worker_counts[&get_template(worker)];
  }
  std::ranges::for_each(builds, unpack_run_build);
  for (const auto& [process_template, count] : worker_counts) process_template->reserve_children(count);
  for (Worker& worker : workers_) {
    worker.set_mode(context.get_launch().session_modes.at(worker.get_launch().session_index));
    worker.has_ended = worker.get_mode() == SessionMode::kAbsent;
    if (!worker.has_ended) start_worker(worker);
  }
  report_handovers();
  context.set_mode_handler(
      [this](const std::vector<SessionMode>& modes) { loop_.post_callback([this, modes] { apply_modes(modes); }); });
  limit_check_.schedule_periodic(HangDetector::kCheckInterval);
  position_timer_.schedule_periodic(kSessionPositionInterval);
}

WorkerLaunch WorkerPool::make_launch(SessionAssignment session) const {
  const NodeLaunch& launch = context_.get_launch();
  const StrategySpec& strategy = context_.get_spec().strategies[session.strategy_index];
  return {.config = get_original_path(session.path) == SessionPath::kSim ? strategy.sim : strategy.live,
          .audited_sim_config = is_audit(session.path) ? std::optional(strategy.sim) : std::nullopt,
          .assignment = session,
          .shape = context_.get_spec().cluster,
          .key = launch.key,
          .run_id = launch.plan.record.run_id,
          .builds_directory = Path(launch.directory) / "builds",
          .host_index = launch.node_index,
          .session_index = workers_.size(),
          .gateway_indices = context_.get_node().gateway_indices,
          .rejection = strategy.rejection,
          .relay_name = get_relay_name(context_, session.strategy_index),
          .staged_record_offset = find_staged_record_offset(kHostStagedRecordsDescriptor, workers_.size()),
          .strategy_count = context_.get_spec().strategies.size()};
}

ProcessTemplate& WorkerPool::get_template(const Worker& worker) {
  const SessionPath path = worker.get_launch().get_main_path();
  const std::vector<std::string> arguments{"internal-template", std::string(get_name(path))};
  return templates_.try_emplace(path, loop_, arguments).first->second;
}

std::vector<SessionAssignment> WorkerPool::list_sessions() const {
  std::vector<SessionAssignment> sessions;
  for (const Worker& worker : workers_) {
    if (!worker.has_ended) sessions.push_back(worker.get_launch().assignment);
  }
  return sessions;
}

std::set<std::uint32_t> WorkerPool::find_strategies_spanning(SliceIndex slice_count) const {
  std::set<std::uint32_t> strategies;
  for (const Worker& worker : workers_) {
    const SliceDemand slices = worker.get_demand().slices;
    if (!worker.has_ended && worker.get_window_index() == kMainWindow && slices.end > slices.low + slice_count)
      strategies.insert(worker.get_launch().assignment.strategy_index);
  }
  return strategies;
}

std::array<PoolDemand, kMaxWindowCount> WorkerPool::update_demand() {
  demands_ = {};
  SliceIndex lowest_slice = kNoSlice;
  bool has_new_feed = false;
  for (Worker& worker : workers_) {
    if (worker.has_ended) continue;
    if (!worker.has_feed && has_feed_started(*ring_.get_data<RingHeader>(), worker))
      worker.has_feed = has_new_feed = true;
    worker.read_demand();
    const auto& [slices, venue_slice, recovery_slice, is_ready] = worker.get_demand();
    lowest_slice = std::min(lowest_slice, slices.low);
    PoolDemand& demand = demands_[worker.get_window_index()];
    if (slices.low <= demand.slices.low) {
      demand.slowest_strategy = worker.get_launch().config.strategy.name;
      slowest_workers_[worker.get_window_index()] = &worker;
    }
    demand.slices.merge_demand(slices);
    const WorkerPage& page = worker.get_untrusted_page();
    const bool has_predictor = page.predictor_low != kMaxSliceCount;
    if (needs_book_index(worker.get_launch().assignment.path) && (!page.has_waived_index || has_predictor))
      demand.indexed_low = std::min(demand.indexed_low, slices.low);
    demand.venue_slice = std::min(demand.venue_slice, venue_slice);
    demand.is_ready = demand.is_ready && is_ready;
    demand.recovery_slice = std::min(demand.recovery_slice, recovery_slice);
  }
  for (PoolDemand& demand : demands_) demand.is_slowest_window = demand.slices.low == lowest_slice;
  if (has_new_feed) report_positions();
  return demands_;
}

// Every worker wakes the host for every slice, and update_demand visits all of them. Most wake-ups change no total.
void WorkerPool::handle_wakeup(Worker& worker) {
  if (worker.get_mode() != SessionMode::kRun) report_handovers();
  worker.read_demand();
  const WindowIndex index = worker.get_window_index();
  SliceDemand total = demands_[index].slices;
  total.merge_demand(worker.get_demand().slices);
  if (&worker == slowest_workers_[index] || total != demands_[index].slices || worker.get_launch().has_ticks())
    on_demand_change_();
}

void WorkerPool::sample_activity() {
  const RingHeader& ring = *ring_.get_data<RingHeader>();
  for (Worker& worker : workers_) {
    const WorkerPage& page = worker.get_untrusted_page();
    ++worker.activity.sample_count;
    if (page.monitor.current_call != CallMonitor::kNoCall) {
      ++worker.activity.call_count;
    } else if (worker.get_demand().slices.end > ring.windows[worker.get_window_index()].published_end) {
      ++worker.activity.wait_count;
    }
  }
}

std::vector<SessionActivity> WorkerPool::take_activity(WindowIndex window_index) {
  std::vector<SessionActivity> sessions;
  for (Worker& worker : workers_) {
    if (worker.has_ended || worker.get_window_index() != window_index) continue;
    SessionActivity& session = sessions.emplace_back(std::exchange(worker.activity, {}));
    session.strategy_index = worker.get_launch().assignment.strategy_index;
    session.step_count = worker.read_step_count() - worker.taken_step_count;
    worker.taken_step_count += session.step_count;
    const bool has_released_slice = worker.get_demand().slices.low != worker.taken_slice;
    const bool is_trader = worker.get_launch().has_dependent_steps();
    session.is_stalled_replay = !is_trader && !has_released_slice;
    session.is_stalled_trader = is_trader && !has_released_slice && session.step_count == 0;
    worker.taken_slice = worker.get_demand().slices.low;
  }
  return sessions;
}

void WorkerPool::move_sessions(WindowIndex source, WindowIndex target,
                               const std::function<bool(std::uint32_t)>& is_selected,
                               const std::function<std::vector<RingSlice>()>& list_source_slices) {
  for (Worker& worker : workers_) {
    if (worker.has_ended || worker.get_window_index() != source) continue;
    if (!is_selected(worker.get_launch().assignment.strategy_index)) continue;
    log_info("{} moves from window {} to window {} at slice {}", worker.get_stream(), source, target,
             worker.get_demand().slices.low);
    worker.move_to_window(target, list_source_slices);
  }
}

void WorkerPool::kill_one_worker() {
  const auto worker =
      std::ranges::find_if(workers_, [](const Worker& candidate) { return candidate.get_process().is_running(); });
  if (worker == workers_.end()) return;
  worker->inject_kill();
  workers_.splice(workers_.end(), workers_, worker);
}

void WorkerPool::start_worker(Worker& worker) {
  const WorkerLaunch& launch = worker.get_launch();
  if (launch.config.strategy.kind != StrategyKind::kPython || is_audit(launch.assignment.path))
    return fork_worker(worker, get_template(worker));
  ProcessTemplate& python_template =
      python_templates_.get_template(get_name(launch.get_main_path()), launch.config.strategy,
                                     context_.get_spec().strategies[launch.assignment.strategy_index].library_imports);
  python_template.call_after_preparation([this, &worker, &python_template] {
    if (worker.has_ended || worker.get_process().is_running()) return;
    fork_worker(worker, python_template.is_prepared() ? python_template : get_template(worker));
    if (worker.get_mode() == SessionMode::kAbsent) worker.get_process().kill_process();  // It has left meanwhile.
  });
}

void WorkerPool::fork_worker(Worker& worker, ProcessTemplate& process_template) {
  worker.start_worker(
      {.descriptors = {read_only_node_table_.get(), read_only_ring_.get()}, .process_template = &process_template},
      [this, &worker](const ProcessExit& process_exit) { handle_exit(worker, process_exit); });
}

void WorkerPool::handle_exit(Worker& worker, const ProcessExit& process_exit) {
  seal_checker_.check_stream(
      worker.get_stream(), [this, &worker, process_exit](bool is_sealed, AssignmentNumber version) {
        if (is_sealed) {
          report_seal(worker, version);
        } else if (worker.is_follower()) {
          worker.follower_exit = process_exit;
          const std::string warning = fmt::format("{} stays on its machine, because {} did not reproduce it: {}",
                                                  worker.get_stream(), context_.get_node().name, process_exit.reason);
          context_.update_status([&](NodeStatus& status) { status.warnings.push_back(warning); });
          return report_handovers();
        } else if (worker.get_mode() != SessionMode::kAbsent && !is_awaiting_suspended_session(worker)) {
          worker.record_failure(process_exit);
          if (!worker.get_suspension()) return start_worker(worker);
          suspend_session(worker);
        }
        end_session(worker);
      });
}

void WorkerPool::report_seal(Worker& worker, AssignmentNumber rebuild_version) {
  worker.seal_version = rebuild_version;
  context_.update_status(
      [&](NodeStatus& status) { status.sealed_sessions.push_back({worker.get_launch().assignment, rebuild_version}); });
}

// The session's verdict waits for this. A lost seal is written again when the host restarts, after its last session.
void WorkerPool::check_seal_after_rebuild(Worker& worker) {
  const AssignmentNumber last_version = context_.get_directory().get_rebuild_version();
  if (!worker.seal_version || std::exchange(*worker.seal_version, last_version) == last_version) return;
  seal_checker_.check_stream(worker.get_stream(), [this, &worker](bool is_sealed, AssignmentNumber version) {
    if (is_sealed) report_seal(worker, version);
  });
}

void WorkerPool::end_session(Worker& worker) {
  worker.has_ended = true;
  ++ended_count_;
  report_positions();
  report_handovers();
  on_demand_change_();
}

void WorkerPool::apply_modes(const std::vector<SessionMode>& modes) {
  for (Worker& worker : workers_) {
    worker.set_mode(modes.at(worker.get_launch().session_index));
    if (worker.get_mode() == SessionMode::kAbsent && worker.get_process().is_running())
      worker.get_process().kill_process();
    if (worker.follower_exit && !worker.is_follower()) handle_exit(worker, *std::exchange(worker.follower_exit, {}));
  }
  report_handovers();
}

void WorkerPool::report_handovers() {
  std::vector<HandoverStatus> handovers;
  for (const Worker& worker : workers_) {
    if (worker.get_mode() == SessionMode::kRun) continue;
    HandoverStatus& status = handovers.emplace_back(worker.read_handover());
    if (worker.follower_exit) status.state = HandoverState::kFailed;
    if (worker.has_ended) status.state = HandoverState::kEnded;
  }
  if (std::exchange(reported_handovers_, handovers) != handovers)
    context_.update_status([&](NodeStatus& status) { status.handovers = handovers; });
}

// A replay or a check would wait forever for the end of a suspended session's stream.
bool WorkerPool::is_awaiting_suspended_session(const Worker& worker) const {
  return !worker.get_launch().has_dependent_steps() &&
         context_.get_directory().is_strategy_suspended(worker.get_launch().assignment.strategy_index);
}

void WorkerPool::suspend_session(const Worker& worker) {
  const SessionDemand& demand = worker.get_demand();
  suspended_slice_ =
      std::min(suspended_slice_, worker.get_launch().has_ticks() ? demand.venue_slice : demand.slices.low);
  const std::string reason = fmt::format("{} is suspended: {}", worker.get_stream(), *worker.get_suspension());
  context_.update_status([&](NodeStatus& status) {
    status.warnings.push_back(reason);
    status.suspensions.push_back({worker.get_launch().assignment.strategy_index, reason});
  });
}

void WorkerPool::report_positions() {
  std::vector<ReportedPosition> positions(workers_.size());
  for (const Worker& worker : workers_) {
    ReportedPosition& position = positions.at(worker.get_launch().session_index);
    if (worker.get_mode() == SessionMode::kAbsent) continue;
    if (worker.has_ended) {
      position = std::numeric_limits<double>::infinity();
    } else if (worker.has_feed) {
      position = read_session_position(*ring_.get_data<RingHeader>(), worker.get_untrusted_page());
    }
  }
  context_.update_status([&](NodeStatus& status) { status.session_positions = std::move(positions); });
}

void WorkerPool::enforce_limits() {
  for (Worker& worker : workers_) {
    check_seal_after_rebuild(worker);
    if (worker.has_ended) continue;
    worker.enforce_limits();
    if (worker.get_process().is_running() && is_awaiting_suspended_session(worker)) worker.get_process().kill_process();
  }
  on_demand_change_();  // A strategy may have closed its worker's wake-up descriptor.
}

}  // namespace lomond
