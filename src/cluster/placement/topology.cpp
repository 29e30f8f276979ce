#include "cluster/placement/topology.h"

#include <numeric>

#include "base/parallel.h"

namespace lomond {
namespace {

// Indexed by Role; hosts and publishers come last and are not counted.
std::array<std::uint32_t, 5> count_nodes(const ClusterShape& shape) {
  return {3 * shape.journal_groups, 1, 1, shape.engines, shape.gateways};
}

// On one machine, all hosts share all gateways. On several, each host has its own, unless there are too few.
std::vector<std::uint32_t> select_gateways(const RunSpec& spec, std::uint32_t host, std::uint32_t host_count) {
  const std::uint32_t gateway_count = spec.cluster.gateways;
  const std::uint32_t stride = spec.strategies.front().host_index ? std::min(host_count, gateway_count) : 1;
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = host % stride; index < gateway_count; index += stride) indices.push_back(index);
  return indices;
}

std::uint32_t count_hosts(const RunSpec& spec) {
  return std::min<std::uint32_t>(spec.cluster.hosts, spec.strategies.size());
}

std::uint32_t get_host_index(const RunSpec& spec, std::uint32_t strategy_index) {
  return spec.strategies[strategy_index].host_index.value_or(strategy_index % count_hosts(spec));
}

void add_hosts(const RunSpec& spec, SessionPath path, std::vector<NodeSpec>& nodes) {
  const std::uint32_t host_count = count_hosts(spec);
  for (std::uint32_t host = 0; host < host_count; ++host) {
    NodeSpec node{"", Role::kHost, static_cast<std::uint32_t>(path) * host_count + host, path};
    node.gateway_indices = select_gateways(spec, host, host_count);
    for (const std::uint32_t index : node.gateway_indices) {
      if (path == SessionPath::kLive)
        nodes[get_node_index(spec.cluster, Role::kGateway, index)].live_host = nodes.size();
    }
    for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
      const StrategySpec& strategy = spec.strategies[index];
      if (get_host_index(spec, index) != host) continue;
      node.sessions.push_back({path, index});
      if (path != SessionPath::kReplay || strategy.sim == strategy.live) continue;
      for (const auto check : {SessionPath::kReplaySim, SessionPath::kAuditSim, SessionPath::kAuditLive})
        node.sessions.push_back({check, index});
    }
    nodes.push_back(std::move(node));
  }
}

// On the wall clock, the hop from the engines is part of what `live` measures.
void add_publishers(const RunSpec& spec, std::vector<NodeSpec>& nodes) {
  if (spec.clock == ClockMode::kWall || (!spec.cluster.is_unicast && !spec.strategies.front().host_index)) return;
  const NodeIndex first_host = get_node_index(spec.cluster, Role::kHost, 0);
  for (std::uint32_t index = 0; nodes[first_host + index].path == SessionPath::kLive; ++index) {
    nodes.push_back({.role = Role::kPublisher, .role_index = index, .live_host = first_host + index});
  }
}

}  // namespace

void set_default(std::uint32_t& field, std::uint64_t value, std::uint64_t minimum, std::uint64_t maximum) {
  if (field == 0) field = static_cast<std::uint32_t>(std::clamp(value, minimum, maximum));
}

void apply_default_shape(RunSpec& spec) {
  constexpr std::uint64_t kBytesPerMessage = 32;
  constexpr std::uint64_t kTargetSliceCount = 64;
  constexpr std::size_t kCoresPerLocalGateway = 8;
  std::error_code error;
  const std::uint64_t tape_size = std::filesystem::file_size(spec.tape_path, error);
  ClusterShape& shape = spec.cluster;
  set_default(shape.engines, get_core_count() / 4, 2, 8);
  set_default(shape.gateways, std::min(get_core_count(), spec.strategies.size()) / kCoresPerLocalGateway);
  set_default(shape.hosts, spec.strategies.size() / 400 + 1, 1, 16);
  set_default(shape.journal_groups, 1);
  set_default(shape.slice_messages, std::bit_floor(tape_size / kBytesPerMessage / kTargetSliceCount), 1 << 14, 1 << 19);
  set_default(shape.window_slices, 6);
  set_default(shape.checkpoint_slices, 32);
}

void assign_journal_groups(RunSpec& spec) {
  ClusterShape& shape = spec.cluster;
  shape.journal_assignments.clear();
  if (shape.journal_groups == 1) return;
  // A group's load follows the number of its rounds, and thus of its hosts. With fewer hosts than groups, each host
  // divides its strategies among several.
  const std::uint32_t host_count = count_hosts(spec);
  std::vector<std::uint32_t> next_groups(host_count);
  std::iota(next_groups.begin(), next_groups.end(), 0);
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    const std::uint32_t host = get_host_index(spec, index);
    std::uint32_t& group = next_groups[host];
    shape.journal_assignments.push_back({spec.strategies[index].live.strategy.name, group % shape.journal_groups});
    group = group + host_count < shape.journal_groups ? group + host_count : host;
  }
  std::ranges::sort(shape.journal_assignments, {}, &GroupAssignment::owner);
}

std::vector<NodeSpec> build_topology(const RunSpec& spec, RunKind kind) {
  std::vector<NodeSpec> nodes;
  const auto counts = count_nodes(spec.cluster);
  for (std::size_t role = 0; role < counts.size(); ++role) {
    for (std::uint32_t index = 0; index < counts[role]; ++index) nodes.push_back({"", static_cast<Role>(role), index});
  }
  if (kind == RunKind::kParity) {
    for (const auto path : {SessionPath::kLive, SessionPath::kSim, SessionPath::kReplay}) add_hosts(spec, path, nodes);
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
