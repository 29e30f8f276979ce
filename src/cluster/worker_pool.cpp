#include "cluster/worker_pool.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/parallel.h"
#include "runtime/session_reader.h"

namespace lomond {
namespace {
constexpr std::size_t kSessionsPerCriticalSession = 32;
}

WorkerPool::Worker::Worker(WorkerLaunch worker_launch)
    : launch(std::move(worker_launch)),
      stream(get_session_stream(get_name(launch.assignment.path), launch.config.strategy.name)),
      page_file(create_memory_file(sizeof(WorkerPage))),
      page(page_file.get(), true),
      failures(stream, std::construct_at(&get_page())->monitor, launch.shape.callback_timeout) {}

WorkerPool::WorkerPool(EventLoop& loop, NodeContext& context, int ring_descriptor, EventLoop::Callback on_demand_change)
    : loop_(loop),
      context_(context),
      read_only_ring_(open_file(fmt::format("/proc/self/fd/{}", ring_descriptor), O_RDONLY)),
      ring_(read_only_ring_.get(), false),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      on_demand_change_(std::move(on_demand_change)),
      hang_check_(loop, [this] { detect_hangs(); }) {
  loop.watch_descriptor(wakeup_.get(), EPOLLIN, [this](std::uint32_t) {
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    on_demand_change_();
  });
  start_relays();
  const NodeLaunch& launch = context.get_launch();
  const bool has_reserved_gateway = context.get_spec().cluster.gateways > 1 &&
                                    context.get_spec().clock == ClockMode::kVirtual &&
                                    context.get_node().sessions.size() >= kSessionsPerCriticalSession;
  for (const SessionAssignment assignment : context.get_node().sessions) {
    const StrategySpec& strategy = context.get_spec().strategies[assignment.strategy_index];
    const bool has_sim_environment = assignment.path == SessionPath::kSim || assignment.path == SessionPath::kRecheck;
    start_worker(workers_.emplace_back(WorkerLaunch{has_sim_environment ? strategy.sim : strategy.live, assignment,
                                                    context.get_spec().cluster, launch.key, launch.plan.record.run_id,
                                                    Path(launch.directory) / "builds", launch.node_index,
                                                    has_reserved_gateway, context.get_core_layout().class_cores}));
  }
  hang_check_.schedule_periodic(HangDetector::kCheckInterval);
}

void WorkerPool::start_relays() {
  const SessionPath path = context_.get_node().path;
  const double max_lead = std::max(1.0, context_.get_spec().cluster.window_slices / 2.0);
  // With ticks, every worker commits every few milliseconds, and one relay cannot wake them all in that time.
  const bool has_ticks = uses_ticks(path, context_.get_spec().clock);
  while (relays_.size() < std::clamp<std::size_t>(has_ticks ? get_core_count() / 8 : 1, 1, 4)) {
    relays_.emplace_back(context_.get_directory().get_journal_groups(), context_.get_launch().key, max_lead);
    start_thread([path, &layout = context_.get_core_layout(), &relay = relays_.back()] {
      if (path == SessionPath::kLive) dedicate_cores(layout.live_relay_cores);
      if (path == SessionPath::kSim) dedicate_cores(layout.sim_relay_cores);
      for (;;) relay.run_once();
    });
  }
}

PoolDemand WorkerPool::update_demand() {
  PoolDemand demand;
  for (const Worker& worker : workers_) {
    if (!worker.process) continue;
    const WorkerPage& page = worker.get_page();
    const SliceDemand slices{page.low, page.end};
    if (slices.low < demand.slices.low) demand.slowest_strategy = worker.launch.config.strategy.name;
    demand.slices.merge_demand(slices);
    demand.venue_slice = std::min<SliceIndex>(demand.venue_slice, page.venue_slice);
    demand.is_ready = demand.is_ready && page.is_ready;
  }
  for (const Worker& worker : workers_) {
    WorkerPage& page = worker.get_page();
    if (const bool is_urgent = page.low - demand.slices.low < 2; is_urgent != page.is_urgent)
      page.is_urgent = is_urgent;
  }
  if (std::exchange(selection_slice_, demand.slices.low) != demand.slices.low) select_critical_workers();
  return demand;
}

void WorkerPool::select_critical_workers() {
  std::vector<std::pair<double, WorkerPage*>> positions;
  for (const Worker& worker : workers_) {
    if (worker.process && worker.launch.has_reserved_gateway)
      positions.emplace_back(read_position(worker), &worker.get_page());
  }
  std::ranges::sort(positions);
  for (std::size_t rank = 0; rank < positions.size(); ++rank) {
    WorkerPage& page = *positions[rank].second;
    page.is_critical = rank < workers_.size() / kSessionsPerCriticalSession && page.is_urgent;
    page.may_spin = rank == 0 && !context_.get_core_layout().class_cores.urgent.empty();
  }
}

void WorkerPool::kill_one_worker() {
  const auto worker =
      std::ranges::find_if(workers_, [](const Worker& candidate) { return candidate.process.has_value(); });
  if (worker == workers_.end()) return;
  worker->process->send_signal(SIGKILL);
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
  CommitRelay::WriterPolicy policy{.is_dependent = worker.launch.has_dependent_steps()};
  if (policy.is_dependent && !worker.launch.has_ticks()) {
    policy.read_position = [this, &worker] { return read_position(worker); };
  }
  CommitRelay& relay = relays_[worker.launch.assignment.strategy_index % relays_.size()];
  const FileDescriptor mailbox = relay.connect_stream(worker.stream, std::move(policy));
  const ChildOptions options{{"internal-worker", worker.stream},
                             encode_value(worker.launch),
                             {kBoardDescriptor, read_only_ring_.get(), worker.page_file.get(), wakeup_.get(),
                              mailbox.get(), relay.get_wakeup_descriptor()}};
  worker.process.emplace(loop_, options, [this, &worker](int status) { handle_exit(worker, status); });
}

void WorkerPool::handle_exit(Worker& worker, int status) {
  if (worker.get_page().is_finished) return finish_worker(worker);
  worker.failures.record_exit(status);
  ++get_counter("worker_restarts");
  start_worker(worker);
}

void WorkerPool::finish_worker(Worker& worker) {
  worker.process.reset();
  SessionTiming timing{worker.stream, decode_value<std::vector<CounterValue>>(worker.get_page().final_counters)};
  for (const auto& [name, value] : timing.counters) get_counter(name) = combine_counter(name, get_counter(name), value);
  context_.update_status([&](NodeStatus& status) { status.session_timings.push_back(std::move(timing)); });
  on_demand_change_();
}

void WorkerPool::detect_hangs() {
  for (Worker& worker : workers_) {
    if (!worker.process) continue;
    // A worker that was stopped from outside would hold the window forever. It is replaced without blame.
    worker.stop_duration = worker.process->is_stopped() ? worker.stop_duration + HangDetector::kCheckInterval : 0;
    const bool is_stuck = worker.stop_duration > 0 ? worker.stop_duration > context_.get_spec().cluster.failure_timeout
                                                   : worker.failures.check_for_hang(worker.process->get_pid());
    if (is_stuck) worker.process->send_signal(SIGKILL);
  }
}

}  // namespace lomond
