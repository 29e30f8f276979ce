#include "cluster/launcher/progress/bottleneck.h"

#include "cluster/controller/link_policy.h"

namespace lomond {
namespace {

const std::string& get_machine_of_node(const RunSnapshot& run, NodeIndex index) {
  return run.plan.setup.machines[run.configuration.nodes[index].machine].name;
}

bool is_on_silent_machine(const RunSnapshot& run, NodeIndex index) {
  const MachineIndex machine = run.configuration.nodes[index].machine;
  return machine != kNoMachine && run.configuration.machines[machine].exclusion >= Exclusion::kSilent;
}

bool has_stateless_node(const RunSnapshot& run, MachineIndex machine) {
  const auto nodes = std::span(run.configuration.nodes).subspan(count_replicas(run.plan.setup));
  return std::ranges::count(nodes, machine, &NodeAssignment::machine) > 0;
}

// Nobody waits for a replica while both its peers serve.
bool is_redundant(const RunSnapshot& run, NodeIndex index) {
  return index < count_replicas(run.plan.setup) &&
         std::ranges::all_of(
             get_peers(index),
             [&](NodeIndex peer) {
               const NodeHealth& health = run.nodes[peer]->health;
               return health.state == NodeState::kReady && health.disk_wait == 0 && !is_on_silent_machine(run, peer) &&
                      std::ranges::count(run.broken_links, peer, &BrokenLink::server) == 0;
             });
}

std::optional<Bottleneck> find_silent_machine(const RunSnapshot& run) {
  for (NodeIndex index = 0; index < run.nodes.size(); ++index) {
    const NodeSpec& spec = run.configuration.get_spec(run.plan.setup, index);
    const bool lacks_tape = spec.role == Role::kSequencer && run.nodes[index]->health.has_failed();
    if (lacks_tape) return Bottleneck{"machine", "a machine with the tape"};
    if (!is_on_silent_machine(run, index) || is_redundant(run, index)) continue;
    return Bottleneck{"machine",
                      fmt::format("machine {}, which has {} and does not answer", get_machine_of_node(run, index),
                                  spec.role == Role::kSequencer ? "the tape" : spec.name)};
  }
  return std::nullopt;
}

std::optional<Bottleneck> find_broken_link(const RunSnapshot& run) {
  for (const BrokenLink& link : run.broken_links) {
    const bool is_current =
        link.server < run.nodes.size() && run.configuration.nodes[link.server].number == link.server_assignment;
    if (is_current && has_stateless_node(run, link.client) && !is_redundant(run, link.server))
      return Bottleneck{"link", describe_link(run.plan.setup, run.configuration, link)};
  }
  return std::nullopt;
}

Bottleneck describe_awaited_node(const RunSnapshot& run, NodeIndex index) {
  return {"machine", fmt::format("{} on machine {}", run.configuration.get_spec(run.plan.setup, index).name,
                                 get_machine_of_node(run, index))};
}

std::optional<Bottleneck> describe_wait(const RunSnapshot& run, NodeIndex index, const Wait& wait) {
  if (wait.kind == WaitKind::kStrategy)
    return Bottleneck{"strategy", fmt::format("strategy {}, in one call for {} s", wait.name,
                                              (wait.duration + kSecond / 2) / kSecond)};
  if (wait.kind == WaitKind::kDisk) {
    if (is_redundant(run, index)) return std::nullopt;
    return Bottleneck{"disk",
                      fmt::format("the disk of {} on {}", run.configuration.get_spec(run.plan.setup, index).name,
                                  get_machine_of_node(run, index))};
  }
  if (wait.peer == Endpoint{}) return std::nullopt;
  const std::optional<NodeIndex> peer = run.plan.find_node(run.configuration, wait.peer);
  if (!peer) return std::nullopt;
  const auto is_in_same_group = [&](const Wait& other) {
    return other.peer != wait.peer && other.peer != Endpoint{} &&
           run.plan.find_node(run.configuration, other.peer).value_or(kMaxNodeCount) / kGroupSize == *peer / kGroupSize;
  };
  if (is_redundant(run, *peer) && std::ranges::none_of(run.nodes[index]->waits, is_in_same_group)) return std::nullopt;
  return describe_awaited_node(run, *peer);
}

// A wait for a peer can follow from that peer's wait for a disk or a strategy, so those rank higher.
std::optional<Bottleneck> find_longest_wait(const RunSnapshot& run) {
  std::optional<Bottleneck> bottleneck;
  std::pair<int, Duration> best_rank;
  for (NodeIndex index = 0; index < run.nodes.size(); ++index) {
    for (const Wait& wait : run.nodes[index]->waits) {
      const std::pair rank(static_cast<int>(wait.kind), wait.duration);
      if (rank <= best_rank || is_on_silent_machine(run, index)) continue;
      if (std::optional<Bottleneck> candidate = describe_wait(run, index, wait)) {
        bottleneck = std::move(candidate);
        best_rank = rank;
      }
    }
  }
  return bottleneck;
}

// A wait for the window or for a manifest names a role instead of an endpoint. A fast host has such waits in a healthy
// run, so that role is the cause only if every unfinished holder of the window waits for it.
std::optional<Bottleneck> find_awaited_role(const RunSnapshot& run) {
  std::vector<const NodeProgress*> holders;
  std::map<Role, NodeIndex> node_indices;
  for (NodeIndex index = 0; index < run.nodes.size(); ++index) {
    if (run.configuration.nodes[index].machine == kNoMachine) continue;
    const NodeSpec& spec = run.configuration.get_spec(run.plan.setup, index);
    node_indices[spec.role] = index;
    if (spec.holds_window && !run.nodes[index]->health.is_done) holders.push_back(run.nodes[index]);
  }
  for (const Role role : {Role::kSequencer, Role::kCoordinator}) {
    const auto is_waiting = [&](const NodeProgress* node) {
      return std::ranges::any_of(
          node->waits, [&](const Wait& wait) { return wait.kind == WaitKind::kPeer && wait.name == get_name(role); });
    };
    if (node_indices.contains(role) && !holders.empty() && std::ranges::all_of(holders, is_waiting))
      return describe_awaited_node(run, node_indices.at(role));
  }
  return std::nullopt;
}

}  // namespace

Bottleneck find_bottleneck(const RunSnapshot& run) {
  if (run.configuration.phase != RunPhase::kRunning) return {};
  for (const auto find_cause : {find_silent_machine, find_broken_link, find_longest_wait, find_awaited_role}) {
    if (std::optional<Bottleneck> bottleneck = find_cause(run)) return *bottleneck;
  }
  return run.slowest_strategy.empty() ? Bottleneck() : Bottleneck{"strategy", "strategy " + run.slowest_strategy};
}

}  // namespace lomond
