#include "cluster/placement/placement.h"

namespace lomond {
namespace {

constexpr std::uint32_t kPlacementFormatVersion = 2;

std::array<MachineIndex, 2> get_peer_machines(const std::vector<MachineIndex>& placement, NodeIndex replica) {
  return {placement[get_peers(replica)[0]], placement[get_peers(replica)[1]]};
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

std::vector<double> sum_loads(const std::vector<NodeSpec>& topology, const std::vector<MachineIndex>& placement,
                              std::size_t machine_count) {
  std::vector<double> loads(machine_count);
  for (NodeIndex index = 0; index < topology.size(); ++index) {
    if (placement[index] != kNoMachine) loads[placement[index]] += topology[index].load;
  }
  return loads;
}

void place_nodes(const std::vector<NodeSpec>& topology, const std::vector<MachineSpec>& machines,
                 std::vector<MachineIndex>& placement, std::vector<NodeIndex> nodes) {
  std::erase_if(nodes, [&](NodeIndex index) { return placement[index] != kNoMachine; });
  std::ranges::sort(nodes, {}, [&](NodeIndex index) {
    const NodeSpec& node = topology[index];
    return std::tuple(node.role != Role::kJournal, node.live_host.has_value(), -node.load, index);
  });
  std::vector<double> loads = sum_loads(topology, placement, machines.size());
  const FailureDomains domains(machines, Role::kJournal);
  for (const NodeIndex index : nodes) {
    const NodeSpec& node = topology[index];
    const MachineIndex host_machine = node.live_host ? placement[*node.live_host] : kNoMachine;
    const auto peers =
        node.role == Role::kJournal ? get_peer_machines(placement, index) : std::array{kNoMachine, kNoMachine};
    std::optional<std::tuple<int, bool, bool, DomainOverlap, double, bool, MachineIndex>> best;
    for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
      const MachineSpec& spec = machines[machine];
      if (!spec.has_role(node.role) || std::ranges::count(peers, machine) > 0) continue;
      const DomainOverlap overlap = domains.count_overlap(machine, peers);
      const std::tuple rank{overlap.machine_count,
                            machine != host_machine,
                            spec.is_standby(),
                            overlap,
                            (spec.other_load + loads[machine] + node.load) / spec.core_count,
                            spec.has_role(Role::kHost),
                            machine};
      if (!best || rank < *best) best = rank;
    }
    if (!best) {
      throw Error("no reachable machine can run {}{}; check the roles, that `lomond node` runs, and the secret",
                  node.name, node.role == Role::kJournal ? " (each replica of a group needs its own machine)" : "");
    }
    placement[index] = std::get<MachineIndex>(*best);
    loads[placement[index]] += node.load;
  }
}

std::optional<MachineIndex> find_replica_machine(const std::vector<MachineSpec>& machines,
                                                 const std::vector<bool>& is_excluded, const std::vector<double>& loads,
                                                 std::array<MachineIndex, 2> peer_machines, bool accepts_any_machine) {
  const FailureDomains domains(machines, Role::kJournal);
  std::vector<std::tuple<bool, bool, DomainOverlap, bool, double, MachineIndex>> ranks;
  for (MachineIndex machine = 0; machine < machines.size(); ++machine) {
    const DomainOverlap overlap = domains.count_overlap(machine, peer_machines);
    const bool is_shared = overlap.machine_count > 0;
    const bool lacks_role = !machines[machine].has_role(Role::kJournal);
    if (is_excluded[machine] || overlap.machine_count == 2 || (!accepts_any_machine && (is_shared || lacks_role)))
      continue;
    ranks.emplace_back(is_shared, lacks_role, overlap, !machines[machine].is_standby(), loads[machine], machine);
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
