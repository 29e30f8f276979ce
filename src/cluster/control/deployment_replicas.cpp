// The part of Deployment that decides when a replica may leave its disk, and restores each group's third copy.
#include "base/log.h"
#include "base/suggestion.h"
#include "cluster/control/deployment.h"
#include "cluster/control/remote_machine.h"

namespace lomond {

const std::string& Deployment::get_disk_name(NodeIndex replica) const {
  return is_local() ? topology_[replica].name : get_machine_name(replica);
}

void Deployment::load_placement(std::span<const std::string> abandoned_disks) {
  const std::optional<StoredPlacement> stored = read_placement(directory_, cluster_.machines, replicas_.size());
  if (stored) {
    std::ranges::copy(stored->machines, placement_.begin());
    unrecovered_replicas_ = stored->unrecovered_replicas;
  }
  has_journal_ = is_local() ? std::filesystem::exists(directory_ / "journal") : stored.has_value();
  if (!has_journal_) {
    if (!abandoned_disks.empty()) throw InputError("--abandon-disk applies only to a run that is resumed");
    return;
  }
  const std::set<NodeIndex> named_replicas = find_abandoned_replicas(abandoned_disks);
  for (NodeIndex replica = 0; is_replica(replica); ++replica) {
    if (named_replicas.contains(replica) || placement_[replica] == kNoMachine) abandon_disk(replica);
  }
}

void Deployment::save_placement() const {
  const std::vector<MachineIndex> machines(placement_.begin(), placement_.begin() + std::ssize(replicas_));
  write_placement(directory_, cluster_.machines, {machines, unrecovered_replicas_});
}

std::set<NodeIndex> Deployment::find_abandoned_replicas(std::span<const std::string> disk_names) const {
  std::vector<std::string> known_names;
  std::set<NodeIndex> replicas;
  for (NodeIndex replica = 0; is_replica(replica); ++replica) {
    if (is_local()) known_names.push_back(get_disk_name(replica));
    if (placement_[replica] != kNoMachine && std::ranges::count(disk_names, get_disk_name(replica)) > 0) {
      replicas.insert(replica);
    }
  }
  if (!is_local()) std::ranges::transform(cluster_.machines, std::back_inserter(known_names), &MachineSpec::name);
  for (const std::string& name : disk_names) {
    if (std::ranges::count(known_names, name) > 0) continue;
    throw InputError("--abandon-disk: there is no {} '{}'{}", is_local() ? "replica" : "machine", name,
                     suggest_or_list_names(name, known_names));
  }
  for (const NodeIndex replica : replicas) {
    for (const NodeIndex peer : get_peers(replica)) {
      if (!replicas.contains(peer) && has_recovered(peer) && placement_[peer] != kNoMachine) continue;
      throw InputError("abandoning the disk of {} could lose commits, because the disk of {} is abandoned too",
                       topology_[replica].name, topology_[peer].name);
    }
  }
  return replicas;
}

// Recovery needs all three replicas, so this one goes to any machine rather than to none.
void Deployment::abandon_disk(NodeIndex replica) {
  replicas_[replica].accepts_any_machine = true;
  if (!is_local() && placement_[replica] != kNoMachine) replicas_[replica].failed_machines.insert(placement_[replica]);
  const std::optional<MachineIndex> target = find_move_target(replica);
  if (!target) throw InputError("the cluster has no other machine for {}", topology_[replica].name);
  move_replica(replica, *target);
  const Path disk = directory_ / "journal" / topology_[replica].name;
  if (!is_local() || !std::filesystem::exists(std::filesystem::symlink_status(disk))) return;
  const Path new_path = fmt::format("{}.abandoned-{}", disk.string(), get_monotonic_time());
  std::filesystem::rename(disk, new_path);
  log_info("renamed {} to {}", disk.string(), new_path.string());
}

// A machine counts as reachable until it has missed heartbeats.
bool Deployment::is_reachable(MachineIndex machine) const {
  const auto* remote = dynamic_cast<const RemoteMachine*>(machines_[machine].get());
  return !is_lost_[machine] && (remote == nullptr || remote->is_responsive());
}

// A move abandons a disk. Each of its commits is then only certain to be on one of the two peers.
void Deployment::check_peers(NodeIndex lost_replica) const {
  for (const NodeIndex peer : get_peers(lost_replica)) {
    const char* problem = nullptr;
    if (!is_reachable(placement_[peer])) problem = "does not answer either";
    if (replicas_[peer].has_failed) problem = "has failed too";
    if (!has_recovered(peer)) problem = "has not recovered yet";
    if (problem == nullptr) continue;
    throw Error("moving {} could lose commits, because {} on {} {}; restore {} and repeat the command",
                topology_[lost_replica].name, topology_[peer].name, get_machine_name(peer), problem,
                get_machine_name(lost_replica));
  }
}

void Deployment::handle_lost_replica(NodeIndex replica) {
  check_peers(replica);
  if (const std::optional<MachineIndex> target = find_move_target(replica)) {
    move_replica(replica, *target);
    bind_nodes(*target, {&replica, 1});
    return;
  }
  unbound_nodes_.erase(replica);
  handle_event(placement_[replica],
               NodeExited{replica, fmt::format("machine {} does not answer", get_machine_name(replica)), true});
}

void Deployment::track_replica(const MachineEvent& event) {
  if (const auto* report = std::get_if<NodeReport>(&event); report != nullptr && is_replica(report->node_index)) {
    if (!report->status.is_ready) return;
    Replica& replica = replicas_[report->node_index];
    if (replica.state == ReplicaState::kRetiring) return;
    replica.state = ReplicaState::kReady;
    replica.has_failed = false;
    replica.accepts_any_machine = false;
    if (std::erase(unrecovered_replicas_, report->node_index) > 0) save_placement();
  } else if (const auto* exited = std::get_if<NodeExited>(&event);
             exited != nullptr && is_replica(exited->node_index)) {
    Replica& replica = replicas_[exited->node_index];
    replica.state = exited->is_final ? ReplicaState::kStopped : ReplicaState::kStarting;
    if (!exited->is_final) return;
    replica.has_failed = true;
    replica.retry_time = get_monotonic_time() + get_plan().record.spec.cluster.failure_timeout / 2;
    if (const MachineIndex machine = placement_[exited->node_index]; !is_lost_[machine])
      replica.failed_machines.insert(machine);
  }
}

void Deployment::restore_replica(NodeIndex index) {
  Replica& replica = replicas_[index];
  const MachineIndex machine = placement_[index];
  const auto peers = get_peers(index);
  const bool is_colocated = std::ranges::any_of(peers, [&](NodeIndex peer) { return placement_[peer] == machine; });
  const bool is_stopped = replica.state == ReplicaState::kStopped;
  if (!is_stopped && (replica.state != ReplicaState::kReady || !is_colocated)) return;

  const auto is_ready = [&](NodeIndex peer) {
    return replicas_[peer].state == ReplicaState::kReady && is_reachable(placement_[peer]);
  };
  const MachineIndex target =
      std::ranges::all_of(peers, is_ready) ? find_move_target(index).value_or(kNoMachine) : kNoMachine;
  if (target != kNoMachine && is_stopped) {
    move_replica(index, target);
    bind_nodes(target, {&index, 1});
  } else if (target != kNoMachine) {
    // It moves after its exit, so that two machines never run it.
    replica.state = ReplicaState::kRetiring;
    machines_[machine]->handle_command(RetireNode{index});
  } else if (is_stopped && !is_lost_[machine] && get_monotonic_time() >= replica.retry_time) {
    replica.state = ReplicaState::kStarting;
    machines_[machine]->handle_command(RestartNode{index});
  }
}

std::optional<MachineIndex> Deployment::find_move_target(NodeIndex replica) const {
  std::vector<bool> is_excluded(machines_.size());
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    is_excluded[machine] = !is_reachable(machine) || replicas_[replica].failed_machines.contains(machine);
  }
  return find_replica_machine(topology_, cluster_.machines, is_excluded, placement_, replica,
                              replicas_[replica].accepts_any_machine);
}

void Deployment::move_replica(NodeIndex replica, MachineIndex target) {
  log_info("{} starts on {} without its former disk", topology_[replica].name, cluster_.machines[target].name);
  placement_[replica] = target;
  if (has_recovered(replica)) unrecovered_replicas_.push_back(replica);
  // Replicas whose machines have left the cluster file are saved together, when each has a machine again.
  if (std::ranges::count(std::span(placement_).first(replicas_.size()), kNoMachine) == 0) save_placement();
}

}  // namespace lomond
