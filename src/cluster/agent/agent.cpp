#include "cluster/agent/agent.h"

#include <csignal>

#include "base/log.h"
#include "base/parallel.h"
#include "base/text/suggestion.h"
#include "cluster/agent/joined_launch.h"
#include "cluster/agent/remote_task.h"
#include "cluster/supervisor/supervisor.h"
#include "telemetry/metric_set.h"
#include "telemetry/metrics_server.h"

namespace lomond {
namespace {

void write_archived_files(const Path& directory, const std::vector<ArchivedFile>& files) {
  std::filesystem::create_directories(directory);
  for (const auto& [name, content] : files) replace_file(directory / Path(name).filename(), content);
}

// Machines that share a data directory remove its entries at the same time.
void remove_shared_directory(const Path& directory) {
  std::error_code error;
  do {
    std::filesystem::remove_all(directory, error);
  } while (error == std::errc::no_such_file_or_directory && std::filesystem::exists(directory));
  if (error && std::filesystem::exists(directory))
    throw Error("cannot remove {}: {}", directory.string(), error.message());
}

class Agent {
 public:
  Agent(EventLoop& loop, const SecretKey& secret, std::string name, Endpoint endpoint, Path data_directory)
      : loop_(loop),
        secret_(secret),
        name_(std::move(name)),
        endpoint_(endpoint),
        data_directory_(std::move(data_directory)),
        listener_(
            get_socket_transport().accept_connections(loop, endpoint, secret,
                                                      {[this](auto id, ByteSpan frame) { handle_frame(id, frame); },
                                                       [this](auto id) {
                                                         relays_.erase(id);
                                                         readers_.erase(id);
                                                         watchers_.erase(id);
                                                         tasks_.erase(id);
                                                       }})),
        metrics_(loop, listen_tcp(get_endpoint(1)), [this] { return format_metrics(); }),
        expiry_timer_(loop, [this] { check_launches(); }) {
    expiry_timer_.schedule_periodic(kSecond);
  }

  void begin_leaving() {
    is_leaving_ = true;
    for (auto& [run_id, launch] : launches_) launch.get_member().begin_leaving();
  }

  bool has_left() const {
    return is_leaving_ &&
           std::ranges::all_of(launches_, [](const auto& entry) { return entry.second.get_member().may_exit(); });
  }

 private:
  struct Reader {
    Duration failure_timeout = 0;
    std::optional<Timer> close_timer;
    std::optional<Supervisor> supervisor;
  };

  Endpoint get_endpoint(int port_offset) const {
    return {endpoint_.address, static_cast<std::uint16_t>(endpoint_.port + port_offset)};
  }

  Path get_run_directory(std::uint64_t run_id) const { return data_directory_ / fmt::format("run-{:016x}", run_id); }

  void send_reply(ChannelId id, const AgentReply& reply) { listener_->send_frame(id, encode_agent_reply(reply)); }

  void handle_frame(ChannelId id, ByteSpan frame) {
    try {
      if (const auto relay = relays_.find(id); relay != relays_.end()) return relay->second.handle_command(frame);
      std::visit(
          Overloaded{
              [&](const Heartbeat&) { handle_heartbeat(id); }, [&](const OpenRun& request) { open_run(id, request); },
              [&](const MachineCommand& command) { readers_.at(id).supervisor->handle_command(command); },
              [&](const JoinLaunch& request) { join_launch(request); },
              [&](const FetchPlacement& request) { send_placement(id, request); },
              [&](const WatchRun& request) { watch_run(id, request); },
              [&](const LaunchCommand& command) { get_watched_launch(id).get_member().handle_command(command); },
              [&](const SetTapeHash& request) {
                get_watched_launch(id).get_plan().cluster.record.tape_hash = request.hash;
              },
              [&](const CloseLaunch& request) { close_launch(watchers_.at(id).run_id, request.number); },
              [&](const PeerRequest& request) { handle_peer_request(id, request); },
              [&](const ListLaunches&) { send_reply(id, list_launches()); },
              [&](const FetchLaunch& request) {
                JoinedLaunch& launch = launches_.at(request.run_id);
                send_reply(id, LaunchState{launch.get_plan(), launch.get_member().get_peer().get_configuration()});
              },
              [&](const StartTask& task) { start_task(id, task); },
              [&](const ReleaseRun& request) { release_run(id, request); },
              [&](const DeleteRun& request) { delete_run(id, request); },
              [&](const ListOutputFiles& request) {
                send_reply(id, list_output_files(get_run_directory(request.run_id)));
              },
              [&](const ReadOutputFile& request) {
                send_reply(id, read_output_chunk(get_run_directory(request.run_id), request));
              },
              [&](const OpenRelay& request) {
                relays_.try_emplace(id, loop_, get_socket_transport(), secret_, request.batch_delay,
                                    [this, id](ByteSpan reply) { listener_->send_frame(id, reply); });
              },
              [](const CompressedRequest&) { throw Error("the request is compressed twice"); }},
          decode_agent_request(frame));
      if (const auto reader = readers_.find(id); reader != readers_.end())
        reader->second.close_timer->schedule_once(reader->second.failure_timeout);
    } catch (const std::exception& error) {
      log_error("refused a request: {}", error.what());
      send_reply(id, error.what());
    }
  }

  void handle_heartbeat(ChannelId id) {
    Heartbeat reply{core_count_};
    for (const auto& [run_id, launch] : launches_) reply.load += launch.get_member().sum_planned_load();
    send_reply(id, reply);
    if (watchers_.contains(id)) watchers_.at(id).heartbeat_time = get_monotonic_time();
  }

  void start_task(ChannelId id, const StartTask& task) {
    tasks_.try_emplace(id, loop_, task, get_run_directory(task.run_id),
                       [this, id](const TaskResult& result) { send_reply(id, result); });
  }

  void open_run(ChannelId id, const OpenRun& request) {
    const RunRecord& record = request.plan.record;
    Reader& reader = readers_[id];
    reader.failure_timeout = record.spec.cluster.failure_timeout;
    reader.close_timer.emplace(loop_, [this, id] { listener_->close_channel(id); });
    reader.supervisor.emplace(
        loop_, NodeLaunch{request.plan, derive_run_key(secret_, record.run_id), get_run_directory(record.run_id)},
        get_endpoint(2), [this, id](const MachineEvent& event) { send_reply(id, event); });
  }

  JoinedLaunch* find_launch(std::uint64_t run_id) {
    return launches_.contains(run_id) ? &launches_.at(run_id) : nullptr;
  }
  JoinedLaunch& get_watched_launch(ChannelId id) { return launches_.at(watchers_.at(id).run_id); }
  LaunchNumber get_last_closed_launch(std::uint64_t run_id) const {
    return closed_launches_.contains(run_id) ? closed_launches_.at(run_id) : 0;
  }

  // Later launches and readers rely only on the machines of replicas, so another machine may join with a full disk.
  void store_launch_number(const JoinLaunch& request, const Path& directory) const {
    try {
      write_joined_launch(directory, request.plan.number);
      flush_directory(data_directory_);
    } catch (const Error& error) {
      if (std::filesystem::exists(directory / "journal")) throw;
      log_error("{}", error.what());
    }
  }

  void join_launch(const JoinLaunch& request) {
    const std::uint64_t run_id = request.plan.cluster.record.run_id;
    const Path directory = get_run_directory(run_id);
    if (const std::string& name = request.plan.setup.machines.at(request.machine).name; name != name_)
      throw Error("its address leads to `lomond node --name {}`; expected {}", name_, name);
    if (is_leaving_) throw Error("it has got SIGTERM");
    if (request.plan.number <= get_last_closed_launch(run_id) || request.plan.number < read_joined_launch(directory))
      throw Error("launch {} of the run has ended", request.plan.number);
    if (JoinedLaunch* launch = find_launch(run_id);
        launch != nullptr && launch->get_plan().number == request.plan.number) {
      if (launch->get_plan().launcher_id == request.plan.launcher_id) return;
      throw Error("{}", kOtherLauncherRefusal);
    }
    closed_launches_[run_id] = request.plan.number - 1;
    launches_.erase(run_id);
    write_archived_files(directory / "builds", request.builds);
    write_archived_files(directory / kInputsDirectoryName, request.inputs);
    store_launch_number(request, directory);
    add_launch_claim(directory, request.plan.launcher_directory);
    log_info("joining launch {} of run {:016x}", request.plan.number, run_id);
    launches_.try_emplace(run_id, AgentContext{loop_, secret_, *listener_, watchers_, get_endpoint(2)}, request.plan,
                          request.machine, directory);
  }

  void send_placement(ChannelId id, const FetchPlacement& request) {
    StoredLaunch stored = read_launch_files(get_run_directory(request.run_id), request.machines, request.replica_count);
    JoinedLaunch* launch = find_launch(request.run_id);
    const LaunchNumber joined_number =
        launch != nullptr ? launch->get_plan().number : get_last_closed_launch(request.run_id);
    stored.is_number_stored = stored.last_number >= joined_number;
    stored.last_number = std::max(stored.last_number, joined_number);
    stored.last_closed_number = get_last_closed_launch(request.run_id);
    // A backup may omit `builds` if it is empty.
    stored.has_run_files = std::ranges::any_of(std::array{"builds", "journal"}, [&](const char* name) {
      return std::filesystem::exists(get_run_directory(request.run_id) / name);
    });
    send_reply(id, stored);
  }

  void watch_run(ChannelId id, const WatchRun& watch) {
    const FetchPlacement& request = watch.query;
    JoinedLaunch* launch = find_launch(request.run_id);
    if (watch.attached_directory) {
      add_attachment_claim(get_run_directory(request.run_id), *watch.attached_directory);
      // The launch's own claim does not tell equal paths on two hosts apart.
      if (launch != nullptr && has_launch_claim(get_run_directory(request.run_id)))
        add_attachment_claim(get_run_directory(request.run_id), launch->get_plan().launcher_directory);
    }
    watchers_[id] = {request.run_id, get_monotonic_time()};
    send_placement(id, request);
    if (launch != nullptr) launch->send_progress();
  }

  void close_launch(std::uint64_t run_id, LaunchNumber max_number) {
    JoinedLaunch* launch = find_launch(run_id);
    if (launch == nullptr || launch->get_plan().number > max_number) return;
    closed_launches_[run_id] = launch->get_plan().number;
    launch->close_launch();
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
    const std::uint64_t run_id = request.run_id;
    if (JoinedLaunch* launch = find_launch(run_id)) {
      if (launch->is_running()) throw Error("the run is still running; repeat its command, and interrupt that");
      close_launch(run_id, launch->get_plan().number);
      launches_.erase(run_id);
    }
    remove_shared_directory(get_run_directory(run_id));
    send_reply(id, NodesStopped{});
  }

  void handle_peer_request(ChannelId id, const PeerRequest& request) {
    JoinedLaunch* launch = find_launch(request.run_id);
    if (launch != nullptr && launch->get_plan().number == request.launch)
      return launch->get_transport().handle_request(id, request);
    send_reply(id, LaunchAbsent{request.launch <= get_last_closed_launch(request.run_id)});
  }

  std::vector<LaunchSummary> list_launches() const {
    std::vector<LaunchSummary> summaries;
    for (const auto& [run_id, launch] : launches_) {
      if (LaunchSummary summary = launch.get_summary(); summary.number > get_last_closed_launch(run_id))
        summaries.push_back(std::move(summary));
    }
    return summaries;
  }

  void check_launches() {
    std::erase_if(launches_, [](const auto& entry) { return entry.second.has_expired(); });
    if (tasks_.empty() && launches_.size() == 1) return;
    for (auto& [run_id, launch] : launches_) launch.get_member().note_uncounted_work();
  }

  std::string format_metrics() const {
    MetricSet metrics;
    const auto is_running = [](const auto& entry) { return !entry.second.get_member().has_stopped(); };
    metrics.set_value("runs", {}, static_cast<double>(readers_.size() + std::ranges::count_if(launches_, is_running)));
    for (const auto& entry : launches_) {
      if (!is_running(entry)) continue;
      const std::string run = fmt::format("{:016x}", entry.first);
      const LaunchMember& member = entry.second.get_member();
      metrics.set_value("available_cpu_share", {{"run", run}}, member.get_load().available_share);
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
  std::string name_;
  Endpoint endpoint_;
  Path data_directory_;
  const std::uint32_t core_count_ = get_core_count();
  bool is_leaving_ = false;
  std::map<ChannelId, Reader> readers_;
  std::map<ChannelId, LaunchWatcher> watchers_;
  std::map<std::uint64_t, JoinedLaunch> launches_;  // By run.
  // By run. This keeps a controller that was cut off from reviving a launch.
  std::map<std::uint64_t, LaunchNumber> closed_launches_;
  std::map<ChannelId, TaskProcess> tasks_;
  std::map<ChannelId, ControlRelay> relays_;
  const std::unique_ptr<AgentListener> listener_;
  MetricsServer metrics_;
  Timer expiry_timer_;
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
  // Otherwise the first request would wait for it.
  std::ignore = get_program_hash();
  EventLoop loop;
  bool is_stopping = false;
  std::optional<Agent> agent;
  Timer leaving_deadline(loop, [&] { is_stopping = true; });
  const FileDescriptor interrupts = watch_signals(loop, {SIGINT}, [&] { is_stopping = true; });
  const FileDescriptor terminations = watch_signals(loop, {SIGTERM}, [&] {
    is_stopping = leaving_deadline.is_scheduled();
    leaving_deadline.schedule_once(kMaxLeavingDuration);
    agent->begin_leaving();
  });
  const Endpoint endpoint = resolve_listening_endpoint(cluster, *machine);
  agent.emplace(loop, cluster.secret, machine_name, endpoint, std::filesystem::absolute(data_directory));
  log_info("listening on {}", format_endpoint(endpoint));
  while (!is_stopping && !agent->has_left()) loop.run_once();
}

}  // namespace lomond
