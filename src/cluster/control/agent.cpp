#include "cluster/control/agent.h"

#include <csignal>

#include "base/log.h"
#include "base/parallel.h"
#include "base/suggestion.h"
#include "cluster/control/machine_lease.h"
#include "cluster/control/metric_set.h"
#include "cluster/control/metrics_server.h"
#include "cluster/control/remote_task.h"
#include "cluster/control/supervisor.h"

namespace lomond {
namespace {

void write_archived_files(const Path& directory, const std::vector<ArchivedFile>& files) {
  std::filesystem::create_directories(directory);
  for (const auto& [name, content] : files) replace_file(directory / Path(name).filename(), content);
}

class Agent {
 public:
  Agent(EventLoop& loop, const SecretKey& secret, Endpoint endpoint, Path data_directory)
      : loop_(loop),
        secret_(secret),
        endpoint_(endpoint),
        data_directory_(std::move(data_directory)),
        server_(
            loop, listen_tcp(endpoint), secret, [this](auto id, ByteSpan frame) { handle_frame(id, frame); },
            [this](auto id) {
              runs_.erase(id);
              tasks_.erase(id);
            }),
        metrics_(loop, listen_tcp(get_endpoint(1)), [this] { return format_metrics(); }) {}

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct Run {
    std::uint64_t run_id = 0;
    bool is_read_only = false;  // Any number of readers may share a run with its launcher.
    Duration failure_timeout = 0;
    // The run closes when the launcher is silent for failure_timeout, which is before it moves the replicas.
    std::optional<Timer> close_timer;
    std::optional<MachineLease> lease;
    std::optional<Timer> lease_timer;
    std::optional<Timestamp> suspension_time;
    std::vector<NodeSpec> topology;
    std::map<NodeIndex, NodeStatus> statuses;
    std::optional<Supervisor> supervisor;
  };

  Endpoint get_endpoint(int port_offset) const {
    return {endpoint_.address, static_cast<std::uint16_t>(endpoint_.port + port_offset)};
  }

  Path get_run_directory(std::uint64_t run_id) const { return data_directory_ / fmt::format("run-{:016x}", run_id); }

  void send_reply(ChannelId id, const AgentReply& reply) {
    if (Channel* channel = server_.find_channel(id)) channel->send_message(reply);
  }

  void handle_frame(ChannelId id, ByteSpan frame) {
    try {
      Decoder decoder(frame);
      if (decoder.read<std::uint64_t>() != get_program_hash()) throw Error("it runs a different build of lomond");
      std::visit(Overloaded{[&](const Heartbeat& heartbeat) { handle_heartbeat(id, heartbeat); },
                            [&](const OpenRun& request) { open_run(id, request); },
                            [&](const MachineCommand& command) { handle_command(runs_.at(id), command); },
                            [&](const StartTask& task) { start_task(id, task); },
                            [&](const DeleteRun& request) {
                              std::filesystem::remove_all(get_run_directory(request.run_id));
                              send_reply(id, NodesStopped{});
                            }},
                 decoder.read<AgentRequest>());
      if (const auto run = runs_.find(id); run != runs_.end())
        run->second.close_timer->schedule_once(run->second.failure_timeout);
    } catch (const std::exception& error) {
      log_error("refused a request: {}", error.what());
      send_reply(id, error.what());
    }
  }

  // Suspends the nodes if the lease has expired. Returns whether it is valid.
  static bool enforce_lease(Run& run) {
    const Timestamp now = get_monotonic_time();
    if (run.lease->is_valid(now)) {
      run.lease_timer->schedule_once(run.lease->get_expiry_time() - now);
      return true;
    }
    run.supervisor->suspend_nodes();
    if (!run.suspension_time) run.suspension_time = now;
    return false;
  }

  void handle_heartbeat(ChannelId id, const Heartbeat& heartbeat) {
    send_reply(id, Heartbeat{get_monotonic_time(), core_count_});
    if (!runs_.contains(id) || !runs_.at(id).supervisor) return;
    Run& run = runs_.at(id);
    enforce_lease(run);  // After a stall of this process, a heartbeat can precede the overdue timer.
    run.lease->acknowledge_heartbeat(heartbeat.machine_time);
    if (enforce_lease(run) && run.suspension_time)
      send_reply(id, NodesSuspended{get_monotonic_time() - *run.suspension_time});
  }

  static void handle_command(Run& run, const MachineCommand& command) {
    const bool has_lease = enforce_lease(run);
    if (std::holds_alternative<ResumeNodes>(command)) {
      if (!has_lease) return;  // The nodes may have moved since the launcher sent it.
      run.suspension_time.reset();
    }
    run.supervisor->handle_command(command);
  }

  void start_task(ChannelId id, const StartTask& task) {
    tasks_.try_emplace(id, loop_, task, get_run_directory(task.run_id),
                       [this, id](const TaskResult& result) { send_reply(id, result); });
  }

  void close_run(ChannelId id, const std::string& reason) {
    log_info("stopping run {:016x}: {}", runs_.at(id).run_id, reason);
    server_.find_channel(id)->close(reason);
    runs_.erase(id);
  }

  void open_run(ChannelId id, const OpenRun& request) {
    const RunRecord& record = request.plan.record;
    const auto previous = std::ranges::find_if(
        runs_, [&](const auto& entry) { return entry.second.run_id == record.run_id && !entry.second.is_read_only; });
    if (previous != runs_.end() && !request.plan.is_read_only)
      close_run(previous->first, "its launcher has reconnected");
    const Path directory = get_run_directory(record.run_id);
    write_archived_files(directory / "builds", request.builds);
    write_archived_files(directory / kInputsDirectoryName, request.inputs);
    flush_directory(data_directory_);

    log_info("opening run {:016x}", record.run_id);
    Run& run = runs_[id];
    run.run_id = record.run_id;
    run.is_read_only = request.plan.is_read_only;
    run.failure_timeout = record.spec.cluster.failure_timeout;
    run.lease.emplace(record.spec.cluster, get_monotonic_time());
    run.lease_timer.emplace(loop_, [&run] { enforce_lease(run); });
    run.close_timer.emplace(loop_, [this, id] { close_run(id, "its launcher is silent"); });
    run.topology = build_topology(record);
    NodeLaunch launch{request.plan, derive_run_key(secret_, record.run_id), directory};
    run.supervisor.emplace(loop_, std::move(launch), get_endpoint(2), [this, id, &run](const MachineEvent& event) {
      const auto* report = std::get_if<NodeReport>(&event);
      if (report != nullptr && !run.is_read_only) run.statuses[report->node_index] = report->status;
      send_reply(id, event);
    });
  }

  std::string format_metrics() const {
    MetricSet metrics;
    metrics.set_value("runs", {}, static_cast<double>(runs_.size()));
    for (const auto& [id, run] : runs_) {
      for (const auto& [index, status] : run.statuses) {
        const MetricSet::Labels labels{{"run", fmt::format("{:016x}", run.run_id)}, {"node", run.topology[index].name}};
        metrics.set_value("ready", labels, status.is_ready ? 1 : 0);
        metrics.set_value("progress", labels, status.progress);
        for (const auto& [name, value] : status.counters) metrics.set_value(name, labels, static_cast<double>(value));
      }
    }
    return metrics.format_text();
  }

  EventLoop& loop_;
  SecretKey secret_;
  Endpoint endpoint_;
  Path data_directory_;
  const std::uint32_t core_count_ = get_core_count();
  std::map<ChannelId, Run> runs_;
  std::map<ChannelId, TaskProcess> tasks_;
  ChannelServer server_;
  MetricsServer metrics_;
};

}  // namespace

void run_agent(const ClusterFile& cluster, const std::string& machine_name, const Path& data_directory) {
  const auto machine = std::ranges::find(cluster.machines, machine_name, &MachineSpec::name);
  if (machine == cluster.machines.end()) {
    std::vector<std::string> names;
    for (const MachineSpec& candidate : cluster.machines) names.push_back(candidate.name);
    throw InputError("the cluster file has no machine '{}'{}", machine_name, suggest_name(machine_name, names));
  }
  set_log_name(machine_name);
  std::filesystem::create_directories(data_directory);
  EventLoop loop;
  bool is_stopping = false;
  const FileDescriptor signals = watch_signals(loop, {SIGINT, SIGTERM}, [&] { is_stopping = true; });
  const Endpoint endpoint = resolve_listening_endpoint(cluster, *machine);
  Agent agent(loop, cluster.secret, endpoint, std::filesystem::absolute(data_directory));
  log_info("listening on {}", format_endpoint(endpoint));
  while (!is_stopping) loop.run_once();
}

}  // namespace lomond
