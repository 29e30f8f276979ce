#include "roles/node/node_context.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/allocator.h"
#include "base/diagnostic.h"
#include "base/log.h"
#include "base/parallel.h"
#include "roles/node/node_intervals.h"

namespace lomond {
namespace {

// Other threads use objects on this thread's stack, so the process ends before any unwinding.
[[noreturn]] void exit_on_uncaught_exception() {
  try {
    if (const auto exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    print_diagnostic("{}\n", error.what());
    _exit(dynamic_cast<const InputError*>(&error) != nullptr ? 2 : 3);
  }
  std::abort();
}

// A host's workers end with it, so none of them takes the fence for a failure of its session.
[[noreturn]] void exit_as_superseded() {
  log_info("the journal has a writer with a later assignment, so this node ends");
  _exit(kSupersededStatus);
}

void record_resource_usage(const std::string& stage) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  get_counter("cpu_ms." + stage) =
      (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000 + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000;
  get_counter("peak_memory_kib." + stage) = read_peak_memory_size() >> 10;
}

}  // namespace

void start_thread(std::function<void()> body) { std::thread(std::move(body)).detach(); }

std::size_t get_bulk_thread_count() { return std::clamp<std::size_t>(get_core_count() / 4, 1, 8); }

NodeContext::NodeContext(NodeLaunch launch)
    : launch_(std::move(launch)),
      topology_(build_topology(get_record())),
      directory_(get_spec().cluster, launch_.key, launch_.node_index),
      signals_(watch_signals(loop_, {SIGTERM}, [this] { on_termination_(); })),
      supervisor_(
          loop_, FileDescriptor(kSupervisorDescriptor), launch_.key, false,
          [this](ByteSpan frame) { handle_command(decode_value<NodeCommand>(frame)); }, [](const auto&) { _exit(0); }),
      heartbeat_timer_(loop_, [this] { send_status(); }),
      change_timer_(loop_, [this] { send_status(); }),
      on_fault_([](FaultAction) {}),
      on_termination_([this] { exit_process(); }) {
  set_log_name(get_node().name);
  attach_pacing_table(node_table_.get_data<NodeTable>()->pacing);
  add_shared_inputs_of_run(launch_.directory);
  prctl(PR_SET_NAME, fmt::format("lomond-{}", get_name(get_node().role)).c_str());
  heartbeat_timer_.schedule_periodic(std::min(kNodeHeartbeatInterval, get_spec().cluster.failure_timeout / 4));
  start_thread([this] { loop_.run_forever(); });
}

void NodeContext::update_status(const std::function<void(NodeStatus&)>& update) {
  const std::scoped_lock lock(status_mutex_);
  update(status_);
  loop_.post_callback([this] {
    if (!change_timer_.is_scheduled()) change_timer_.schedule_once(kChangeReportDelay);
  });
}

void NodeContext::set_ready() {
  update_status([](NodeStatus& status) { status.is_ready = true; });
}

void NodeContext::set_fault_handler(std::function<void(FaultAction)> handler) {
  loop_.post_callback([this, handler = std::move(handler)] { on_fault_ = handler; });
}

void NodeContext::set_mode_handler(std::function<void(const std::vector<SessionMode>&)> handler) {
  loop_.post_callback([this, handler = std::move(handler)] {
    on_modes_ = handler;
    on_modes_(session_modes_);
  });
}

void NodeContext::handle_command(const NodeCommand& command) {
  if (const auto* action = std::get_if<FaultAction>(&command)) return on_fault_(*action);
  session_modes_ = std::get<std::vector<SessionMode>>(command);
  if (on_modes_) on_modes_(session_modes_);
}

void NodeContext::set_termination_handler(EventLoop::Callback handler) {
  loop_.post_callback([this, handler = std::move(handler)] { on_termination_ = handler; });
}

void NodeContext::exit_process() {
  loop_.post_callback([this] {
    send_status();
    supervisor_.flush_output();
    _exit(0);
  });
}

void NodeContext::send_status() {
  const NodeSpec& node = get_node();
  record_resource_usage(node.role == Role::kHost ? fmt::format("{}_host", get_name(node.path))
                                                 : std::string(get_name(node.role)));
  const std::scoped_lock lock(status_mutex_);
  status_.counters = read_counters();
  status_.hop_latencies = get_hop_histograms().take_latencies();
  is_log_write_pending() ? log_wait_.begin_wait() : log_wait_.end_wait();
  status_.waits = sample_waits(get_monotonic_time());
  supervisor_.send_message(status_);
  status_.annotations.clear();
  status_.warnings.clear();
  status_.sealed_sessions.clear();
}

void run_node_process() {
  std::set_terminate(exit_on_uncaught_exception);
  set_superseded_handler(exit_as_superseded);
  retain_freed_memory();
  // The role runs on a thread without a handler for its exceptions, so they terminate without unwinding.
  static NodeContext context(decode_value<NodeLaunch>(to_bytes(read_all(STDIN_FILENO))));
  log_info("started with pid {}", getpid());
  attach_to_scheduler(context.get_tasks());
  set_thread_class(ThreadClass::kUrgent);
  constexpr std::array kRoles{run_journal_node, run_coordinator_node, run_sequencer_node, run_engine_node,
                              run_gateway_node, run_host_node,        run_publisher_node};
  std::thread(kRoles[static_cast<std::size_t>(context.get_node().role)], std::ref(context)).join();
  std::abort();
}

}  // namespace lomond
