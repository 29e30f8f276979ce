#include "cluster/host/worker_pool.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <fstream>

#include "base/log.h"
#include "base/parallel.h"
#include "cluster/control/strategy_limits.h"
#include "runtime/loading/archive_file.h"
#include "runtime/session_reader.h"

namespace lomond {
namespace {

constexpr Duration kSaturationCheckInterval = kSecond;

WorkerCores select_worker_cores(const LaneLayout& layout, SessionPath path) {
  return {path == SessionPath::kLive ? layout.live_lane_cores : layout.sim_lane_cores, layout.shared_cores,
          layout.spare_cores, layout.gateway_cores.size()};
}

}  // namespace

WorkerPool::Worker::Worker(WorkerPool& pool, WorkerLaunch worker_launch)
    : launch(std::move(worker_launch)),
      stream(get_session_stream(get_name(launch.assignment.path), launch.config.strategy.name)),
      page_file(create_memory_file(sizeof(WorkerPage))),
      page(page_file.get(), true),
      process(pool.loop_, std::construct_at(&get_page())->monitor, get_strategy_limits(launch.shape),
              [this, &pool](const std::string& warning) {
                pool.context_.update_status(
                    [&](NodeStatus& status) { status.warnings.push_back(stream + ": " + warning); });
              }),
      failures(stream, get_page().monitor),
      counters(pool.counter_tables_.get_data<CounterTable>()[launch.session_index]),
      cpu_milliseconds(counters.get_counter(fmt::format("cpu_ms.{}_worker", get_name(pool.context_.get_node().path)))),
      peak_memory_kib(
          counters.get_counter(fmt::format("peak_memory_kib.{}_worker", get_name(pool.context_.get_node().path)))) {}

void WorkerPool::Worker::update_usage_counters() {
  cpu_milliseconds += process.take_cpu_milliseconds();
  peak_memory_kib = std::max<std::uint64_t>(peak_memory_kib, process.get_peak_memory_size() >> 10);
}

// Only the worker may add names to its table.
std::uint64_t WorkerPool::Worker::read_counter(std::string_view name) const {
  const std::vector<CounterValue> values = counters.read_counters();
  const auto counter = std::ranges::find(values, name, &CounterValue::name);
  return counter == values.end() ? 0 : counter->value;
}

void WorkerPool::Worker::set_window(WindowIndex index) {
  window_index = index;
  get_page().window_index = index;
  ++get_page().move_count;
}

WorkerPool::WorkerPool(EventLoop& loop, NodeContext& context, int ring_descriptor, EventLoop::Callback on_demand_change)
    : loop_(loop),
      context_(context),
      read_only_ring_(open_file(fmt::format("/proc/self/fd/{}", ring_descriptor), O_RDONLY)),
      ring_(read_only_ring_.get(), false),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      on_demand_change_(std::move(on_demand_change)),
      cores_(select_worker_cores(context.get_lane_layout(), context.get_node().path)),
      lane_count_(std::max<std::size_t>(cores_.lanes.size(), 1)),
      limit_check_(loop, [this] { enforce_limits(); }) {
  loop.watch_descriptor(wakeup_.get(), EPOLLIN, [this](std::uint32_t) {
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    on_demand_change_();
  });
  start_relays();
  for (const SessionAssignment session : context.get_node().sessions) create_worker(session);
  for (Worker& worker : workers_) start_worker(worker);
  if (!cores_.spare.empty()) saturation_check_.schedule_periodic(kSaturationCheckInterval);
  limit_check_.schedule_periodic(HangDetector::kCheckInterval);
}

void WorkerPool::create_worker(SessionAssignment session) {
  const NodeLaunch& launch = context_.get_launch();
  const StrategySpec& strategy = context_.get_spec().strategies[session.strategy_index];
  const bool has_sim_environment = get_original_path(session.path) == SessionPath::kSim;
  unpack_run_build(Path(launch.directory) / "builds" / strategy.sim.strategy.build);
  session_loads_.push_back({session.strategy_index % lane_count_});
  workers_.emplace_back(
      *this, WorkerLaunch{has_sim_environment ? strategy.sim : strategy.live, session, context_.get_spec().cluster,
                          launch.key, launch.plan.record.run_id, Path(launch.directory) / "builds", launch.node_index,
                          cores_, workers_.size(), context_.get_node().gateway_indices, strategy.rejection});
}

std::vector<SessionAssignment> WorkerPool::list_sessions() const {
  std::vector<SessionAssignment> sessions;
  for (const Worker& worker : workers_) {
    if (worker.process.is_running()) sessions.push_back(worker.launch.assignment);
  }
  return sessions;
}

CommitRelay& WorkerPool::get_relay(const Worker& worker) {
  return relays_[worker.launch.assignment.strategy_index % relays_.size()];
}

double WorkerPool::get_max_lead() const { return std::max(1.0, context_.get_spec().cluster.window_slices / 2.0); }

void WorkerPool::start_relays() {
  const SessionPath path = context_.get_node().path;
  // With ticks, every worker commits every few milliseconds, and one relay cannot wake them all in that time.
  const bool has_ticks = context_.get_clock_policy().uses_ticks(path);
  while (relays_.size() < std::clamp<std::size_t>(has_ticks ? get_core_count() / 8 : 1, 1, 4)) {
    relays_.emplace_back(context_.get_directory().get_journal_address(), get_max_lead());
    start_thread([this, path, has_ticks, &layout = context_.get_lane_layout(), &relay = relays_.back()] {
      pthread_setname_np(pthread_self(), "lomond-relay");
      if (path != SessionPath::kReplay && !layout.relay_cores.empty()) {
        set_thread_cores(select_core(layout.relay_cores, path == SessionPath::kLive ? 0 : 1));
        relay.enable_polling(cores_.lanes);
      }
      if (!layout.relay_cores.empty()) relay.enable_flush_requests();
      if (!has_ticks && !context_.get_record().cluster_file.empty()) relay.enable_batching();
      for (;;) relay.run_once();
    });
  }
}

std::array<PoolDemand, kMaxWindowCount> WorkerPool::update_demand() {
  std::array<PoolDemand, kMaxWindowCount> demands;
  SliceIndex lowest_slice = kNoSlice;
  for (Worker& worker : workers_) {
    if (!worker.process.is_running()) continue;
    const WorkerPage& page = worker.get_page();
    const SliceDemand slices{page.low, page.end};
    std::erase_if(worker.pinned_slices, [&](const RingSlice& slice) { return slice.index < slices.low; });
    lowest_slice = std::min(lowest_slice, slices.low);
    PoolDemand& demand = demands[worker.window_index];
    if (slices.low < demand.slices.low) demand.slowest_strategy = worker.launch.config.strategy.name;
    demand.slices.merge_demand(slices);
    demand.venue_slice = std::min<SliceIndex>(demand.venue_slice, page.venue_slice);
    demand.is_ready = demand.is_ready && page.is_ready;
    demand.recovery_slice = std::min<SliceIndex>(demand.recovery_slice, page.recovery_slice);
  }
  for (PoolDemand& demand : demands) demand.is_slowest_window = demand.slices.low == lowest_slice;
  for (const Worker& worker : workers_) {
    WorkerPage& page = worker.get_page();
    const bool is_urgent = page.low - demands[worker.window_index].slices.low < 2;
    if (is_urgent != page.is_urgent) page.is_urgent = is_urgent;
  }
  const SliceIndex main_slice = demands[kMainWindow].slices.low;
  const SliceIndex assignment_slice = main_slice != kNoSlice ? main_slice : lowest_slice;
  if (assignment_slice != assignment_slice_) assign_lanes();
  assignment_slice_ = assignment_slice;
  return demands;
}

void WorkerPool::sample_activity() {
  const RingHeader& ring = *ring_.get_data<RingHeader>();
  double paced_position = CommitRelay::kUnpaced;
  for (const Worker& worker : workers_) {
    if (worker.process.is_running() && worker.window_index == kMainWindow && worker.launch.has_dependent_steps())
      paced_position = std::min(paced_position, read_position(worker) + get_max_lead());
  }
  for (Worker& worker : workers_) {
    const WorkerPage& page = worker.get_page();
    ++worker.activity.sample_count;
    if (page.monitor.current_call != CallMonitor::kNoCall) {
      ++worker.activity.call_count;
    } else if (page.end > ring.windows[worker.window_index].published_end ||
               (worker.window_index == kMainWindow && read_position(worker) > paced_position)) {
      ++worker.activity.wait_count;
    }
  }
}

std::vector<SessionActivity> WorkerPool::take_activity(WindowIndex window_index) {
  std::vector<SessionActivity> sessions;
  for (Worker& worker : workers_) {
    if (!worker.process.is_running() || worker.window_index != window_index) continue;
    SessionActivity& session = sessions.emplace_back(std::exchange(worker.activity, {}));
    session.strategy_index = worker.launch.assignment.strategy_index;
    session.step_count = worker.read_step_count() - worker.taken_step_count;
    worker.taken_step_count += session.step_count;
    session.is_stalled_replay = !worker.launch.has_dependent_steps() && worker.get_page().low == worker.taken_slice;
    worker.taken_slice = worker.get_page().low;
  }
  return sessions;
}

void WorkerPool::move_sessions(WindowIndex source, WindowIndex target,
                               const std::function<bool(std::uint32_t)>& is_selected,
                               const std::function<std::vector<RingSlice>()>& list_source_slices) {
  for (Worker& worker : workers_) {
    if (!worker.process.is_running() || worker.window_index != source) continue;
    if (!is_selected(worker.launch.assignment.strategy_index)) continue;
    log_info("{} moves from window {} to window {} at slice {}", worker.stream, source, target,
             worker.get_page().low.load());
    worker.set_window(target);
    // Only now is the list sure to have every slice that the worker has read.
    std::ranges::move(list_source_slices(), std::back_inserter(worker.pinned_slices));
  }
}

void WorkerPool::assign_lanes() {
  // A worker reports its time once per slice, so a load must cover many of them.
  constexpr double kLoadDecay = 0.9;
  for (const Worker& worker : workers_) {
    double& load = session_loads_[worker.launch.session_index].load;
    load = kLoadDecay * load + static_cast<double>(std::max<Duration>(worker.get_page().lane_cpu_time.exchange(0), 0));
  }
  balance_lanes(session_loads_, lane_count_);
  for (const Worker& worker : workers_)
    worker.get_page().lane_index = session_loads_[worker.launch.session_index].lane_index;
}

// Other work on a lane delays its steps, so it is allowed only while that work limits the run.
void WorkerPool::check_core_saturation() {
  constexpr double kSaturatedIdleShare = 0.01;
  constexpr double kRelievedIdleShare = 0.1;
  const double idle_share = shared_core_meter_.measure_idle_share(std::ifstream("/proc/stat"));
  if (idle_share > kSaturatedIdleShare && idle_share < kRelievedIdleShare) return;
  const bool is_saturated = idle_share <= kSaturatedIdleShare;
  if (is_saturated) ++get_counter("shared_core_saturations");
  for (const Worker& worker : workers_) worker.get_page().may_use_spare_cores = is_saturated;
}

void WorkerPool::kill_one_worker() {
  const auto worker =
      std::ranges::find_if(workers_, [](const Worker& candidate) { return candidate.process.is_running(); });
  if (worker == workers_.end()) return;
  worker->process.kill_process();
  workers_.splice(workers_.end(), workers_, worker);
}

// Returns the worker's first retained slice, plus the fraction of that slice's time that it has passed. The worker
// that holds the window back thus never waits for a reply.
double WorkerPool::read_position(const Worker& worker) const {
  const RingHeader& ring = *ring_.get_data<RingHeader>();
  const WorkerPage& page = worker.get_page();
  const SliceIndex index = page.low;
  if (index == 0 || index >= ring.catalog_size) return static_cast<double>(index);
  const Timestamp start_time = ring.end_times[index - 1];
  const Duration elapsed =
      std::clamp<Timestamp>(page.monitor.commit_time, start_time, ring.end_times[index]) - start_time;
  return static_cast<double>(index) +
         static_cast<double>(elapsed) / static_cast<double>(ring.end_times[index] - start_time + 1);
}

void WorkerPool::start_worker(Worker& worker) {
  worker.get_page().lane_index = session_loads_[worker.launch.session_index].lane_index;
  CommitRelay::WriterPolicy policy{.is_dependent = worker.launch.has_dependent_steps()};
  if (policy.is_dependent && !worker.launch.has_ticks()) {
    policy.read_position = [this, &worker] {
      return worker.get_page().window_index == kMainWindow ? read_position(worker) : CommitRelay::kUnpaced;
    };
  }
  // With deferred records, a replay would be slower than a live session whose orders are predicted.
  if (worker.launch.shape.predicts_orders()) policy.is_dependent = true;
  CommitRelay& relay = get_relay(worker);
  const FileDescriptor mailbox = relay.connect_stream(worker.stream, std::move(policy));
  const ChildOptions options{{"internal-worker", worker.stream},
                             encode_value(worker.launch),
                             {kNodeTableDescriptor, read_only_ring_.get(), worker.page_file.get(), wakeup_.get(),
                              mailbox.get(), relay.get_wakeup_descriptor(), kHostCountersDescriptor}};
  worker.process.start_process(options, [this, &worker](const ProcessExit& result) { handle_exit(worker, result); });
}

void WorkerPool::handle_exit(Worker& worker, const ProcessExit& process_exit) {
  worker.update_usage_counters();
  worker.pinned_slices.clear();
  if (worker.get_page().is_finished) {
    context_.update_status([&](NodeStatus& status) { status.sealed_sessions.push_back(worker.launch.assignment); });
    return on_demand_change_();
  }
  worker.failures.record_exit(process_exit);
  ++worker.counters.get_counter("worker_restarts");
  start_worker(worker);
}

void WorkerPool::enforce_limits() {
  for (Worker& worker : workers_) {
    worker.process.enforce_limits();
    worker.update_usage_counters();
  }
}

}  // namespace lomond
