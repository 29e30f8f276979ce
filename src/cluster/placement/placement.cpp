#include "cluster/placement/placement.h"

namespace lomond {
namespace {

constexpr std::uint32_t kPlacementFormatVersion = 2;

bool has_peer(const std::vector<MachineIndex>& placement, NodeIndex replica, MachineIndex machine) {
  return std::ranges::any_of(get_peers(replica), [&](NodeIndex peer) { return placement[peer] == machine; });
}

std::ptrdiff_t count_colocated_peers(const std::vector<MachineSpec>& machines,
                                     const std::vector<MachineIndex>& placement, NodeIndex replica,
                                     MachineIndex machine) {
  return std::ranges::count_if(get_peers(replica),
                               [&](NodeIndex peer) { return is_same_machine(machines, placement[peer], machine); });
}

std::uint32_t read_placement_version(Decoder& decoder, const Path& path) {
  const auto version = decoder.read<std::uint32_t>();
  if (version == 0 || version > kPlacementFormatVersion) {
    throw Error("{} has format version {}; this program reads 1 to {}", path.string(), version,
                kPlacementFormatVersion);
  }
  return version;
}

}  // namespace

bool is_same_machine(const std::vector<MachineSpec>& machines, MachineIndex first, MachineIndex second) {
  if (first == kNoMachine || second == kNoMachine) return false;
  return first == second ||
         (machines[first].shared_address && machines[first].shared_address == machines[second].shared_address);
}

std::vector<double> sum_loads(const std::vector<NodeSpec>& topology, const std::vector<MachineIndex>& placement,
                              std::size_t machine_count) {
  std::vector<double> loads(machine_count);
  for (NodeIndex index = 0; index < topology.size(); ++index) {
    if (placement[index] != kNoMachine) loads[placement[index]] += topology[index].load;
  }
  return loads;
}

std::vector<NodeIndex> assign_machines(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                       const std::vector<bool>& is_excluded, std::vector<MachineIndex>& placement,
                                       std::vector<NodeIndex> nodes) {
  std::ranges::sort(nodes, {}, [&](NodeIndex index) {
    const NodeSpec& node = topology[index];
    return std::tuple(node.role != Role::kJournal, node.live_host.has_value(), -node.load, index);
  });
  std::vector<double> loads = sum_loads(topology, placement, machines.size());
  std::vector<NodeIndex> placed_nodes;
  for (const NodeIndex index : nodes) {
    const NodeSpec& node = topology[index];
    const bool prefer_spare = placement[index] != kNoMachine;
    const MachineIndex host_machine = node.live_host ? placement[*node.live_host] : kNoMachine;
    std::optional<std::tuple<std::ptrdiff_t, bool, bool, double, MachineIndex>> best;
    for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
      if (is_excluded[machine] || !machines[machine].has_role(node.role)) continue;
      if (node.role == Role::kJournal && has_peer(placement, index, machine)) continue;
      const std::ptrdiff_t peer_count =
          node.role == Role::kJournal ? count_colocated_peers(machines, placement, index, machine) : 0;
      const std::tuple rank{peer_count, machine != host_machine, machines[machine].is_spare != prefer_spare,
                            (loads[machine] + node.load) / machines[machine].core_count, machine};
      if (!best || rank < *best) best = rank;
    }
    if (!best) continue;
    placement[index] = std::get<MachineIndex>(*best);
    loads[placement[index]] += node.load;
    placed_nodes.push_back(index);
  }
  return placed_nodes;
}

std::vector<NodeIndex> place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                                   const std::vector<bool>& is_lost, std::vector<MachineIndex>& placement,
                                   NodeIndex first_index) {
  placement.resize(topology.size(), kNoMachine);
  const auto needs_machine = [&](NodeIndex index) {
    return placement[index] == kNoMachine || is_lost[placement[index]];
  };
  std::vector<NodeIndex> nodes;
  for (NodeIndex index = first_index; index < topology.size(); ++index) {
    if (needs_machine(index)) nodes.push_back(index);
  }
  assign_machines(topology, machines, is_lost, placement, nodes);
  if (const auto unplaced = std::ranges::find_if(nodes, needs_machine); unplaced != nodes.end()) {
    const NodeSpec& node = topology[*unplaced];
    throw Error("no reachable machine can run {}{}; check the roles, that `lomond node` runs, and the secret",
                node.name, node.role == Role::kJournal ? " (each replica of a group needs its own machine)" : "");
  }
  return nodes;
}

std::optional<MachineIndex> find_replica_machine(const std::vector<NodeSpec>& topology,
                                                 const std::vector<MachineSpec>& machines,
                                                 const std::vector<bool>& is_excluded,
                                                 const std::vector<MachineIndex>& placement, NodeIndex replica,
                                                 bool accepts_any_machine) {
  const std::vector<double> loads = sum_loads(topology, placement, machines.size());
  std::vector<std::tuple<bool, bool, bool, double, MachineIndex>> ranks;
  for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
    const std::ptrdiff_t peer_count = count_colocated_peers(machines, placement, replica, machine);
    const bool is_shared = peer_count > 0;
    const bool lacks_role = !machines[machine].has_role(Role::kJournal);
    if (is_excluded[machine] || peer_count == 2 || (!accepts_any_machine && (is_shared || lacks_role))) continue;
    ranks.emplace_back(is_shared, lacks_role, !machines[machine].is_spare, loads[machine], machine);
  }
  if (ranks.empty()) return std::nullopt;
  return std::get<MachineIndex>(std::ranges::min(ranks));
}

void write_placement(const Path& run_directory, const std::vector<MachineSpec>& machines,
                     const StoredPlacement& placement) {
  std::vector<std::string> names(placement.machines.size());
  std::ranges::transform(placement.machines, names.begin(),
                         [&](MachineIndex machine) { return machines[machine].name; });
  replace_file_durably(run_directory / kPlacementFile,
                       to_text(encode_value(kPlacementFormatVersion, names, placement.unrecovered_replicas)));
}

std::optional<StoredPlacement> read_placement(const Path& run_directory, const std::vector<MachineSpec>& machines,
                                              std::size_t replica_count) {
  const Path path = run_directory / kPlacementFile;
  if (!std::filesystem::exists(path)) return std::nullopt;
  const std::string content = read_file(path);
  Decoder decoder(to_bytes(content));
  const std::uint32_t version = read_placement_version(decoder, path);
  StoredPlacement placement;
  for (const std::string& name : decoder.read<std::vector<std::string>>()) {
    const auto machine = std::ranges::find(machines, name, &MachineSpec::name);
    placement.machines.push_back(machine == machines.end() ? kNoMachine : machine - machines.begin());
  }
  if (version >= 2) decoder.read_into(placement.unrecovered_replicas);
  if (placement.machines.size() != replica_count || !decoder.is_at_end()) {
    throw Error("{} is damaged: it does not describe exactly {} replicas", path.string(), replica_count);
  }
  return placement;
}

std::vector<std::string> read_replica_machine_names(const Path& run_directory) try {
  const std::string content = read_file(run_directory / kPlacementFile);
  Decoder decoder(to_bytes(content));
  read_placement_version(decoder, run_directory / kPlacementFile);
  return decoder.read<std::vector<std::string>>();
} catch (const Error&) {
  return {};
}

}  // namespace lomond
