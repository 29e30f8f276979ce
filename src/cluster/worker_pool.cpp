#include "cluster/worker_pool.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include "base/log.h"
#include "runtime/session_reader.h"

namespace lomond {
namespace {

constexpr Duration kHangCheckInterval = 100 * kMillisecond;
// Failures at different points, or kills from outside (such as for lack of memory) in one call.
constexpr int kMaxFailureCount = 4;

}  // namespace

WorkerPool::Worker::Worker(WorkerLaunch worker_launch)
    : launch(std::move(worker_launch)),
      stream(get_session_stream(get_name(launch.assignment.path), launch.config.strategy.name)),
      page_file(create_memory_file(sizeof(WorkerPage))),
      page(page_file.get(), true) {
  std::construct_at(&get_page());
}

WorkerPool::WorkerPool(EventLoop& loop, NodeContext& context, int ring_descriptor, EventLoop::Callback on_demand_change)
    : loop_(loop),
      context_(context),
      read_only_ring_(open_file(fmt::format("/proc/self/fd/{}", ring_descriptor), O_RDONLY)),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      on_demand_change_(std::move(on_demand_change)),
      hang_check_(loop, [this] { detect_hangs(); }) {
  loop.watch_descriptor(wakeup_.get(), EPOLLIN, [this](std::uint32_t) {
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    on_demand_change_();
  });
  const NodeLaunch& launch = context.get_launch();
  for (const SessionAssignment assignment : context.get_node().sessions) {
    const StrategySpec& strategy = context.get_spec().strategies[assignment.strategy_index];
    const bool has_sim_environment = assignment.path == SessionPath::kSim || assignment.path == SessionPath::kRecheck;
    start_worker(workers_.emplace_back(WorkerLaunch{has_sim_environment ? strategy.sim : strategy.live, assignment,
                                                    context.get_spec().cluster, launch.key, launch.plan.record.run_id,
                                                    Path(launch.directory) / "builds", launch.node_index}));
  }
  hang_check_.schedule_periodic(kHangCheckInterval);
}

PoolDemand WorkerPool::get_demand() const {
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
  return demand;
}

void WorkerPool::kill_one_worker() {
  const auto worker = std::ranges::find_if(workers_, [](const Worker& candidate) { return candidate.process.has_value(); });
  if (worker == workers_.end()) return;
  worker->process->send_signal(SIGKILL);
  workers_.splice(workers_.end(), workers_, worker);
}

void WorkerPool::start_worker(Worker& worker) {
  worker.get_page().monitor.current_call = CallMonitor::kNoCall;
  worker.call_duration = 0;
  const ChildOptions options{{"internal-worker", worker.stream},
                             encode_value(worker.launch),
                             {kBoardDescriptor, read_only_ring_.get(), worker.page_file.get(), wakeup_.get()}};
  worker.process.emplace(loop_, options, [this, &worker](int status) { handle_exit(worker, status); });
}

void WorkerPool::handle_exit(Worker& worker, int status) {
  CallMonitor& monitor = worker.get_page().monitor;
  if (worker.get_page().is_finished) return finish_worker(worker);
  const std::uint64_t call = monitor.current_call;
  const bool has_hung = worker.call_duration > context_.get_spec().cluster.callback_timeout;
  const bool was_killed = !has_hung && WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM);
  const std::string reason = has_hung ? "the strategy exceeded cluster.callback_timeout" : "the worker ended with " + describe_wait_status(status);
  log_error("{}: {}", worker.stream, reason);
  if (monitor.fatal_event_index == CallMonitor::kOtherCall && !was_killed) throw Error("{} cannot be sealed: {}", worker.stream, reason);

  const bool is_same_call = call != CallMonitor::kNoCall && std::exchange(worker.failed_call, call) == call;
  worker.kill_count = is_same_call ? worker.kill_count + 1 : 1;
  worker.failure_count += was_killed ? 0 : 1;
  const bool is_reproducible = is_same_call && (was_killed ? worker.kill_count >= kMaxFailureCount : worker.failure_count > 1);
  if (is_reproducible || worker.failure_count >= kMaxFailureCount) {
    // The next worker halts the session: just before that input if there is one, and otherwise at once.
    monitor.fatal_event_index = worker.failure_count >= kMaxFailureCount ? CallMonitor::kOtherCall : call;
    monitor.fatal_reason = {};
    reason.copy(monitor.fatal_reason.data(), monitor.fatal_reason.size() - 1);
  }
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

// Counts checks instead of reading a clock, so a pause of the whole host blames no strategy.
void WorkerPool::detect_hangs() {
  for (Worker& worker : workers_) {
    if (!worker.process) continue;
    const std::uint64_t call = worker.get_page().monitor.current_call;
    const bool is_same_call = std::exchange(worker.observed_call, call) == call && call != CallMonitor::kNoCall;
    worker.call_duration = is_same_call ? worker.call_duration + kHangCheckInterval : 0;
    if (worker.call_duration > context_.get_spec().cluster.callback_timeout) worker.process->send_signal(SIGKILL);
  }
}

}  // namespace lomond
