#include "cluster/control/cluster_layout.h"

#include <set>

#include "cluster/control/fault_schedule.h"
#include "cluster/control/remote_machine.h"
#include "cluster/control/remote_tape.h"

namespace lomond {
namespace {

// These bound the connections of a host and its gateway, whatever the machine count.
constexpr std::size_t kMaxDefaultEngineCount = 64;
constexpr std::size_t kMaxDefaultGroupCount = 8;
constexpr std::size_t kMachinesPerGroup = 24;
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

  // Each further group divides the relays' batches, so machines that could run hosts form few groups.
  const std::vector<MachineIndex> journal_machines = find_machines(machines, Role::kJournal);
  const std::size_t dedicated_count = std::ranges::count_if(
      journal_machines, [&](MachineIndex index) { return !machines[index].has_role(Role::kHost); });
  const std::size_t group_count = std::max(dedicated_count / kGroupSize, machines.size() / kMachinesPerGroup);
  set_default(spec.cluster.journal_groups, std::min(group_count, journal_machines.size() / kGroupSize), 1,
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
        layout_{cluster, {}, replica_machines} {}

  ClusterLayout plan_nodes() {
    spec_.cluster.is_unicast |= layout_.cluster.is_unicast;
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

  // The engines' loads depend on the hosts' subscriptions, and the hosts' capacities on the engines' machines. So a
  // first assignment places the engines, and a second one fills the capacity that remains.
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
    layout_.topology.resize(count_service_nodes());
    place_remaining_nodes();

    const std::vector<double> loads = sum_loads(layout_.topology, layout_.placement, machines_.size());
    for (std::size_t index = 0; index < capacities.size(); ++index)
      capacities[index].base_load = loads[host_machines[index]];
    const std::vector<std::uint32_t> used_indices = assign_hosts(capacities);
    update_topology();
    for (const NodeSpec& node : std::span(layout_.topology).subspan(count_service_nodes())) {
      const bool is_host = node.role == Role::kHost;
      layout_.placement.push_back(is_host ? host_machines[used_indices[node.role_index % used_indices.size()]]
                                          : kNoMachine);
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
  ClusterLayout layout_;
};

ClusterLayout prepare_local_layout(RunSpec& spec, RunKind kind) {
  apply_default_shape(spec);
  ClusterLayout layout{{generate_key(), false, 0, {{"localhost"}}}, build_topology(spec, kind), {}};
  layout.placement.resize(layout.topology.size());
  return layout;
}

ClusterLayout prepare_remote_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory) {
  ClusterFile cluster = load_cluster_file(cluster_file);
  const StoredPlacement stored =
      read_placement(run_directory, cluster.machines, std::size_t{spec.cluster.journal_groups} * kGroupSize)
          .value_or(StoredPlacement());
  try {
    // The roles are checked before any machine is contacted.
    RunSpec trial_spec = spec;
    plan_layout(trial_spec, kind, cluster, {}, stored.machines);
  } catch (const Error& error) {
    throw InputError("{}: {}", cluster_file.string(), error.what());
  }
  fetch_core_counts(cluster, {spec.cluster.failure_timeout}, !stored.machines.empty());
  TapeProfile profile;
  if (is_tape_remote(spec, cluster_file)) {
    TapeSurvey survey = RemoteTape(spec, cluster).survey_tape(spec);
    profile = std::move(survey.profile);
    spec.cluster.slice_messages = survey.slice_messages;
  } else if (kind == RunKind::kParity) {
    profile = read_tape_profile(spec.tape_path);
  }
  return plan_layout(spec, kind, cluster, profile, stored.machines);
}

}  // namespace

ClusterLayout plan_layout(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                          const std::vector<MachineIndex>& replica_machines) {
  set_service_counts(spec, kind, cluster.machines);
  return LayoutPlanner(spec, kind, cluster, profile, replica_machines).plan_nodes();
}

ClusterLayout prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& run_directory) {
  if (std::filesystem::exists(run_directory / kRunRecordFile))
    spec.cluster.journal_groups = RunArchive(run_directory).get_spec().cluster.journal_groups;
  ClusterLayout layout = cluster_file.empty() ? prepare_local_layout(spec, kind)
                                              : prepare_remote_layout(spec, kind, cluster_file, run_directory);
  assign_journal_groups(spec);
  const FaultSchedule schedule(spec.faults, layout.topology);
  return layout;
}

}  // namespace lomond
