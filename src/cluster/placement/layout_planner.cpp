#include "cluster/placement/layout_planner.h"

#include <numeric>
#include <set>

#include "cluster/placement/session_packer.h"
#include "cluster/placement/wide_strategies.h"
#include "feed/distribution/slice_tree.h"

namespace lomond {
namespace {

// These bound the connections of a gateway and of the sequencer, whatever the machine count.
constexpr std::size_t kMaxDefaultEngineCount = 64;
constexpr std::size_t kMaxFeedGroupCount = 8;
constexpr std::size_t kMaxSharedGroupCount = 64;
constexpr std::size_t kMachinesPerFeedGroup = 16;
// A shared group's load follows the number of machines that send it rounds.
// See journal/measurements/small-machines.md.
constexpr std::size_t kHostsPerSharedGroup = 12;
constexpr std::size_t kMinHostsPerSharedGroup = 4;
// A replica, three hosts, a publisher and a gateway, and room for the hosts that moves add.
constexpr std::size_t kNodesPerHostMachine = 10;
// From this size on, a cluster can spare a core for the sequencer, for which every session waits.
constexpr std::size_t kMinCoresForSequencerCore = 8;
constexpr std::size_t kCoresPerEngine = 4;
constexpr double kMinBusyStepFactor = 1.5;
// A run with at most this many `live` and `sim` sessions can afford a machine for each.
constexpr std::size_t kMaxSeparateSessionCount = 64;
// Of the tape. On one core, the books and events of such a strategy take as long as the whole tape takes the sequencer.
constexpr double kMinWideMessageShare = 0.4;

// Returns the spares only if no other machine has the role.
std::vector<MachineIndex> find_machines(const std::vector<MachineSpec>& machines, Role role) {
  for (const bool is_spare : {false, true}) {
    std::vector<MachineIndex> indices;
    for (MachineIndex index = 0; index < machines.size(); ++index) {
      if (machines[index].is_standby() == is_spare && machines[index].has_role(role)) indices.push_back(index);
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

// They store the feed, and the sessions of machines without the role `journal`.
std::size_t count_shared_groups(const RunSpec& spec, const std::vector<MachineSpec>& machines) {
  const std::vector<MachineIndex> journal_machines = find_machines(machines, Role::kJournal);
  const std::size_t dedicated_count = std::ranges::count_if(
      journal_machines, [&](MachineIndex index) { return !machines[index].has_role(Role::kHost); });
  const std::size_t host_count = std::ranges::count_if(machines, [](const MachineSpec& machine) {
    return machine.has_role(Role::kHost) && !machine.has_role(Role::kJournal);
  });
  const std::size_t session_group_count =
      std::min({std::max(dedicated_count / kGroupSize, host_count / kHostsPerSharedGroup), kMaxSharedGroupCount,
                std::min(host_count, spec.strategies.size()) / kMinHostsPerSharedGroup});
  const std::size_t feed_group_count = std::min(journal_machines.size() / kMachinesPerFeedGroup, kMaxFeedGroupCount);
  return std::min(std::max(session_group_count, feed_group_count), journal_machines.size() / kGroupSize);
}

// Each step fills the machines that the earlier ones have left least loaded: the journal of the feed and the
// sequencer; `live` and `sim`; engines and replays; the home groups.
class LayoutPlanner {
 public:
  LayoutPlanner(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                const std::vector<MachineIndex>& replica_machines)
      : spec_(spec),
        shape_(spec.cluster),
        kind_(kind),
        requested_shape_(spec.cluster),
        machines_(cluster.machines),
        model_(spec.strategies, profile, spec.cluster.has_predictors),
        stored_replica_machines_(replica_machines) {}

  NodePlan plan_nodes() {
    const std::vector<MachineIndex> engine_machines = find_machines(machines_, Role::kEngine);
    set_default(shape_.engines,
                std::max(engine_machines.size(), sum_cores(machines_, engine_machines) / kCoresPerEngine), 2,
                kMaxDefaultEngineCount);
    set_default(shape_.journal_groups, count_shared_groups(spec_, machines_));
    if (kind_ == RunKind::kServe)
      set_default(shape_.gateways, std::min(find_machines(machines_, Role::kGateway).size(), spec_.sessions.size()));
    apply_default_shape(spec_);
    if (kind_ == RunKind::kParity) return plan_parity_run();
    update_topology();
    place_nodes_before(layout_.topology.size());
    return layout_;
  }

 private:
  NodePlan plan_parity_run() {
    for (StrategySpec& strategy : spec_.strategies) strategy.host_index = strategy.sim_host_index = std::nullopt;
    if (requested_shape_.hosts == 0) {
      plan_hosts_per_machine();
    } else {
      plan_requested_hosts();
    }
    shape_.gateways = requested_shape_.gateways;
    set_default(shape_.gateways, shape_.hosts);
    update_topology();
    place_nodes_before(get_node_index(shape_, Role::kEngine, 0), shape_.count_shared_groups());
    place_hosts();
    place_wide_strategies();
    std::vector<NodeIndex> engines(shape_.engines);
    std::iota(engines.begin(), engines.end(), get_node_index(shape_, Role::kEngine, 0));
    place_selected_nodes(engines);
    if (requested_shape_.hosts == 0 && requested_shape_.gateways == 0 && !shape_.has_predictors &&
        !has_colocated_paths_)
      spread_wide_strategies();
    plan_publishers();
    plan_journal_groups();
    update_topology();
    model_.add_stream_loads(spec_, layout_.topology);
    mark_reserving_nodes();
    place_nodes_before(layout_.topology.size());
    return layout_;
  }

  void plan_hosts_per_machine() {
    std::vector<MachineIndex> machines = find_machines(machines_, Role::kHost);
    const std::size_t free_count =
        kMaxNodeCount - std::min(get_node_index(shape_, Role::kHost, 0), kMaxNodeCount - 2 * kGroupSize);
    machines.resize(std::clamp<std::size_t>(free_count / kNodesPerHostMachine, 1, machines.size()));
    if (shape_.has_predictors && requested_shape_.gateways == 0)
      wide_strategies_ = reserve_wide_machines(model_, machines_, machines);
    // The services' loads depend on the sessions, but not on their hosts.
    update_topology();
    place_nodes_before(get_node_index(shape_, Role::kEngine, 0), shape_.count_shared_groups());
    const std::vector<double> loads = sum_loads(layout_.topology, layout_.placement, machines_.size());
    std::vector<HostCapacity> capacities;
    for (const MachineIndex machine : machines) {
      capacities.push_back(
          {static_cast<double>(machines_[machine].core_count), machines_[machine].other_load + loads[machine]});
    }
    SessionPacker packer(model_, capacities);
    restrict_stored_sessions(machines, packer);
    const auto find_bin = [&](MachineIndex machine) { return std::ranges::find(machines, machine) - machines.begin(); };
    for (const WideStrategy& strategy : wide_strategies_) {
      packer.require_bin({SessionPath::kLive, strategy.strategy_index}, find_bin(strategy.live_machine));
      packer.require_bin({SessionPath::kSim, strategy.strategy_index}, find_bin(strategy.sim_machine));
    }
    colocate_paths(machines.size(), packer);
    const SessionPacker::Result bins = packer.pack_sessions();
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
      for (const std::uint32_t bin : set_host_indices(path, bins[static_cast<std::size_t>(path)]))
        host_machines_.push_back(machines[bin]);
    }
  }

  // The paths of a strategy have the same instruments and about as many steps. On one machine they share the feed and
  // each round, which saves more than any other pair. The controller separates those that the run waits for.
  // See journal/decisions/colocated-paths.md.
  void colocate_paths(std::size_t machine_count, SessionPacker& packer) {
    has_colocated_paths_ = spec_.clock == ClockMode::kVirtual && !shape_.has_predictors &&
                           stored_replica_machines_.empty() &&
                           2 * spec_.strategies.size() > std::min(machine_count, kMaxSeparateSessionCount);
    for (std::uint32_t index = 0; has_colocated_paths_ && index < spec_.strategies.size(); ++index) {
      if (model_.get_step_factor(index) < kMinBusyStepFactor) packer.colocate_paths(index);
    }
  }

  // A resumed session goes to a replica of its home group.
  void restrict_stored_sessions(const std::vector<MachineIndex>& machines, SessionPacker& packer) const {
    if (stored_replica_machines_.empty()) return;
    const StreamGroups groups = shape_.get_stream_groups();
    for (std::uint32_t index = 0; index < spec_.strategies.size(); ++index) {
      for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
        const std::size_t group = groups.find_group(get_stream(spec_, {path, index}));
        if (group < shape_.count_shared_groups()) continue;
        for (const MachineIndex member : std::span(stored_replica_machines_).subspan(kGroupSize * group, kGroupSize)) {
          if (const auto machine = std::ranges::find(machines, member); machine != machines.end())
            packer.allow_bin({path, index}, machine - machines.begin());
        }
      }
    }
  }

  void plan_requested_hosts() {
    const std::vector<HostCapacity> capacities(std::min<std::size_t>(requested_shape_.hosts, spec_.strategies.size()));
    const std::vector<std::uint32_t> bins = SessionPacker(model_, capacities).pack_strategies();
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) set_host_indices(path, bins);
  }

  // `bins` is by strategy. Each distinct one becomes a host. Returns the bin of each host.
  std::set<std::uint32_t> set_host_indices(SessionPath path, const std::vector<std::uint32_t>& bins) {
    std::set used_bins(bins.begin(), bins.end());
    const std::vector sorted_bins(used_bins.begin(), used_bins.end());
    const bool is_live = path == SessionPath::kLive;
    for (std::size_t index = 0; index < bins.size(); ++index) {
      StrategySpec& strategy = spec_.strategies[index];
      (is_live ? strategy.host_index : strategy.sim_host_index) =
          std::ranges::lower_bound(sorted_bins, bins[index]) - sorted_bins.begin();
    }
    (is_live ? shape_.hosts : shape_.sim_hosts) = used_bins.size();
    return used_bins;
  }

  // A replay stays with the `sim` host whose books it copies, unless that has a session which is known to be busy.
  void place_hosts() {
    const NodeIndex first_host = get_node_index(shape_, Role::kHost, 0);
    std::ranges::copy(host_machines_, layout_.placement.begin() + first_host);
    std::vector<NodeIndex> hosts(shape_.hosts + shape_.sim_hosts);
    std::iota(hosts.begin(), hosts.end(), first_host);
    place_selected_nodes(hosts);
    std::vector<NodeIndex> separate_replays;
    for (const NodeIndex sim_host : std::span(hosts).subspan(shape_.hosts)) {
      const auto is_busy = [this](SessionAssignment session) {
        return model_.get_step_factor(session.strategy_index) >= kMinBusyStepFactor;
      };
      if (std::ranges::any_of(layout_.topology[sim_host].sessions, is_busy)) {
        separate_replays.push_back(sim_host + shape_.sim_hosts);
      } else {
        layout_.placement[sim_host + shape_.sim_hosts] = layout_.placement[sim_host];
      }
    }
    place_selected_nodes(separate_replays);
  }

  // Returns its three hosts and its gateway.
  std::array<NodeIndex, 4> list_wide_nodes(const WideStrategy& strategy) const {
    const NodeIndex live_index = get_host_index(spec_, {SessionPath::kLive, strategy.strategy_index});
    const NodeIndex sim_index = get_host_index(spec_, {SessionPath::kSim, strategy.strategy_index});
    const NodeIndex sim_host = get_node_index(shape_, Role::kHost, shape_.hosts + sim_index);
    return {get_node_index(shape_, Role::kHost, live_index), sim_host, sim_host + shape_.sim_hosts,
            get_node_index(shape_, Role::kGateway, live_index)};
  }

  // The packer has placed their `live` and `sim` hosts.
  void place_wide_strategies() {
    for (const WideStrategy& strategy : wide_strategies_) {
      const auto [live_host, sim_host, replay_host, gateway] = list_wide_nodes(strategy);
      layout_.placement[gateway] = strategy.gateway_machine;
      layout_.placement[replay_host] = strategy.replay_machine;
    }
  }

  void mark_reserving_nodes() {
    for (const WideStrategy& strategy : wide_strategies_) {
      for (const NodeIndex index : list_wide_nodes(strategy)) layout_.topology[index].reserves_machine = true;
    }
  }

  // A gateway's copy and a strategy's replays are each two fifths of their one-core machine's work for a wide strategy.
  // They go to machines without a session.
  void spread_wide_strategies() {
    const std::vector<double> loads = sum_loads(layout_.topology, layout_.placement, machines_.size());
    const auto is_wide = [this](const NodeSpec& host) {
      const std::uint32_t strategy_index = host.sessions.front().strategy_index;
      return model_.get_message_share(strategy_index) >= kMinWideMessageShare &&
             std::ranges::count(host.sessions, host.path, &SessionAssignment::path) == 1;
    };
    std::vector<bool> is_taken(machines_.size());
    std::vector<NodeIndex> parts;
    for (NodeIndex index = 0; index < layout_.topology.size(); ++index) {
      const NodeSpec& node = layout_.topology[index];
      if (node.role == Role::kSequencer) is_taken[layout_.placement[index]] = true;
      if (node.role != Role::kHost) continue;
      const MachineIndex machine = layout_.placement[index];
      is_taken[machine] = true;
      if (!is_wide(node) || machines_[machine].core_count > 1) continue;
      if (node.path == SessionPath::kLive)
        parts.push_back(get_node_index(shape_, Role::kGateway, node.gateway_indices.front()));
      if (node.path == SessionPath::kReplay && machine == layout_.placement[index - shape_.sim_hosts])
        parts.push_back(index);
    }
    for (const NodeIndex part : parts) {
      std::vector<MachineIndex> candidates = find_machines(machines_, layout_.topology[part].role);
      std::erase_if(candidates, [&](MachineIndex machine) { return is_taken[machine]; });
      if (candidates.empty()) continue;
      layout_.placement[part] = std::ranges::min(candidates, {}, [&](MachineIndex machine) {
        return (machines_[machine].other_load + loads[machine]) / machines_[machine].core_count;
      });
      is_taken[layout_.placement[part]] = true;
    }
  }

  MachineIndex get_host_machine(SessionAssignment session) const {
    const std::array<NodeIndex, 3> first_indices{0, shape_.hosts, shape_.hosts + shape_.sim_hosts};
    return planned_machines_.at(
        {Role::kHost, first_indices[static_cast<std::size_t>(session.path)] + get_host_index(spec_, session)});
  }

  // Each machine that reads the feed gets one. Those beside no `live` or `sim` host come last.
  void plan_publishers() {
    std::array<std::set<MachineIndex>, kHostPaths.size()> readers;  // By path; other roles count as kReplay.
    for (NodeIndex index = 0; index < layout_.topology.size(); ++index) {
      const NodeSpec& node = layout_.topology[index];
      const bool is_separate_gateway = node.role == Role::kGateway && layout_.placement[index] != kNoMachine;
      if (node.role != Role::kHost && node.role != Role::kEngine && !is_separate_gateway) continue;
      SessionPath path = node.role == Role::kHost ? node.path : SessionPath::kReplay;
      if (path == SessionPath::kReplay && is_reserved(layout_.placement[index])) path = SessionPath::kSim;
      if (machines_[layout_.placement[index]].has_role(Role::kPublisher))
        readers[static_cast<std::size_t>(path)].insert(layout_.placement[index]);
    }
    shape_.publishers = shape_.hosts;
    const auto add_publishers = [&](const std::set<MachineIndex>& machines) {
      const std::uint32_t previous_count = shape_.publishers;
      for (const MachineIndex machine : machines) {
        if (readers.front().insert(machine).second)
          planned_machines_[{Role::kPublisher, shape_.publishers++}] = machine;
      }
      return shape_.publishers - previous_count;
    };
    add_publishers(readers[static_cast<std::size_t>(SessionPath::kSim)]);
    shape_.idle_publishers = add_publishers(readers.back());
    list_busy_publishers();
  }

  bool is_reserved(MachineIndex machine) const {
    return std::ranges::any_of(wide_strategies_, [&](const WideStrategy& strategy) {
      return machine == strategy.live_machine || machine == strategy.sim_machine ||
             machine == strategy.replay_machine || machine == strategy.gateway_machine;
    });
  }

  void list_busy_publishers() {
    shape_.busy_publishers.clear();
    for (std::uint32_t index = 0; index < shape_.publishers; ++index) {
      if (is_reserved(index < shape_.hosts ? layout_.placement[get_node_index(shape_, Role::kHost, index)]
                                           : planned_machines_.at({Role::kPublisher, index})))
        shape_.busy_publishers.push_back(index);
    }
    if ((shape_.publishers - shape_.busy_publishers.size()) * SliceTree::kMaxPublishersPerLeader < shape_.publishers)
      shape_.busy_publishers.clear();
  }

  void plan_journal_groups() {
    remember_placement();
    if (!requested_shape_.journal_assignments.empty()) return;
    const std::vector<double> loads = sum_loads(layout_.topology, layout_.placement, machines_.size());
    std::vector<MachineIndex> writer_machines;
    for (const auto& [node, machine] : planned_machines_) {
      if (node.first == Role::kHost && std::ranges::count(writer_machines, machine) == 0)
        writer_machines.push_back(machine);
    }
    std::ranges::stable_sort(writer_machines, std::greater(), [&](MachineIndex machine) { return loads[machine]; });
    const bool has_requested_count = requested_shape_.journal_groups != 0;
    if (!has_requested_count) add_home_groups(writer_machines, loads);

    std::vector<std::vector<std::uint32_t>> local_groups(machines_.size());
    for (NodeIndex replica = has_requested_count ? 0 : kGroupSize * shape_.count_shared_groups();
         replica < kGroupSize * shape_.journal_groups; ++replica) {
      if (const auto entry = planned_machines_.find({Role::kJournal, replica}); entry != planned_machines_.end())
        local_groups[entry->second].push_back(replica / kGroupSize);
    }
    std::vector<JournalWriter> writers(machines_.size());
    std::vector<int> writer_counts(shape_.journal_groups);
    std::uint32_t remote_writer_count = 0;
    for (const MachineIndex machine : writer_machines) {
      if (local_groups[machine].empty()) {
        writers[machine].index = remote_writer_count++;
        continue;
      }
      const std::uint32_t group =
          std::ranges::min(local_groups[machine], {}, [&](std::uint32_t index) { return writer_counts[index]; });
      ++writer_counts[group];
      writers[machine].local_group = group;
    }
    if (has_requested_count && remote_writer_count == 0 && stored_replica_machines_.empty())
      shape_.home_groups = shape_.journal_groups - std::min<std::uint32_t>(shape_.journal_groups, kMaxFeedGroupCount);
    assign_journal_groups(spec_, remote_writer_count,
                          [&](SessionAssignment session) { return writers[get_host_machine(session)]; });
  }

  // Gives each of writer_machines that has the role `journal` a replica of a *home group*. The groups are disjoint as
  // far as possible, and the busiest machines get the least loaded peers.
  void add_home_groups(const std::vector<MachineIndex>& writer_machines, const std::vector<double>& loads) {
    const FailureDomains domains(machines_, Role::kJournal);
    std::vector<int> replica_counts(machines_.size());
    for (const MachineIndex writer : writer_machines) {
      if (replica_counts[writer] > 0 || !machines_[writer].has_role(Role::kJournal)) continue;
      std::vector<MachineIndex> members{writer};
      while (members.size() < kGroupSize) {
        std::optional<std::tuple<int, bool, DomainOverlap, int, double, MachineIndex>> best;
        for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
          const MachineSpec& spec = machines_[machine];
          if (!spec.has_role(Role::kJournal) || std::ranges::count(members, machine) > 0) continue;
          const DomainOverlap overlap = domains.count_overlap(machine, members);
          const std::tuple rank{overlap.machine_count,
                                spec.is_standby(),
                                overlap,
                                replica_counts[machine],
                                (spec.other_load + loads[machine]) / spec.core_count,
                                machine};
          if (!best || rank < *best) best = rank;
        }
        members.push_back(std::get<MachineIndex>(best.value()));
      }
      for (NodeIndex offset = 0; offset < kGroupSize; ++offset) {
        planned_machines_[{Role::kJournal, kGroupSize * shape_.journal_groups + offset}] = members[offset];
        ++replica_counts[members[offset]];
      }
      ++shape_.journal_groups;
      ++shape_.home_groups;
    }
  }

  void remember_placement() {
    for (NodeIndex index = 0; index < layout_.placement.size(); ++index) {
      const NodeSpec& node = layout_.topology[index];
      if (layout_.placement[index] != kNoMachine)
        planned_machines_[{node.role, node.role_index}] = layout_.placement[index];
    }
  }

  // Rebuilds the topology after a change of the shape. The nodes keep their machines.
  void update_topology() {
    remember_placement();
    layout_.topology = build_topology(spec_, kind_);
    model_.estimate_loads(shape_, layout_.topology);
    layout_.placement.clear();
    double total_load = 0;
    for (const NodeSpec& node : layout_.topology) {
      const auto entry = planned_machines_.find({node.role, node.role_index});
      layout_.placement.push_back(entry == planned_machines_.end() ? kNoMachine : entry->second);
      total_load += node.load;
    }
    std::ranges::copy(stored_replica_machines_, layout_.placement.begin());
    if (kind_ != RunKind::kParity) return;
    const std::size_t core_count = sum_cores(machines_, find_machines(machines_, Role::kHost));
    double& sequencer_load = layout_.topology[get_node_index(shape_, Role::kSequencer, 0)].load;
    if (core_count >= kMinCoresForSequencerCore)
      sequencer_load = std::max(sequencer_load, 2 * total_load / static_cast<double>(core_count));
  }

  // Omits the replicas of the groups from group_count on.
  void place_nodes_before(NodeIndex end_index, std::uint32_t group_count = kMaxNodeCount) {
    std::vector<NodeIndex> nodes;
    for (NodeIndex index = stored_replica_machines_.size(); index < end_index; ++index) {
      if (layout_.topology[index].role != Role::kJournal || index / kGroupSize < group_count) nodes.push_back(index);
    }
    place_selected_nodes(nodes);
  }

  void place_selected_nodes(const std::vector<NodeIndex>& nodes) {
    place_nodes(layout_.topology, machines_, layout_.placement, nodes);
  }

  RunSpec& spec_;
  ClusterShape& shape_;
  const RunKind kind_;
  const ClusterShape requested_shape_;
  std::vector<MachineSpec> machines_;
  const LoadModel model_;
  const std::vector<MachineIndex>& stored_replica_machines_;
  std::vector<MachineIndex> host_machines_;  // Of the `live` and `sim` hosts, unless the spec gives their count.
  std::vector<WideStrategy> wide_strategies_;
  bool has_colocated_paths_ = false;
  // By role and role index, which a change of the shape does not alter.
  std::map<std::pair<Role, std::uint32_t>, MachineIndex> planned_machines_;
  NodePlan layout_;
};

}  // namespace

NodePlan plan_layout(RunSpec& spec, RunKind kind, const ClusterFile& cluster, const TapeProfile& profile,
                     const std::vector<MachineIndex>& replica_machines) {
  spec.cluster.is_unicast |= cluster.is_unicast;
  return LayoutPlanner(spec, kind, cluster, profile, replica_machines).plan_nodes();
}

}  // namespace lomond
