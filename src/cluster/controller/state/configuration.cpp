#include "cluster/controller/state/configuration.h"

#include "base/planted_bug.h"

namespace lomond {

std::vector<SessionAssignment> Configuration::list_sessions(const LaunchSetup& setup, NodeIndex host) const {
  std::vector<SessionAssignment> sessions = get_spec(setup, host).sessions;
  for (const SessionAssignment session : nodes[host].departed_sessions) std::erase(sessions, session);
  return sessions;
}

std::vector<SessionMode> Configuration::list_session_modes(const LaunchSetup& setup, NodeIndex host) const {
  const std::vector<SessionAssignment>& sessions = get_spec(setup, host).sessions;
  if (const SessionMove* move = find_move_to(host))
    return std::vector(sessions.size(),
                       move->phase == MovePhase::kFollowing ? SessionMode::kFollow : SessionMode::kVerify);
  std::vector modes(sessions.size(), SessionMode::kRun);
  const auto set_modes = [&](const std::vector<SessionAssignment>& selection, SessionMode mode) {
    for (const SessionAssignment session : selection)
      modes.at(std::ranges::find(sessions, session) - sessions.begin()) = mode;
  };
  set_modes(nodes[host].departed_sessions, SessionMode::kAbsent);
  for (const SessionMove& move : moves) {
    if (move.source == host && move.phase != MovePhase::kFollowing) {
      set_modes(get_spec(setup, move.successor).sessions,
                move.phase == MovePhase::kPausing ? SessionMode::kPause : SessionMode::kAbsent);
    }
  }
  return modes;
}

// The last group with a replica on the machine counts, because home groups follow the shared ones.
std::vector<std::vector<MachineIndex>> Configuration::list_peer_machines(const LaunchSetup& setup) const {
  std::vector<std::vector<MachineIndex>> peer_machines(machines.size());
  for (NodeIndex replica = 0, end = std::min(count_replicas(setup), nodes.size()); replica < end; ++replica) {
    const MachineIndex machine = nodes[replica].machine;
    if (machine == kNoMachine) continue;
    peer_machines.at(machine).clear();
    for (const NodeIndex peer : get_peers(replica)) {
      const MachineIndex other = nodes[peer].machine;
      if (other != machine && other != kNoMachine) peer_machines[machine].push_back(other);
    }
  }
  return peer_machines;
}

// A publisher has every slice, so a follower would only hold the others back. Engines have only the window.
bool Configuration::is_window_holder(const LaunchSetup& setup, NodeIndex index) const {
  if (nodes[index].machine == kNoMachine || !get_spec(setup, index).holds_window) return false;
  const SessionMove* move = find_move_to(index);
  return move == nullptr || move->phase != MovePhase::kFollowing || setup.has_multicast_feed;
}

bool Configuration::is_quorum(const std::function<bool(MachineIndex)>& is_member) const {
  const auto has_majority = [&](const std::vector<MachineIndex>& group) {
    return 2 * std::ranges::count_if(group, is_member) > std::ssize(group);
  };
  return has_majority(voters) &&
         (former_voters.empty() || has_majority(former_voters) || is_bug_planted("ignore_former_voters"));
}

void Configuration::update_machine_specs(std::vector<MachineSpec>& specs) const {
  specs.resize(machines.size() - added_machines.size());
  std::ranges::transform(added_machines, std::back_inserter(specs), &AddedMachine::spec);
}

}  // namespace lomond
