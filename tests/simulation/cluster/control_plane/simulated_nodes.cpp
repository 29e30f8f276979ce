#include "tests/simulation/cluster/control_plane/simulated_nodes.h"

#include <cmath>

namespace lomond {
namespace {

class MemoryStorage final : public RunStorage {
 public:
  explicit MemoryStorage(SimulatedDisk& disk) : disk_(disk) {}

  StoredLaunch read_launch(const FetchPlacement& query) const override {
    StoredLaunch stored = disk_.launch;
    stored.last_number = disk_.joined_launch;
    stored.has_run_files = disk_.joined_launch != 0;
    if (!stored.placement) return stored;
    for (std::vector<MachineIndex>* indices : {&stored.placement->machines, &stored.voters}) {
      for (MachineIndex& index : *indices) {
        const auto machine = std::ranges::find(query.machines, disk_.machines[index].name, &MachineSpec::name);
        index = machine == query.machines.end() ? kNoMachine : machine - query.machines.begin();
      }
    }
    return stored;
  }

  LaunchNumber read_joined_launch() const override { return disk_.joined_launch; }
  void store_join_request(const JoinLaunch& request) override {
    if (!disk_.is_full) disk_.joined_launch = request.plan.number;
    if (disk_.is_full && !disk_.replicas.empty()) throw Error("the disk is full");
  }
  JoinLaunch load_join_request(const LaunchPlan& plan, MachineIndex machine) const override { return {plan, machine}; }
  void store_attachment(DirectoryId, std::optional<DirectoryId>) override {}

  void store_placement(const LaunchSetup& setup, const Configuration& configuration) override {
    if (disk_.is_full) throw Error("the disk is full");
    disk_.launch = make_stored_launch(setup, configuration);
    disk_.machines = setup.machines;
  }

  void prepare_replica(const NodeSpec& spec, const NodeAssignment& node) override {
    if (node.number == node.move_number) disk_.replicas.erase(spec.role_index);
    disk_.replicas.try_emplace(spec.role_index, SimulatedReplicaDisk{0, node.accepts_lost_commits});
  }

  std::filesystem::space_info read_space() const override { return {}; }

 private:
  SimulatedDisk& disk_;
};

}  // namespace

class SimulatedRunner final : public NodeRunner {
 public:
  SimulatedRunner(SimulatedRun& run, EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                  Machine::EventHandler on_event)
      : run_(run),
        host_(run.network.get_current_host()),
        spec_(std::move(launch.plan.record.spec)),
        next_port_(first_endpoint.port),
        on_event_(std::move(on_event)),
        step_timer_(loop, [this] { run_step(); }) {
    run.runners[host_.address] = this;
  }
  ~SimulatedRunner() override {
    run_.runners.erase(host_.address);
    while (!nodes_.empty()) remove_node(nodes_.begin()->first);
  }

  NodeAddress bind_node(NodeIndex index, const NodeSpec& spec, AssignmentNumber assignment) override {
    remove_node(index);
    if (!run_.bound_nodes.emplace(index, assignment).second)
      report_violation(SimulationViolation("{} runs twice with assignment {}", spec.name, assignment));
    if (const LaunchNumber launch = get_launch_number(assignment); !run_.lacks_disks.contains(launch)) {
      run_.lacks_disks[launch] = std::ranges::any_of(run_.disks, [&](const auto& entry) {
        return entry.second.joined_launch < launch && !entry.second.replicas.empty();
      });
    }
    nodes_[index] = {spec, assignment, next_port_++, std::vector(spec.sessions.size(), SessionMode::kRun)};
    for (const SessionAssignment session : spec.sessions) {
      if (!run_.sessions.contains(session))
        run_.sessions[session].group_index = spec_.cluster.get_stream_groups().find_group(get_stream(spec_, session));
    }
    NodeAddress address;
    address.fill({host_.address, 0});
    address[0].port = nodes_[index].port;
    return address;
  }

  void set_session_modes(NodeIndex host, std::vector<SessionMode> modes) override {
    nodes_.at(host).modes = std::move(modes);
  }

  void start_node(NodeIndex index) override {
    Node& node = nodes_.at(index);
    if (std::exchange(node.has_started, true)) return;
    ++run_.process_count;
    start_process(index);
    if (!step_timer_.is_scheduled()) step_timer_.schedule_periodic(SimulatedRun::kStepInterval);
  }

  void remove_node(NodeIndex index) override {
    if (const auto node = nodes_.extract(index); node && node.mapped().has_started) --run_.process_count;
  }

  void inject_fault(const InjectFault& fault) override {
    if (!nodes_.contains(fault.node_index) || !nodes_.at(fault.node_index).process) return;
    on_event_(NodeExited{fault.node_index});
    start_process(fault.node_index);
  }

  void set_tape_time(Timestamp) override {}

  void stop_nodes() override {
    is_stopping_ = true;
    step_timer_.schedule_once(SimulatedRun::kStepInterval);
  }

  NodeTable& get_node_table() override { return *table_; }

  std::size_t count_hosts() const {
    return std::ranges::count(nodes_, Role::kHost, [](const auto& entry) { return entry.second.spec.role; });
  }

  bool has_writer(SessionAssignment session) const {
    return std::ranges::any_of(nodes_, [&](const auto& entry) {
      return entry.second.assignment == run_.sessions.at(session).fence &&
             std::ranges::count(entry.second.spec.sessions, session) > 0;
    });
  }

 private:
  struct Process {
    bool is_ready = false;
    std::map<SessionAssignment, std::size_t> followed_counts;
    std::map<SessionAssignment, AssignmentNumber> sealed_sessions;  // With the rebuild version of the last check.
    bool has_sealed_tape = false;
    std::map<Endpoint, Timestamp> wait_start_times;
  };

  struct Node {
    NodeSpec spec;
    AssignmentNumber assignment = 0;
    std::uint16_t port = 0;
    std::vector<SessionMode> modes;
    bool has_started = false;
    std::optional<Process> process;
  };

  struct Replica {
    const Node* node;
    SimulatedReplicaDisk* disk;
  };

  void report_violation(const SimulationViolation& violation) {
    if (!run_.violation) run_.violation = violation;
  }

  void start_process(NodeIndex index) {
    nodes_.at(index).process = Process();
    run_.trace_hash = hash_bytes(encode_value(run_.trace_hash, get_monotonic_time(), host_.address, index));
    on_event_(NodeStarted{index, 1});
  }

  void run_step() {
    if (is_stopping_) {
      while (!nodes_.empty()) remove_node(nodes_.begin()->first);
      return on_event_(NodesStopped{});
    }
    for (auto& [index, node] : nodes_) {
      if (!node.process) continue;
      NodeStatus status;
      if (node.spec.role == Role::kJournal) recover_replica(index, node, status);
      if (node.spec.role != Role::kJournal) node.process->is_ready = true;
      if (node.spec.role == Role::kCoordinator)
        status.is_done = run_.is_sealed(run_.tape) && has_quorum(node, 0, status);
      const bool is_current = node.spec.role == Role::kSequencer
                                  ? run_sequencer(node, status)
                                  : node.spec.role != Role::kHost || run_host(node, status);
      status.is_ready = node.process->is_ready;
      on_event_(NodeReport{index, std::move(status)});
      if (is_current) continue;
      node.process.reset();
      on_event_(NodeExited{index, "a later assignment has its stream", true});
    }
  }

  // Adds a wait to `status` if the network is the obstacle.
  std::optional<Replica> connect_to_replica(Node& client, NodeIndex index, NodeStatus& status) {
    const Endpoint endpoint = table_->endpoints[index][0];
    if (endpoint.port == 0) return std::nullopt;
    const SimulatedHost& host = run_.network.get_host(endpoint.address);
    if (!run_.network.can_reach(host_, host)) {
      const Timestamp now = get_monotonic_time();
      const Duration duration = now - client.process->wait_start_times.try_emplace(endpoint, now).first->second;
      if (duration >= kMinReportedWait) status.waits.push_back({WaitKind::kConnection, "", endpoint, duration});
      return std::nullopt;
    }
    client.process->wait_start_times.erase(endpoint);
    if (!run_.runners.contains(endpoint.address) || host.pause_end_time != 0) return std::nullopt;
    const std::map<NodeIndex, Node>& nodes = run_.runners.at(endpoint.address)->nodes_;
    const auto node = nodes.find(index);
    if (node == nodes.end() || node->second.port != endpoint.port || !node->second.process ||
        node->second.assignment < run_.groups[index / kGroupSize].fences[index % kGroupSize] ||
        get_launch_number(node->second.assignment) != get_launch_number(client.assignment))
      return std::nullopt;
    return Replica{&node->second, &run_.disks[endpoint.address].replicas[index]};
  }

  void recover_replica(NodeIndex index, Node& node, NodeStatus& status) {
    if (node.process->is_ready) return;
    SimulatedRun::Group& group = run_.groups[index / kGroupSize];
    std::vector<SimulatedReplicaDisk*> disks{&run_.disks[host_.address].replicas[index]};
    for (const NodeIndex peer : get_peers(index)) {
      if (const std::optional<Replica> replica = connect_to_replica(node, peer, status)) disks.push_back(replica->disk);
    }
    if (disks.size() < kGroupSize || node.assignment < group.fences[index % kGroupSize]) return;
    node.process->is_ready = true;
    group.fences[index % kGroupSize] = node.assignment;
    const std::uint64_t commit_count = std::ranges::max(disks, {}, &SimulatedReplicaDisk::commit_count)->commit_count;
    if (commit_count < group.commit_count) {
      const LaunchNumber launch = get_launch_number(node.assignment);
      const bool may_have_forked = std::ranges::any_of(run_.lacks_disks, [&](const auto& entry) {
        return entry.second && entry.first > group.last_launch && entry.first <= launch;
      });
      if (!may_have_forked && std::ranges::none_of(disks, &SimulatedReplicaDisk::accepts_lost_commits))
        report_violation(
            SimulationViolation("{} has recovered {} of {} commits", node.spec.name, commit_count, group.commit_count));
      drop_commits(index / kGroupSize, commit_count);
    }
    *disks[0] = {commit_count};
  }

  void drop_commits(std::uint32_t group_index, std::uint64_t kept_count) {
    run_.has_lost_commits = true;
    run_.groups[group_index].commit_count = kept_count;
    const auto truncate_stream = [&](SimulatedRun::Stream& stream) {
      if (stream.group_index == group_index)
        stream.lost_commit_count +=
            std::erase_if(stream.commits, [&](std::uint64_t commit) { return commit > kept_count; });
    };
    truncate_stream(run_.tape);
    for (auto& [session, stream] : run_.sessions) truncate_stream(stream);
  }

  std::vector<SimulatedReplicaDisk*> list_serving_disks(Node& client, std::uint32_t group_index, NodeStatus& status) {
    std::vector<SimulatedReplicaDisk*> disks;
    for (NodeIndex index = group_index * kGroupSize; index < (group_index + 1) * kGroupSize; ++index) {
      const std::optional<Replica> replica = connect_to_replica(client, index, status);
      if (replica && replica->node->process->is_ready) disks.push_back(replica->disk);
    }
    return disks;
  }

  bool has_quorum(Node& client, std::uint32_t group_index, NodeStatus& status) {
    return list_serving_disks(client, group_index, status).size() >= 2;
  }

  // Fences the stream, and adds a record unless it has max_count. Returns false without a quorum.
  bool write_stream(Node& writer, SimulatedRun::Stream& stream, std::size_t max_count, NodeStatus& status) {
    const std::vector<SimulatedReplicaDisk*> disks = list_serving_disks(writer, stream.group_index, status);
    if (disks.size() < 2) return false;
    stream.fence = writer.assignment;
    if (stream.commits.size() >= max_count) return true;
    run_.groups[stream.group_index].last_launch = get_launch_number(writer.assignment);
    stream.commits.push_back(++run_.groups[stream.group_index].commit_count);
    for (SimulatedReplicaDisk* disk : disks) disk->commit_count = stream.commits.back();
    return true;
  }

  // These two return false if the node has been superseded.
  bool run_sequencer(Node& node, NodeStatus& status) {
    if (node.assignment < run_.tape.fence) return false;
    for (int count = 0; count < 2 && !node.process->has_sealed_tape; ++count)
      node.process->has_sealed_tape =
          write_stream(node, run_.tape, run_.record_count, status) && run_.is_sealed(run_.tape);
    status.is_done = node.process->has_sealed_tape;
    status.progress = status.is_done ? 1 : 0;
    return true;
  }

  void check_seals_after_rebuild(Node& node, NodeStatus& status) {
    for (auto& [session, version] : node.process->sealed_sessions) {
      const SimulatedRun::Stream& stream = run_.sessions.at(session);
      if (version == table_->rebuild_version || !has_quorum(node, stream.group_index, status)) continue;
      version = table_->rebuild_version;
      if (run_.is_sealed(stream)) status.sealed_sessions.push_back({session, version});
    }
  }

  bool run_host(Node& node, NodeStatus& status) {
    check_seals_after_rebuild(node, status);
    status.progress = 1;
    status.is_done = true;
    for (std::size_t index = 0; index < node.modes.size(); ++index) {
      const SessionAssignment session = node.spec.sessions[index];
      const SessionMode mode = node.modes[index];
      SimulatedRun::Stream& stream = run_.sessions.at(session);
      std::size_t position = run_.record_count;
      if (mode == SessionMode::kAbsent || node.process->sealed_sessions.contains(session)) {
        if (mode != SessionMode::kRun) status.handovers.push_back({session, HandoverState::kEnded});
      } else if (mode == SessionMode::kFollow || mode == SessionMode::kVerify) {
        position = follow_session(node, session, mode, status);
      } else if (node.assignment < stream.fence) {
        return false;
      } else {
        position = write_session(node, session, mode, status);
      }
      status.is_done &= position == run_.record_count &&
                        (mode == SessionMode::kAbsent || node.process->sealed_sessions.contains(session));
      status.progress =
          std::min(status.progress, static_cast<double>(position) / static_cast<double>(run_.record_count));
      status.session_positions.emplace_back(position);
    }
    if (!status.is_done && run_.network.random.draw_boolean(0.02))
      status.annotations.push_back({0, fmt::format("gap {}", ++run_.annotation_count)});
    return true;
  }

  std::size_t follow_session(Node& node, SessionAssignment session, SessionMode mode, NodeStatus& status) {
    const SimulatedRun::Stream& stream = run_.sessions.at(session);
    std::size_t& count = node.process->followed_counts[session];
    if (has_quorum(node, stream.group_index, status)) count = std::min(count + 20, stream.commits.size());
    const HandoverState state = count == run_.record_count           ? HandoverState::kEnded
                                : count + 1 >= stream.commits.size() ? HandoverState::kCaughtUp
                                                                     : HandoverState::kNone;
    status.handovers.push_back({session, state, mode == SessionMode::kVerify ? count : 0});
    return count;
  }

  std::size_t write_session(Node& node, SessionAssignment session, SessionMode mode, NodeStatus& status) {
    SimulatedRun::Stream& stream = run_.sessions.at(session);
    const SimulatedRun::Stream& source = has_dependent_steps(session.path)
                                             ? run_.tape
                                             : run_.sessions[{get_original_path(session.path), session.strategy_index}];
    const std::size_t max_count = run_.record_count - (run_.held_strategy == session.strategy_index ? 1 : 0);
    if (!write_stream(node, stream, mode == SessionMode::kRun ? std::min(source.commits.size(), max_count) : 0, status))
      return stream.commits.size();
    if (mode == SessionMode::kPause)
      status.handovers.push_back({session, HandoverState::kPaused, stream.commits.size()});
    if (mode == SessionMode::kRun && run_.is_sealed(stream)) {
      node.process->sealed_sessions[session] = table_->rebuild_version;
      status.sealed_sessions.push_back({session, table_->rebuild_version});
    }
    return stream.commits.size();
  }

  SimulatedRun& run_;
  const SimulatedHost& host_;
  const RunSpec spec_;
  std::uint16_t next_port_;
  const Machine::EventHandler on_event_;
  // Most of its pages are never touched.
  const SharedMapping table_mapping_{create_memory_file(sizeof(NodeTable)).get(), true};
  NodeTable* const table_ = table_mapping_.get_data<NodeTable>();
  std::map<NodeIndex, Node> nodes_;
  bool is_stopping_ = false;
  Timer step_timer_;
};

std::unique_ptr<RunStorage> SimulatedRun::open_storage() {
  return std::make_unique<MemoryStorage>(disks[network.get_current_host().address]);
}

std::unique_ptr<NodeRunner> SimulatedRun::start_runner(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                                                       Machine::EventHandler on_event) {
  return std::make_unique<SimulatedRunner>(*this, loop, std::move(launch), first_endpoint, std::move(on_event));
}

bool SimulatedRun::is_strategy_sealed(std::uint32_t strategy_index) const {
  return std::ranges::all_of(sessions, [&](const auto& entry) {
    return entry.first.strategy_index != strategy_index || is_sealed(entry.second);
  });
}

std::vector<std::vector<std::uint64_t>> SimulatedRun::list_commits(std::uint32_t strategy_index) const {
  std::vector<std::vector<std::uint64_t>> commits;
  for (const auto& [session, stream] : sessions) {
    if (session.strategy_index != strategy_index) continue;
    // A recomputed stream can get the same commit numbers again.
    commits.emplace_back(stream.commits).push_back(stream.lost_commit_count);
  }
  return commits;
}

std::size_t SimulatedRun::count_hosts(std::uint32_t address) const {
  return runners.contains(address) ? runners.at(address)->count_hosts() : 0;
}

SimulatedHost* SimulatedRun::find_session_host(SessionAssignment session) const {
  for (const auto& [address, runner] : runners) {
    if (runner->has_writer(session)) return &network.get_host(address);
  }
  return nullptr;
}

}  // namespace lomond
