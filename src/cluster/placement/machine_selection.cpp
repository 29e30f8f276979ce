#include "cluster/placement/machine_selection.h"

#include <algorithm>
#include <map>
#include <set>

namespace lomond {
namespace {

bool is_host_machine(const MachineSpec& machine) { return !machine.is_spare && machine.has_role(Role::kHost); }

// Neighbours in the cluster file often share a rack. Any prefix of this order is spread evenly over the file.
std::uint32_t get_spread_rank(MachineIndex index) { return index * 0x9E3779B9U; }

}  // namespace

std::size_t count_host_machines(std::span<const MachineSpec> machines) {
  return std::ranges::count_if(machines, is_host_machine);
}

void select_host_machines(std::vector<MachineSpec>& machines, std::size_t count,
                          std::span<const MachineIndex> replica_machines) {
  const std::size_t host_count = count_host_machines(machines);
  const std::set<MachineIndex> replicas(replica_machines.begin(), replica_machines.end());
  std::map<std::vector<Role>, std::vector<MachineIndex>> indices_by_roles;
  for (MachineIndex index = 0; index < machines.size(); ++index) {
    if (is_host_machine(machines[index])) indices_by_roles[machines[index].roles].push_back(index);
  }
  for (auto& [roles, indices] : indices_by_roles) {
    std::ranges::sort(indices, {}, [&](MachineIndex index) {
      const MachineSpec& machine = machines[index];
      return std::tuple(!replicas.contains(index), machine.other_load / machine.core_count, get_spread_rank(index));
    });
    std::map<std::string, std::size_t> zone_sizes;
    std::map<MachineIndex, std::size_t> zone_ranks;
    for (const MachineIndex index : indices) {
      const MachineSpec& machine = machines[index];
      zone_ranks[index] = machine.is_absent ? SIZE_MAX : machine.zone.empty() ? 0 : zone_sizes[machine.zone]++;
    }
    std::ranges::stable_sort(indices, {}, [&](MachineIndex index) { return zone_ranks[index]; });
    const std::size_t share = (indices.size() * std::min(count, host_count) + host_count - 1) / host_count;
    for (std::size_t rank = std::max<std::size_t>(share, kGroupSize); rank < indices.size(); ++rank)
      machines[indices[rank]].is_spare = !replicas.contains(indices[rank]);
  }
}

}  // namespace lomond
