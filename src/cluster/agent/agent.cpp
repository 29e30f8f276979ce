#include "cluster/agent/agent.h"

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/parallel.h"
#include "base/text/suggestion.h"
#include "cluster/agent/launch_server.h"
#include "cluster/agent/remote_task.h"
#include "cluster/supervisor/control_intervals.h"
#include "cluster/supervisor/supervisor.h"
#include "telemetry/metric_set.h"
#include "telemetry/metrics_server.h"

namespace lomond {
namespace {

// Machines that share a data directory remove its entries at the same time.
void remove_shared_directory(const Path& directory) {
  std::error_code error;
  do {
    std::filesystem::remove_all(directory, error);
  } while (error == std::errc::no_such_file_or_directory && std::filesystem::exists(directory));
  if (error && std::filesystem::exists(directory))
    throw Error("cannot remove {}: {}", directory.string(), error.message());
}

// Adds the services that are no part of a launch to a LaunchServer.
class Agent {
 public:
  Agent(EventLoop& loop, const SecretKey& secret, std::string name, Endpoint endpoint, Path data_directory)
      : loop_(loop),
        secret_(secret),
        server_(loop, secret, std::move(name), endpoint, std::move(data_directory),
                {.on_request = std::bind_front(&Agent::handle_request, this),
                 .on_close =
                     [this](ChannelId id) {
                       readers_.erase(id);
                       waiting_tasks_.erase(id);
                       tasks_.erase(id);
                     },
                 .has_tasks = [this] { return !tasks_.empty(); }}),
        metrics_(loop, listen_tcp({endpoint.address, static_cast<std::uint16_t>(endpoint.port + 1)}),
                 [this] { return format_metrics(); }) {}

  void begin_leaving() { server_.begin_leaving(); }
  bool has_left() const { return server_.has_left(); }

 private:
  struct Reader {
    Duration failure_timeout = 0;
    std::optional<Timer> close_timer;
    std::optional<Supervisor> supervisor;
  };

  Path get_run_directory(std::uint64_t run_id) const { return server_.get_run_directory(run_id); }
  void send_reply(ChannelId id, const AgentReply& reply) { server_.send_reply(id, reply); }

  bool handle_request(ChannelId id, const AgentRequest& any_request) {
    bool is_handled = true;
    std::visit(Overloaded{[&](const OpenRun& request) { open_run(id, request); },
                          [&](const MachineCommand& command) { readers_.at(id).supervisor->handle_command(command); },
                          [&](const StartTask& task) { queue_task(id, task); },
                          [&](const ReleaseRun& request) { release_run(id, request); },
                          [&](const DeleteRun& request) { delete_run(id, request); },
                          [&](const ListOutputFiles& request) {
                            send_reply(id, list_output_files(get_run_directory(request.run_id)));
                          },
                          [&](const ReadOutputFile& request) {
                            send_reply(id, read_output_chunk(get_run_directory(request.run_id), request));
                          },
                          [&](const auto&) { is_handled = false; }},
               any_request);
    if (const auto reader = readers_.find(id); reader != readers_.end())
      reader->second.close_timer->schedule_once(reader->second.failure_timeout);
    return is_handled;
  }

  void queue_task(ChannelId id, const StartTask& task) {
    waiting_tasks_.try_emplace(id, task);
    if (!task_timer_.is_scheduled()) task_timer_.schedule_once(0);
  }

  // Each start blocks until the new process has had a core, so dozens in one pass would make this machine look silent.
  void start_next_task() {
    if (waiting_tasks_.empty()) return;
    const auto entry = waiting_tasks_.extract(waiting_tasks_.begin());
    const ChannelId id = entry.key();
    try {
      tasks_.try_emplace(id, loop_, entry.mapped(), get_run_directory(entry.mapped().run_id),
                         [this, id](const TaskResult& result) { send_reply(id, result); });
    } catch (const std::exception& error) {
      send_reply(id, TaskResult{.error = error.what()});
    }
    task_timer_.schedule_once(kTaskStartInterval);
  }

  void open_run(ChannelId id, const OpenRun& request) {
    const RunRecord& record = request.plan.record;
    Reader& reader = readers_[id];
    reader.failure_timeout = record.spec.cluster.failure_timeout;
    reader.close_timer.emplace(loop_, [this, id] { server_.close_channel(id); });
    reader.supervisor.emplace(
        loop_, NodeLaunch{request.plan, derive_run_key(secret_, record.run_id), get_run_directory(record.run_id)},
        server_.get_first_node_endpoint(), [this, id](const MachineEvent& event) { send_reply(id, event); });
  }

  void release_run(ChannelId id, const ReleaseRun& request) {
    const Path directory = get_run_directory(request.run_id);
    const LaunchNumber joined_number = read_joined_launch(directory);
    if (joined_number != 0 && joined_number < request.last_number) remove_launch_claims(directory);
    // A machine without a replica may have missed the latest launch.
    if (release_claims(directory, request.directory) && std::filesystem::exists(directory / "journal"))
      throw Error("a launcher has used run-{:016x} {}", request.run_id, kClaimedRunRefusal);
    send_reply(id, StoredLaunch{.last_number = joined_number});
    send_reply(id, NodesStopped{});
  }

  void delete_run(ChannelId id, const DeleteRun& request) {
    server_.forget_run(request.run_id);
    remove_shared_directory(get_run_directory(request.run_id));
    send_reply(id, NodesStopped{});
  }

  std::string format_metrics() const {
    MetricSet metrics;
    const auto& launches = server_.get_launches();
    const auto is_running = [](const auto& entry) { return !entry.second.get_member().has_stopped(); };
    metrics.set_value("runs", {}, static_cast<double>(readers_.size() + std::ranges::count_if(launches, is_running)));
    for (const auto& entry : launches) {
      if (!is_running(entry)) continue;
      const std::string run = fmt::format("{:016x}", entry.first);
      const LaunchMember& member = entry.second.get_member();
      metrics.set_value("available_cpu_share", {{"run", run}}, member.get_load().available_share);
      metrics.set_value("memory_share", {{"run", run}}, member.get_memory_share());
      member.get_ledger().visit_nodes([&](const std::string& name, const NodeProgress& node, const auto& counters) {
        const MetricSet::Labels labels{{"run", run}, {"node", name}};
        metrics.set_value("ready", labels, node.health.state == NodeState::kReady ? 1 : 0);
        metrics.set_value("progress", labels, node.progress);
        for (const CounterValue& counter : counters)
          metrics.set_value(counter.name, labels, static_cast<double>(counter.value));
      });
    }
    return metrics.format_text();
  }

  EventLoop& loop_;
  SecretKey secret_;
  LaunchServer server_;
  std::map<ChannelId, Reader> readers_;
  std::map<ChannelId, StartTask> waiting_tasks_;
  std::map<ChannelId, TaskProcess> tasks_;
  Timer task_timer_{loop_, [this] { start_next_task(); }};
  MetricsServer metrics_;
};

}  // namespace

void run_agent(const ClusterFile& cluster, const std::string& machine_name, const Path& data_directory,
               const std::function<void(const std::stop_token&)>& hand_over_files) {
  const auto machine = std::ranges::find(cluster.machines, machine_name, &MachineSpec::name);
  if (machine == cluster.machines.end()) {
    std::vector<std::string> names;
    for (const MachineSpec& candidate : cluster.machines) names.push_back(candidate.name);
    throw InputError("the cluster file has no machine '{}'{}", machine_name, suggest_name(machine_name, names));
  }
  set_log_name(machine_name);
  std::filesystem::create_directories(data_directory);
  // Otherwise the first request would wait for it.
  std::ignore = get_program_hash();
  EventLoop loop;
  bool is_stopping = false;
  std::optional<Agent> agent;
  bool has_handed_over_files = false;
  std::jthread file_handover;
  Timer leaving_deadline(loop, [&] { is_stopping = true; });
  const FileDescriptor interrupts = watch_signals(loop, {SIGINT}, [&] { is_stopping = true; });
  const FileDescriptor terminations = watch_signals(loop, {SIGTERM}, [&] {
    is_stopping = leaving_deadline.is_scheduled();
    leaving_deadline.schedule_once(kMaxLeavingDuration);
    agent->begin_leaving();
    if (is_stopping) return;
    file_handover = std::jthread([&](const std::stop_token& stop_token) {
      hand_over_files(stop_token);
      loop.post_callback([&] { has_handed_over_files = true; });
    });
  });
  const Endpoint endpoint = resolve_listening_endpoint(cluster, *machine);
  agent.emplace(loop, cluster.secret, machine_name, endpoint, std::filesystem::absolute(data_directory));
  log_info("listening on {}", format_endpoint(endpoint));
  while (!is_stopping && !(has_handed_over_files && agent->has_left())) loop.run_once();
}

}  // namespace lomond
