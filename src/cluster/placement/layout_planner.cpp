#include "cluster/placement/layout_planner.h"

#include <set>

namespace lomond {
namespace {

// These bound the connections of a gateway and of the sequencer, whatever the machine count.
constexpr std::size_t kMaxDefaultEngineCount = 64;
constexpr std::size_t kMaxDefaultGroupCount = 64;
// A group's load follows the number of machines that send it rounds. See journal/measurements/small-machines.md.
constexpr std::size_t kMachinesPerGroup = 12;
constexpr std::size_t kMinHostsPerGroup = 4;
constexpr std::size_t kCoresPerEngine = 4;
constexpr std::size_t kCoresPerGateway = 4;

// Returns the spares only if no other machine has the role.
std::vector<MachineIndex> find_machines(const std::vector<MachineSpec>& machines, Role role) {
  for (const bool is_spare : {false, true}) {
    std::vector<MachineIndex> indices;
    for (MachineIndex index = 0; index < machines.size(); ++index) {
      if (machines[index].is_spare == is_spare && machines[index].has_role(role)) indices.push_back(index);
    }
    if (!indices.empty()) return indices;
  }
  throw Error("no machine can run {0}-0, because none has the role '{0}'", get_name(role));
}

std::size_t sum_cores(const std::vector<MachineSpec>& machines, const std::vector<MachineIndex>& indices) {
  std::size_t core_count = 0;
  for (const MachineIndex index : indices) core_count += machines[index].core_count;
  return core_count;
}

void set_service_counts(RunSpec& spec, RunKind kind, const std::vector<MachineSpec>& machines) {
  const std::vector<MachineIndex> engine_machines = find_machines(machines, Role::kEngine);
  set_default(spec.cluster.engines,
              std::max(engine_machines.size(), sum_cores(machines, engine_machines) / kCoresPerEngine), 2,
              kMaxDefaultEngineCount);

  const std::vector<MachineIndex> journal_machines = find_machines(machines, Role::kJournal);
  const std::size_t dedicated_count = std::ranges::count_if(
      journal_machines, [&](MachineIndex index) { return !machines[index].has_role(Role::kHost); });
  const std::size_t group_count = std::max(dedicated_count / kGroupSize, machines.size() / kMachinesPerGroup);
  const std::size_t host_count = std::min(machines.size() - dedicated_count, spec.strategies.size());
  set_default(spec.cluster.journal_groups,
              std::min({group_count, journal_machines.size() / kGroupSize, host_count / kMinHostsPerGroup}), 1,
              kMaxDefaultGroupCount);

  if (kind == RunKind::kServe)
    set_default(spec.cluster.gateways, std::min(find_machines(machines, Role::kGateway).size(), spec.sessions.size()));
}

class LayoutPlanner {
 public:
  LayoutPlanner(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                const std::vector<MachineIndex>& replica_machines)
      : spec_(spec),
        kind_(kind),
        requested_shape_(spec.cluster),
        machines_(cluster.machines),
        model_(spec.strategies, profile),
        placed_replica_count_(replica_machines.size()),
        layout_{{}, replica_machines} {}

  NodePlan plan_nodes() {
    apply_default_shape(spec_);
    if (kind_ == RunKind::kParity && requested_shape_.hosts == 0) {
      plan_host_per_machine();
    } else if (kind_ == RunKind::kParity) {
      assign_hosts(std::vector<HostCapacity>(std::min<std::size_t>(requested_shape_.hosts, spec_.strategies.size())));
    }
    update_topology();
    place_remaining_nodes();
    return layout_;
  }

 private:
  NodeIndex count_service_nodes() const { return get_node_index(spec_.cluster, Role::kGateway, 0); }

  // A first assignment gives a topology, in which the replicas and the sequencer take their cores. A second one fills
  // the cores that remain.
  void plan_host_per_machine() {
    constexpr std::size_t kNodesPerHost = 5;  // Three paths, a publisher and a gateway.
    std::vector<MachineIndex> host_machines = find_machines(machines_, Role::kHost);
    const std::size_t other_count = count_service_nodes() + requested_shape_.gateways;
    while (host_machines.size() > 1 && other_count + kNodesPerHost * host_machines.size() > kMaxNodeCount)
      host_machines.pop_back();
    std::vector<HostCapacity> capacities(host_machines.size());
    for (std::size_t index = 0; index < capacities.size(); ++index)
      capacities[index].core_count = machines_[host_machines[index]].core_count;
    assign_hosts(capacities);
    update_topology();
    layout_.topology.resize(get_node_index(spec_.cluster, Role::kEngine, 0));
    place_remaining_nodes();

    capacities = find_remaining_capacities(host_machines);
    std::vector<MachineIndex> used_machines;
    for (const std::uint32_t index : assign_hosts(capacities)) used_machines.push_back(host_machines[index]);
    update_topology();
    place_engines(used_machines);
    for (const NodeSpec& node : std::span(layout_.topology).subspan(count_service_nodes())) {
      const bool is_host = node.role == Role::kHost;
      layout_.placement.push_back(is_host ? used_machines[node.role_index % used_machines.size()] : kNoMachine);
    }
  }

  // Every session waits for the replicas and the sequencer, so each has a core to itself if that leaves the hosts most
  // of theirs. Removes the machines that have no core left.
  std::vector<HostCapacity> find_remaining_capacities(std::vector<MachineIndex>& host_machines) const {
    std::vector<MachineSpec> remainders = machines_;
    for (NodeIndex index = 0; index < layout_.topology.size(); ++index) {
      const MachineIndex machine = layout_.placement[index];
      if (machine == kNoMachine || layout_.topology[index].role == Role::kCoordinator) continue;
      remainders[machine].core_count -= std::min(remainders[machine].core_count, 1U);
    }
    std::vector<double> loads(machines_.size());
    if (2 * sum_cores(remainders, host_machines) <= sum_cores(machines_, host_machines)) {
      remainders = machines_;
      loads = sum_loads(layout_.topology, layout_.placement, machines_.size());
    }
    std::erase_if(host_machines, [&](MachineIndex machine) { return remainders[machine].core_count == 0; });
    std::vector<HostCapacity> capacities(host_machines.size());
    std::ranges::transform(host_machines, capacities.begin(), [&](MachineIndex machine) {
      return HostCapacity{static_cast<double>(remainders[machine].core_count), loads[machine]};
    });
    return capacities;
  }

  // An engine matches the orders of its own machine without a packet, so engines go where the most steps are.
  void place_engines(const std::vector<MachineIndex>& host_machines) {
    std::vector<double> step_shares(machines_.size());
    for (std::uint32_t index = 0; index < spec_.strategies.size(); ++index) {
      step_shares[host_machines[*spec_.strategies[index].host_index]] += model_.get_step_factor(index);
    }
    const std::vector<MachineIndex> engine_machines = find_machines(machines_, Role::kEngine);
    std::vector<double> engine_counts(machines_.size());
    for (std::uint32_t index = 0; index < spec_.cluster.engines; ++index) {
      const MachineIndex machine = std::ranges::min(engine_machines, {}, [&](MachineIndex candidate) {
        return std::tuple(step_shares[candidate] == 0, engine_counts[candidate] / machines_[candidate].core_count,
                          -step_shares[candidate]);
      });
      ++engine_counts[machine];
      layout_.placement.push_back(machine);
    }
  }

  // Sets the host and gateway counts and each strategy's host. Returns each host's index into `capacities`.
  std::vector<std::uint32_t> assign_hosts(const std::vector<HostCapacity>& capacities) {
    const std::vector<std::uint32_t> indices = model_.assign_strategies(capacities, requested_shape_.hosts != 0);
    const std::set distinct_indices(indices.begin(), indices.end());
    std::vector used_indices(distinct_indices.begin(), distinct_indices.end());
    for (std::size_t index = 0; index < indices.size(); ++index)
      spec_.strategies[index].host_index =
          std::ranges::lower_bound(used_indices, indices[index]) - used_indices.begin();

    const std::size_t host_count = used_indices.size();
    const std::vector<MachineIndex> host_machines = find_machines(machines_, Role::kHost);
    const std::size_t core_count = sum_cores(machines_, host_machines) / std::max(host_count, host_machines.size());
    const std::size_t free_count =
        kMaxNodeCount - std::min<std::size_t>(count_service_nodes() + 4 * host_count, kMaxNodeCount);
    const std::size_t gateways_per_host =
        std::min(core_count / kCoresPerGateway, std::min(spec_.strategies.size(), free_count) / host_count);
    spec_.cluster.hosts = host_count;
    spec_.cluster.gateways = requested_shape_.gateways;
    set_default(spec_.cluster.gateways, gateways_per_host * host_count, host_count);
    return used_indices;
  }

  void update_topology() {
    layout_.topology = build_topology(spec_, kind_);
    model_.estimate_loads(spec_.cluster, layout_.topology);
  }

  void place_remaining_nodes() {
    place_nodes(layout_.topology, machines_, std::vector<bool>(machines_.size()), layout_.placement,
                placed_replica_count_);
  }

  RunSpec& spec_;
  const RunKind kind_;
  const ClusterShape requested_shape_;
  const std::vector<MachineSpec>& machines_;
  const LoadModel model_;
  const NodeIndex placed_replica_count_;
  NodePlan layout_;
};

}  // namespace

NodePlan plan_layout(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                     const std::vector<MachineIndex>& replica_machines) {
  set_service_counts(spec, kind, cluster.machines);
  spec.cluster.is_unicast |= cluster.is_unicast;
  return LayoutPlanner(spec, kind, cluster, profile, replica_machines).plan_nodes();
}

}  // namespace lomond
