#include "cluster/deployment.h"

#include "base/log.h"
#include "cluster/credentials.h"
#include "cluster/remote_machine.h"
#include "cluster/supervisor.h"

namespace lomond {
namespace {

constexpr std::uint32_t kPlacementFormatVersion = 2;

ClusterFile make_local_cluster() { return {generate_key(), false, 0, {{"localhost"}}}; }

std::vector<ArchivedFile> read_archived_files(const Path& directory) {
  std::vector<ArchivedFile> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    files.push_back({entry.path().filename(), read_file(entry.path())});
  }
  return files;
}

}  // namespace

Endpoint choose_multicast_group(std::uint64_t run_id) {
  return {0xEFFF0000 | static_cast<std::uint32_t>(run_id % 0xFF00),
          static_cast<std::uint16_t>(20'000 + (run_id >> 32) % 10'000)};
}

Deployment::Deployment(EventLoop& loop, const RunArchive& archive, Scope scope, Machine::EventHandler on_event)
    : loop_(loop),
      placement_path_(archive.get_directory() / "placement.bin"),
      on_event_(std::move(on_event)),
      topology_(build_topology(archive.get_record())) {
  const RunRecord& record = archive.get_record();
  const bool is_local = record.cluster_file.empty();
  cluster_ = is_local ? make_local_cluster() : load_cluster_file(record.cluster_file);
  OpenRun& run =
      greeting_.emplace<OpenRun>(OpenRun{{record, choose_multicast_group(record.run_id), cluster_.multicast_ttl}});
  run.plan.record.spec.cluster.is_unicast |= cluster_.is_unicast;
  run.plan.record.spec.text.clear();
  if (record.kind == RunKind::kServe && scope == Scope::kAllNodes) {
    const SecretKey run_key = is_local ? cluster_.secret : derive_run_key(cluster_.secret, record.run_id);
    run.plan.login_digests = prepare_client_logins(archive, run_key);
  }
  if (scope == Scope::kJournalOnly) topology_.resize(get_node_index(record.spec.cluster, Role::kCoordinator, 0));
  for (NodeIndex index = 0; index < topology_.size(); ++index) all_nodes_.push_back(index);
  unbound_nodes_.insert(all_nodes_.begin(), all_nodes_.end());
  bindings_.resize(topology_.size());
  is_lost_.resize(cluster_.machines.size());

  if (is_local) {
    placement_.resize(topology_.size());
    running_machines_.insert(0);
    machines_.push_back(
        std::make_unique<Supervisor>(loop, NodeLaunch{run.plan, cluster_.secret, archive.get_directory()}, Endpoint{},
                                     [this](const auto& event) { handle_event(0, event); }));
    loop.post_callback([this] { bind_nodes(0, all_nodes_); });
    return;
  }
  if (scope == Scope::kAllNodes) {
    run.builds = read_archived_files(archive.get_builds_directory());
    run.inputs = read_archived_files(archive.get_directory() / kInputsDirectoryName);
  }
  raise_descriptor_limit();
  load_placement();
  update_placement();
  for (MachineIndex machine = 0; machine < cluster_.machines.size(); ++machine) connect_machine(machine);
}

void Deployment::check_health() const {
  if (!refusal_.empty()) throw InputError("{}", refusal_);
}

void Deployment::inject_fault(const InjectFault& fault) {
  machines_[placement_[fault.node_index]]->handle_command(fault);
}

void Deployment::stop_nodes() {
  is_stopping_ = true;
  broadcast_command(StopNodes{});
  while (!running_machines_.empty()) loop_.run_once();
}

void Deployment::connect_machine(MachineIndex machine) {
  const MachineSpec& spec = cluster_.machines[machine];
  RemoteMachine::Handlers handlers{
      .on_connect =
          [this, machine] {
            running_machines_.insert(machine);
            if (is_stopping_) return machines_[machine]->handle_command(StopNodes{});
            bind_nodes(machine, all_nodes_);
          },
      .on_event = [this, machine](const MachineEvent& event) { handle_event(machine, event); },
      .on_refusal =
          [this, &spec](const std::string& reason) {
            if (refusal_.empty()) refusal_ = fmt::format("machine {} refused the run: {}", spec.name, reason);
          },
      .on_loss = [this, machine] { handle_loss(machine); }};
  // A machine stops its nodes after one failure timeout without the launcher, so two never run the same node.
  const Duration loss_timeout = 2 * get_plan().record.spec.cluster.failure_timeout;
  machines_.push_back(
      std::make_unique<RemoteMachine>(loop_, spec, cluster_.secret, greeting_, loss_timeout, std::move(handlers)));
}

void Deployment::handle_event(MachineIndex machine, const MachineEvent& event) {
  if (const auto* bound = std::get_if<NodesBound>(&event)) {
    for (const NodeBinding& binding : bound->bindings) {
      bindings_.at(binding.node_index) = binding;
      unbound_nodes_.erase(binding.node_index);
    }
    if (!is_bound() || is_stopping_) return;
    has_journal_ = true;
    broadcast_command(SetAddresses{bindings_});
  } else if (std::holds_alternative<NodesStopped>(event)) {
    running_machines_.erase(machine);
  } else {
    const auto* report = std::get_if<NodeReport>(&event);
    if (report != nullptr && report->status.is_ready && std::erase(unrecovered_replicas_, report->node_index) > 0) {
      save_placement();
    }
    on_event_(event);
  }
}

void Deployment::handle_loss(MachineIndex machine) {
  log_error("machine {} does not answer", cluster_.machines[machine].name);
  ++get_counter("machines_lost");
  is_lost_[machine] = true;
  machines_[machine].reset();
  running_machines_.erase(machine);
  if (is_stopping_) return;
  if (has_journal_) check_replica_moves(machine);
  const std::vector<NodeIndex> moved_nodes = update_placement();
  for (MachineIndex target = 0; target < machines_.size(); ++target) bind_nodes(target, moved_nodes);
}

// A move abandons a disk. Each of its commits is then only certain to be on one of the two peers.
void Deployment::check_replica_moves(MachineIndex lost_machine) const {
  for (NodeIndex replica = 0; is_replica(replica); ++replica) {
    if (placement_[replica] != lost_machine) continue;
    for (const NodeIndex offset : {1, 2}) {
      const NodeIndex peer = replica / 3 * 3 + (replica + offset) % 3;
      const auto* machine = dynamic_cast<const RemoteMachine*>(machines_[placement_[peer]].get());
      const bool has_recovered = std::ranges::count(unrecovered_replicas_, peer) == 0;
      if (has_recovered && machine != nullptr && machine->is_responsive()) continue;
      throw Error("moving {} could lose commits, because {} on {} {}; restore {} and repeat the command",
                  topology_[replica].name, topology_[peer].name, get_machine_name(peer),
                  has_recovered ? "does not answer either" : "has not recovered yet", get_machine_name(replica));
    }
  }
}

void Deployment::bind_nodes(MachineIndex machine, std::span<const NodeIndex> candidates) {
  BindNodes command;
  std::ranges::copy_if(candidates, std::back_inserter(command.nodes),
                       [&](NodeIndex index) { return placement_[index] == machine; });
  unbound_nodes_.insert(command.nodes.begin(), command.nodes.end());
  if (!command.nodes.empty()) machines_[machine]->handle_command(command);
}

void Deployment::broadcast_command(const MachineCommand& command) {
  for (const auto& machine : machines_) {
    if (machine) machine->handle_command(command);
  }
}

std::vector<NodeIndex> Deployment::update_placement() {
  std::vector<NodeIndex> placed_nodes = place_nodes(topology_, cluster_.machines, is_lost_, placement_);
  std::ranges::copy_if(placed_nodes, std::back_inserter(unrecovered_replicas_),
                       [this](NodeIndex index) { return has_journal_ && is_replica(index); });
  if (!placed_nodes.empty()) save_placement();
  return placed_nodes;
}

// Records the machines of the replicas, because a resumed run and later readers need their disks.
void Deployment::save_placement() const {
  std::vector<std::string> names;
  for (NodeIndex index = 0; is_replica(index); ++index) names.push_back(get_machine_name(index));
  replace_file_durably(placement_path_, to_text(encode_value(kPlacementFormatVersion, names, unrecovered_replicas_)));
}

void Deployment::load_placement() {
  if (!std::filesystem::exists(placement_path_)) return;
  const std::string content = read_file(placement_path_);
  Decoder decoder(to_bytes(content));
  const auto version = decoder.read<std::uint32_t>();
  if (version == 0 || version > kPlacementFormatVersion)
    throw Error("{} has an unknown version", placement_path_.string());
  for (const std::string& name : decoder.read<std::vector<std::string>>()) {
    const auto machine = std::ranges::find(cluster_.machines, name, &MachineSpec::name);
    placement_.push_back(machine == cluster_.machines.end() ? kNoMachine : machine - cluster_.machines.begin());
  }
  if (version >= 2) decoder.read_into(unrecovered_replicas_);
  has_journal_ = true;
}

}  // namespace lomond
