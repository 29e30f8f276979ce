#include "cluster/controller/link_policy.h"

#include <set>

#include "cluster/controller/node_policy.h"
#include "cluster/controller/replica_policy.h"

namespace lomond {
namespace {

using LinkDurations = std::map<BrokenLink, Duration>;

// Returns whether a node other than a replica cannot work without the link. One replica of a group is redundant,
// unless the other two share a machine.
bool blocks_stateless_node(const ConfigurationDraft& draft, const LinkDurations& links, const BrokenLink& link) {
  if (draft.nodes[link.server].number != link.server_assignment || draft.list_stateless_nodes(link.client).empty())
    return false;
  if (!draft.is_replica(link.server)) return true;
  const auto peers = get_peers(link.server);
  if (draft.setup.are_colocated(draft.nodes[peers[0]].machine, draft.nodes[peers[1]].machine)) return true;
  return std::ranges::any_of(peers, [&](NodeIndex peer) {
    const bool is_down = !is_replica_serving(draft, peer) && !is_replica_recovering(draft, peer);
    return is_down || links.contains({link.client, peer, draft.nodes[peer].number});
  });
}

// Returns the replica at the link's client end, if it or the server cannot recover without the link.
std::optional<NodeIndex> find_blocked_peer(const ConfigurationDraft& draft, const BrokenLink& link) {
  if (!draft.is_replica(link.server) || draft.nodes[link.server].number != link.server_assignment) return std::nullopt;
  for (const NodeIndex peer : get_peers(link.server)) {
    const bool needs_link = is_replica_recovering(draft, peer) || is_replica_recovering(draft, link.server);
    if (draft.nodes[peer].machine == link.client && needs_link) return peer;
  }
  return std::nullopt;
}

// One step of a greedy vertex cover: excludes the machine with the most broken links, and of those the one with the
// least load. Returns false if no exclusion helps.
bool exclude_one_machine(ConfigurationDraft& draft, const LinkDurations& links) {
  std::map<MachineIndex, std::set<MachineIndex>> unreachable_peers;  // By candidate.
  const auto can_leave = [&](NodeIndex index) { return can_leave_machine(draft, index); };
  for (const auto& [link, duration] : links) {
    if (!blocks_stateless_node(draft, links, link)) continue;
    const MachineIndex server_machine = draft.nodes[link.server].machine;
    if (std::ranges::all_of(draft.list_stateless_nodes(link.client), can_leave))
      unreachable_peers[link.client].insert(server_machine);
    if (!draft.is_replica(link.server) && can_leave(link.server)) unreachable_peers[server_machine].insert(link.client);
  }
  std::erase_if(unreachable_peers,
                [&](const auto& entry) { return draft.machines[entry.first].exclusion >= Exclusion::kCutOff; });
  if (unreachable_peers.empty()) return false;
  const std::vector<double> loads = draft.list_machine_loads();
  const auto& [machine, peers] = *std::ranges::max_element(
      unreachable_peers, {}, [&](const auto& entry) { return std::pair(entry.second.size(), -loads[entry.first]); });
  draft.exclude_machine(machine, Exclusion::kCutOff,
                        fmt::format("its link to {} is broken{}", draft.setup.machines[*peers.begin()].name,
                                    peers.size() > 1 ? fmt::format(", like {} more", peers.size() - 1) : ""));
  evacuate_machines(draft);
  return true;
}

}  // namespace

std::string describe_link(const LaunchSetup& setup, const Configuration& configuration, const BrokenLink& link) {
  const auto [first, second] = std::minmax(link.client, configuration.nodes[link.server].machine);
  return fmt::format("the link between {} and {}", setup.machines[first].name, setup.machines[second].name);
}

LinkDurations LinkPolicy::collect_links(const ConfigurationDraft& draft) {
  const auto is_steady = [&](MachineIndex machine) {
    return draft.view.is_responsive(machine) && draft.view.now >= draft.view.machines[machine].link_recovery_time;
  };
  LinkDurations links;
  for (const MachineView& machine : draft.view.machines) {
    for (const BrokenLink& link : machine.health.broken_links) {
      const NodeAssignment& server = draft.nodes.at(link.server);
      if (server.number == link.server_assignment && is_steady(link.client) && is_steady(server.machine))
        links[link] = links_.observe_condition(link, draft.view.now);
    }
  }
  return links;
}

void LinkPolicy::avoid_broken_links(ConfigurationDraft& draft) {
  const LinkDurations links = collect_links(draft);
  Duration max_duration = 0;
  for (const auto& [link, duration] : links) {
    if (blocks_stateless_node(draft, links, link)) max_duration = std::max(max_duration, duration);
  }
  // After one heartbeat interval, every machine that the same fault affects has reported it.
  if (max_duration >= draft.setup.settings.heartbeat_interval) {
    ConfigurationDraft trial = draft;
    std::size_t exclusion_count = 0;
    const auto is_acceptable = [&] {
      return exclusion_count <= draft.setup.settings.max_immediate_exclusion_count ||
             max_duration >= draft.setup.timeouts.failure;
    };
    while (is_acceptable() && exclude_one_machine(trial, links)) ++exclusion_count;
    if (is_acceptable()) static_cast<Configuration&>(draft) = static_cast<const Configuration&>(trial);
  }
  for (const auto& [link, duration] : links) {
    const std::optional<NodeIndex> peer = find_blocked_peer(draft, link);
    if (peer && duration >= draft.setup.timeouts.get_silence_timeout() &&
        (try_moving_replica(draft, *peer) || try_moving_replica(draft, link.server)))
      continue;
    if ((peer || blocks_stateless_node(draft, links, link)) && duration >= draft.setup.timeouts.get_loss_timeout()) {
      draft.end_run(
          RunPhase::kFailed,
          fmt::format(
              "{} is broken, and no placement of {} avoids it; check the firewall and the MTU, and repeat the command",
              describe_link(draft.setup, draft, link), draft.get_spec(link.server).name));
    }
  }
}

}  // namespace lomond
