#include "cluster/placement/topology.h"

#include <map>
#include <numeric>

#include "base/parallel.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// Indexed by Role; hosts and publishers come last and are not counted.
std::array<std::uint32_t, 5> count_nodes(const ClusterShape& shape) {
  return {kGroupSize * shape.journal_groups, 1, 1, shape.engines, shape.gateways};
}

// On one machine, all hosts share all gateways. On several, each host has its own, unless there are too few.
std::vector<std::uint32_t> select_gateways(const RunSpec& spec, std::uint32_t host, std::uint32_t host_count) {
  const std::uint32_t gateway_count = spec.cluster.gateways;
  const std::uint32_t stride = spec.strategies.front().host_index ? std::min(host_count, gateway_count) : 1;
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = host % stride; index < gateway_count; index += stride) indices.push_back(index);
  return indices;
}

std::uint32_t count_hosts(const RunSpec& spec, SessionPath path) {
  const ClusterShape& shape = spec.cluster;
  const std::uint32_t count = path == SessionPath::kLive || shape.sim_hosts == 0 ? shape.hosts : shape.sim_hosts;
  return std::min<std::uint32_t>(count, spec.strategies.size());
}

void add_hosts(const RunSpec& spec, SessionPath path, std::vector<NodeSpec>& nodes) {
  const NodeIndex first_index = nodes.size();
  const std::uint32_t host_count = count_hosts(spec, path);
  for (std::uint32_t host = 0; host < host_count; ++host) {
    const NodeIndex index = nodes.size();
    nodes.push_back({"", Role::kHost, index - get_node_index(spec.cluster, Role::kHost, 0), path});
    if (path != SessionPath::kLive) continue;
    nodes.back().gateway_indices = select_gateways(spec, host, host_count);
    for (const std::uint32_t gateway : nodes.back().gateway_indices)
      nodes[get_node_index(spec.cluster, Role::kGateway, gateway)].live_host = index;
  }
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    std::vector<SessionAssignment>& sessions = nodes.at(first_index + get_host_index(spec, {path, index})).sessions;
    sessions.push_back({path, index});
    if (path != SessionPath::kReplay || spec.strategies[index].sim == spec.strategies[index].live) continue;
    for (const auto check : {SessionPath::kReplaySim, SessionPath::kAuditLive}) sessions.push_back({check, index});
  }
}

// On the wall clock, the hop from the engines is part of what `live` measures.
void add_publishers(const RunSpec& spec, std::vector<NodeSpec>& nodes) {
  if (spec.clock == ClockMode::kWall || (!spec.cluster.is_unicast && !spec.strategies.front().host_index)) return;
  const NodeIndex first_host = get_node_index(spec.cluster, Role::kHost, 0);
  const std::uint32_t live_host_count = count_hosts(spec, SessionPath::kLive);
  for (std::uint32_t index = 0; index < std::max(live_host_count, spec.cluster.publishers); ++index) {
    nodes.push_back({.role = Role::kPublisher, .role_index = index});
    if (index < live_host_count) nodes.back().live_host = first_host + index;
  }
}

}  // namespace

void set_default(std::uint32_t& field, std::uint64_t value, std::uint64_t minimum, std::uint64_t maximum) {
  if (field == 0) field = static_cast<std::uint32_t>(std::clamp(value, minimum, maximum));
}

std::uint32_t count_default_hosts(std::size_t strategy_count) {
  return std::min<std::size_t>(strategy_count / 400 + 1, 16);
}

void apply_default_shape(RunSpec& spec) {
  constexpr std::uint64_t kBytesPerMessage = 32;
  constexpr std::uint64_t kTargetSliceCount = 64;
  std::error_code error;
  const std::uint64_t tape_size = std::filesystem::file_size(spec.tape_path, error);
  ClusterShape& shape = spec.cluster;
  set_default(shape.engines, get_core_count() / 4, 2, 8);
  set_default(shape.gateways, 1);
  set_default(shape.hosts, count_default_hosts(spec.strategies.size()));
  set_default(shape.journal_groups, 1);
  set_default(shape.slice_messages, std::bit_floor(tape_size / kBytesPerMessage / kTargetSliceCount), 1 << 14, 1 << 19);
  // Predicted sessions take a slice in one turn, so many cores stay busy only if those can drift apart.
  set_default(shape.window_slices, shape.has_predictors ? get_core_count() / 2 : 0, 6, 16);
  set_default(shape.checkpoint_slices, 32);
}

std::string get_stream(const RunSpec& spec, SessionAssignment session) {
  return get_session_stream(get_name(session.path), spec.strategies[session.strategy_index].live.strategy.name);
}

std::uint32_t get_host_index(const RunSpec& spec, SessionAssignment session) {
  const StrategySpec& strategy = spec.strategies[session.strategy_index];
  if (session.path != SessionPath::kLive && strategy.sim_host_index) return *strategy.sim_host_index;
  return strategy.host_index.value_or(session.strategy_index % count_hosts(spec, session.path));
}

void assign_journal_groups(RunSpec& spec, std::uint32_t remote_writer_count,
                           const std::function<JournalWriter(SessionAssignment)>& get_writer) {
  ClusterShape& shape = spec.cluster;
  shape.journal_assignments.clear();
  if (shape.journal_groups == 1) return;
  // A group's load follows the number of its rounds, and thus of its writers. With fewer writers than groups, each
  // divides its strategies among several.
  const std::uint32_t shared_count = shape.count_shared_groups();
  std::map<std::pair<SessionPath, std::uint32_t>, std::uint32_t> next_groups;
  const auto take_group = [&](SessionAssignment session) {
    const auto [local_group, first] = get_writer(session);
    if (local_group) return *local_group;
    std::uint32_t& group = next_groups.try_emplace({session.path, first}, first).first->second;
    const std::uint32_t next_group = group + remote_writer_count;
    return std::exchange(group, next_group < shared_count ? next_group : first) % shared_count;
  };
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    const std::uint32_t replay_group = take_group({SessionPath::kReplay, index});
    shape.journal_assignments.push_back({spec.strategies[index].live.strategy.name, replay_group});
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
      if (const std::uint32_t group = take_group({path, index}); group != replay_group)
        shape.journal_assignments.push_back({get_stream(spec, {path, index}), group});
    }
  }
  std::ranges::sort(shape.journal_assignments, {}, &GroupAssignment::owner);
}

void assign_journal_groups(RunSpec& spec) {
  assign_journal_groups(spec, count_hosts(spec, SessionPath::kLive), [&](SessionAssignment session) {
    return JournalWriter{.index = get_host_index(spec, session)};
  });
}

std::vector<NodeSpec> build_topology(const RunSpec& spec, RunKind kind) {
  std::vector<NodeSpec> nodes;
  const auto counts = count_nodes(spec.cluster);
  for (std::size_t role = 0; role < counts.size(); ++role) {
    for (std::uint32_t index = 0; index < counts[role]; ++index) nodes.push_back({"", static_cast<Role>(role), index});
  }
  if (kind == RunKind::kParity && !spec.strategies.empty()) {
    for (const SessionPath path : kHostPaths) add_hosts(spec, path, nodes);
    add_publishers(spec, nodes);
  }
  if (nodes.size() > kMaxNodeCount) {
    throw InputError("[cluster] asks for {} nodes; the limit is {}", nodes.size(), kMaxNodeCount);
  }
  const Role session_role = kind == RunKind::kServe ? Role::kGateway : Role::kHost;
  for (NodeSpec& node : nodes) {
    node.name = fmt::format("{}-{}", get_name(node.role), node.role_index);
    node.holds_window = node.role == session_role && node.path == SessionPath::kLive;
  }
  return nodes;
}

NodeIndex get_node_index(const ClusterShape& shape, Role role, std::uint32_t role_index) {
  const auto counts = count_nodes(shape);
  return std::accumulate(counts.begin(), counts.begin() + static_cast<int>(role), role_index);
}

}  // namespace lomond
