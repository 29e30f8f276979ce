#include "cluster/control/deployment.h"

#include "base/log.h"
#include "cluster/control/credentials.h"
#include "cluster/control/launch_number.h"
#include "cluster/control/machine_lease.h"
#include "cluster/control/remote_machine.h"
#include "cluster/control/supervisor.h"

namespace lomond {
namespace {

constexpr Duration kReplicaCheckPeriod = 100 * kMillisecond;

std::vector<ArchivedFile> read_archived_files(const Path& directory) {
  std::vector<ArchivedFile> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    files.push_back({entry.path().filename(), read_file(entry.path())});
  }
  return files;
}

std::optional<NodeIndex> get_event_node(const MachineEvent& event) {
  if (const auto* started = std::get_if<NodeStarted>(&event)) return started->node_index;
  if (const auto* report = std::get_if<NodeReport>(&event)) return report->node_index;
  if (const auto* exited = std::get_if<NodeExited>(&event)) return exited->node_index;
  return std::nullopt;
}

}  // namespace

Endpoint choose_multicast_group(std::uint64_t run_id) {
  return {0xEFFF0000 | static_cast<std::uint32_t>(run_id % 0xFF00),
          static_cast<std::uint16_t>(20'000 + (run_id >> 32) % 10'000)};
}

Deployment::Deployment(EventLoop& loop, const RunArchive& archive, const ClusterLayout& layout,
                       std::span<const std::string> abandoned_disks, Machine::EventHandler on_event)
    : loop_(loop),
      directory_(archive.get_directory()),
      on_event_(std::move(on_event)),
      cluster_(layout.cluster),
      topology_(layout.topology),
      placement_(layout.placement),
      replicas_(std::size_t{archive.get_spec().cluster.journal_groups} * kGroupSize),
      restore_timer_(loop, [this] {
        if (!is_local()) fail_over_nodes();
        for (NodeIndex replica = 0; is_replica(replica); ++replica) restore_replica(replica);
      }) {
  const RunRecord& record = archive.get_record();
  OpenRun& run =
      first_request_.emplace<OpenRun>(OpenRun{{record, choose_multicast_group(record.run_id), cluster_.multicast_ttl}});
  run.plan.record.spec.text.clear();
  if (record.kind == RunKind::kServe) {
    const SecretKey run_key = is_local() ? cluster_.secret : derive_run_key(cluster_.secret, record.run_id);
    run.plan.login_digests = prepare_client_logins(archive, run_key);
  }
  for (NodeIndex index = 0; index < topology_.size(); ++index) {
    all_nodes_.push_back(index);
    bindings_.push_back({index});
  }
  unbound_nodes_.insert(all_nodes_.begin(), all_nodes_.end());
  is_lost_.resize(cluster_.machines.size());
  machines_.resize(cluster_.machines.size());
  load_placement(abandoned_disks);
  last_assignment_ = get_first_assignment(get_launch_number(read_last_assignment(directory_)) + 1);
  write_last_assignment(directory_, last_assignment_);
  restore_timer_.schedule_periodic(kReplicaCheckPeriod);

  if (is_local()) {
    running_machines_.insert(0);
    machines_[0] = std::make_unique<Supervisor>(loop, NodeLaunch{run.plan, cluster_.secret, archive.get_directory()},
                                                Endpoint{}, [this](const auto& event) { handle_event(0, event); });
    loop.post_callback([this] { bind_nodes(0, all_nodes_); });
    return;
  }
  run.builds = read_archived_files(archive.get_builds_directory());
  run.inputs = read_archived_files(archive.get_directory() / kInputsDirectoryName);
  raise_descriptor_limit();
  update_placement();
  for (MachineIndex machine = 0; machine < cluster_.machines.size(); ++machine) connect_machine(machine);
}

void Deployment::check_health() const {
  if (!refusal_.empty()) throw InputError("{}", refusal_);
}

void Deployment::inject_fault(const InjectFault& fault) {
  if (const MachineIndex machine = placement_[fault.node_index]; !is_lost_[machine])
    machines_[machine]->handle_command(fault);
}

void Deployment::stop_nodes() {
  is_stopping_ = true;
  restore_timer_.cancel();
  broadcast_command(StopNodes{});
  std::erase_if(running_machines_, [this](MachineIndex machine) { return list_nodes(machine).empty(); });
  while (!running_machines_.empty()) loop_.run_once();
}

void Deployment::connect_machine(MachineIndex machine) {
  const MachineSpec& spec = cluster_.machines[machine];
  RemoteMachine::Handlers handlers{
      .on_connect = [this, machine] { handle_connection(machine); },
      .on_event = [this, machine](const MachineEvent& event) { handle_event(machine, event); },
      .on_refusal =
          [this, &spec, machine](const std::string& reason) {
            if (refusal_.empty() && !is_lost_[machine])
              refusal_ = fmt::format("machine {} refused the run: {}", spec.name, reason);
          },
      .on_loss = [this, machine] { handle_loss(machine); }};
  // A machine stops its nodes after one failure timeout without the launcher, so two never run the same node.
  const Duration loss_timeout = 2 * get_plan().record.spec.cluster.failure_timeout;
  machines_[machine] =
      std::make_unique<RemoteMachine>(loop_, spec, cluster_.secret, first_request_, loss_timeout, std::move(handlers));
}

void Deployment::handle_connection(MachineIndex machine) {
  // A lost machine takes part again once it answers a command, which shows that it accepts the run.
  if (is_lost_[machine]) return machines_[machine]->handle_command(BindNodes{});
  running_machines_.insert(machine);
  if (is_stopping_) return machines_[machine]->handle_command(StopNodes{});
  bind_nodes(machine, all_nodes_);
}

void Deployment::handle_event(MachineIndex machine, const MachineEvent& event) {
  // A machine that answers again can deliver old events of nodes that have moved.
  if (const auto node = get_event_node(event); node && placement_.at(*node) != machine) return;
  const auto* bound = std::get_if<NodesBound>(&event);
  if (bound != nullptr && is_lost_[machine]) {
    log_info("machine {} answers again", cluster_.machines[machine].name);
    is_lost_[machine] = false;
    handle_connection(machine);
  } else if (bound != nullptr) {
    for (const NodeBinding& binding : bound->bindings) {
      if (placement_.at(binding.node_index) != machine) continue;
      bindings_[binding.node_index] = binding;
      unbound_nodes_.erase(binding.node_index);
    }
    publish_addresses();
  } else if (std::holds_alternative<NodesStopped>(event)) {
    running_machines_.erase(machine);
  } else if (const auto* suspended = std::get_if<NodesSuspended>(&event)) {
    if (is_stopping_ || is_lost_[machine]) return;
    log_info("machine {} was without a lease for {} ms", cluster_.machines[machine].name,
             suspended->duration / kMillisecond);
    machines_[machine]->handle_command(ResumeNodes{list_nodes(machine)});
  } else {
    track_replica(event);
    on_event_(event);
  }
}

void Deployment::handle_loss(MachineIndex machine) {
  if (is_lost_[machine]) return;
  log_error("machine {} does not answer", cluster_.machines[machine].name);
  ++get_counter("machines_lost");
  is_lost_[machine] = true;
  running_machines_.erase(machine);
  if (is_stopping_) return;
  for (NodeIndex replica = 0; has_journal_ && is_replica(replica); ++replica) {
    if (placement_[replica] == machine) handle_lost_replica(replica);
  }
  const std::vector<NodeIndex> moved_nodes = update_placement();
  for (MachineIndex target = 0; target < machines_.size(); ++target) bind_nodes(target, moved_nodes);
  publish_addresses();
}

void Deployment::fail_over_nodes() {
  const Duration timeout = get_failover_timeout(get_plan().record.spec.cluster);
  std::vector<bool> is_excluded(machines_.size());
  std::vector<bool> has_expired(machines_.size());
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    const std::optional<Duration> silence = dynamic_cast<const RemoteMachine&>(*machines_[machine]).get_silence();
    is_excluded[machine] = is_lost_[machine] || !silence || *silence >= timeout / 2;
    has_expired[machine] = silence && *silence >= timeout;
  }
  std::vector<NodeIndex> nodes;
  std::ranges::copy_if(all_nodes_, std::back_inserter(nodes), [&](NodeIndex index) {
    return needs_lease(topology_[index].role) && has_expired[placement_[index]];
  });
  nodes = assign_machines(topology_, cluster_.machines, is_excluded, placement_, nodes);
  for (const NodeIndex index : nodes) {
    log_error("{} moves to {}, because its machine does not answer", topology_[index].name, get_machine_name(index));
    ++get_counter("node_failovers");
  }
  for (MachineIndex target = 0; target < machines_.size(); ++target) bind_nodes(target, nodes);
}

std::vector<NodeIndex> Deployment::list_nodes(MachineIndex machine) const {
  std::vector<NodeIndex> nodes;
  std::ranges::copy_if(all_nodes_, std::back_inserter(nodes),
                       [&](NodeIndex index) { return placement_[index] == machine; });
  return nodes;
}

void Deployment::bind_nodes(MachineIndex machine, std::span<const NodeIndex> candidates) {
  BindNodes command;
  for (const NodeIndex index : candidates) {
    if (placement_[index] != machine) continue;
    command.nodes.push_back(index);
    unbound_nodes_.insert(index);
    if (is_replica(index)) replicas_[index].state = ReplicaState::kStarting;
  }
  if (command.nodes.empty()) return;
  command.assignment = ++last_assignment_;
  machines_[machine]->handle_command(command);
}

// This also starts the nodes that have been bound since the last call.
void Deployment::publish_addresses() {
  if (!is_bound() || is_stopping_) return;
  has_journal_ = true;
  broadcast_command(SetAddresses{bindings_});
}

void Deployment::broadcast_command(const MachineCommand& command) {
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    if (!is_lost_[machine]) machines_[machine]->handle_command(command);
  }
}

// Once replicas may have started, only move_replica changes their machines.
std::vector<NodeIndex> Deployment::update_placement() {
  const auto first_index = static_cast<NodeIndex>(has_journal_ ? replicas_.size() : 0);
  std::vector<NodeIndex> placed_nodes = place_nodes(topology_, cluster_.machines, is_lost_, placement_, first_index);
  if (!has_journal_) save_placement();
  return placed_nodes;
}

}  // namespace lomond
