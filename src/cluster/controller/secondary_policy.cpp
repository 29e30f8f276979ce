#include "cluster/controller/secondary_policy.h"

#include <algorithm>
#include <span>

#include "base/planted_bug.h"
#include "cluster/controller/move_policy.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

struct HostedLoad {
  NodeIndex host = 0;
  SessionLoad load;
};

// Returns the groups to which the relay of `host` may have moved the session's stream, with the likeliest first; see
// ChainWriter::select_group.
std::vector<NodeIndex> list_local_groups(const ConfigurationDraft& draft, NodeIndex host, SessionAssignment session) {
  std::vector<NodeIndex> groups;
  for (NodeIndex replica = 0; draft.is_replica(replica); ++replica) {
    if (draft.nodes[replica].machine == draft.nodes[host].machine) groups.push_back(replica / kGroupSize);
  }
  const NodeIndex first_group =
      draft.setup.streams.value().first_groups[session.strategy_index][static_cast<std::size_t>(session.path)];
  std::ranges::stable_partition(groups, [&](NodeIndex group) { return group == first_group; });
  return groups;
}

bool has_replica(const ConfigurationDraft& draft, MachineIndex machine, NodeIndex group) {
  const auto replicas = std::span(draft.nodes).subspan(std::size_t{group} * kGroupSize, kGroupSize);
  return std::ranges::count(replicas, machine, &NodeAssignment::machine) > 0;
}

bool is_secondary_useful(const ConfigurationDraft& draft, const SessionMove& move) {
  const NodeHealth& health = draft.get_health(move.successor);
  const SessionAssignment session = draft.get_spec(move.successor).sessions.front();
  const auto is_shared = [&](NodeIndex group) {
    return has_replica(draft, draft.nodes[move.successor].machine, group);
  };
  return !health.has_failed() && !health.is_done &&
         std::ranges::count(health.handovers, HandoverState::kFailed, &HandoverStatus::state) == 0 &&
         std::ranges::count(draft.list_sessions(move.source), session) > 0 &&
         std::ranges::any_of(list_local_groups(draft, move.source, session), is_shared);
}

// The session with the longest remaining time comes first.
std::vector<HostedLoad> list_session_loads(const ConfigurationDraft& draft, const LoadHistory& history) {
  std::vector<HostedLoad> loads;
  for (NodeIndex host = 0; host < draft.nodes.size(); ++host) {
    if (draft.nodes[host].machine == kNoMachine || !can_hand_over(draft, host)) continue;
    const std::vector<SessionLoad>& reported = draft.view.machines[draft.nodes[host].machine].health.session_loads;
    for (const SessionAssignment session : draft.list_sessions(host)) {
      const auto load = std::ranges::find(reported, session, &SessionLoad::session);
      if (load != reported.end()) {
        loads.push_back({host, history.get_session_load(*load)});
      } else if (is_bug_planted("secondary_for_any_session")) {
        loads.push_back({host, {session}});
      }
    }
  }
  std::ranges::stable_sort(loads, std::greater(), [](const HostedLoad& entry) { return entry.load.active_time; });
  return loads;
}

}  // namespace

void SecondaryPolicy::place_secondaries(ConfigurationDraft& draft, const LoadHistory& history) {
  const ControlSettings& settings = draft.setup.settings;
  if (!settings.has_secondaries || !draft.setup.streams) return;
  for (const SessionMove& move : std::vector(draft.moves)) {
    if (move.phase == MovePhase::kSecondary && !is_secondary_useful(draft, move)) draft.end_move(move.successor);
  }
  if (next_time_ == kNever) next_time_ = draft.view.now + settings.secondary_delay;
  if (draft.view.now < next_time_ && !is_bug_planted("secondary_for_any_session")) return;
  next_time_ = draft.view.now + kBalanceInterval;
  const std::vector<HostedLoad> loads = list_session_loads(draft, history);
  double max_step_count = 0;
  for (const HostedLoad& entry : loads) max_step_count = std::max(max_step_count, entry.load.step_count);
  for (const auto& [host, load] : loads) {
    const bool is_critical = load.active_time >= settings.min_critical_share * loads.front().load.active_time ||
                             load.step_count >= settings.min_secondary_step_share * max_step_count;
    const bool is_waiting = load.cpu_time <= settings.max_secondary_compute_share * load.active_time;
    if ((is_critical && is_waiting) || is_bug_planted("secondary_for_any_session"))
      add_secondary(draft, host, load.session);
  }
}

void SecondaryPolicy::add_secondary(ConfigurationDraft& draft, NodeIndex host, SessionAssignment session) {
  Attempts& attempts = attempts_[session];
  if (attempts.host != host) attempts = {host};
  const auto has_session = [&](const SessionMove& move) {
    return std::ranges::count(draft.get_spec(move.successor).sessions, session) > 0;
  };
  if (draft.view.now < attempts.next_time || std::ranges::any_of(draft.moves, has_session) ||
      !is_session_movable(draft, host, session))
    return;
  const std::vector<NodeIndex> groups = list_local_groups(draft, host, session);
  if (groups.empty()) return;
  const auto get_idle_share = [&](MachineIndex machine) {
    return is_bug_planted("secondary_for_any_session") ? 1 : draft.view.machines[machine].health.load.idle_share;
  };
  std::vector<MachineIndex> targets = list_targets(draft, host);
  std::erase_if(targets, [&](MachineIndex machine) {
    const auto is_target = [&](const SessionMove& move) { return draft.nodes[move.successor].machine == machine; };
    return !has_replica(draft, machine, groups[attempts.count % groups.size()]) ||
           draft.setup.are_colocated(machine, draft.nodes[host].machine) ||
           get_idle_share(machine) < draft.setup.settings.min_idle_share_for_secondary ||
           std::ranges::any_of(draft.moves, is_target);
  });
  if (targets.empty()) return;
  const MachineIndex target = std::ranges::max(targets, {}, get_idle_share);
  if (!prepare_target(draft, target)) return;
  const NodeSpec& source = draft.get_spec(host);
  // On both paths, it reads the journal's feed and matches in its own process.
  const NodeIndex secondary = draft.add_node({.role = Role::kHost,
                                              .path = SessionPath::kSim,
                                              .sessions = {session},
                                              .load = source.load / static_cast<double>(source.sessions.size()),
                                              .is_added_for_move = true},
                                             target);
  draft.moves.push_back({host, secondary, MovePhase::kSecondary});
  attempts.next_time = draft.view.now + (kSessionLoadPeriod << attempts.count++);
}

}  // namespace lomond
