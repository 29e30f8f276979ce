#include "cluster/controller/move_policy.h"

#include "base/planted_bug.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

HandoverStatus find_handover(const ConfigurationDraft& draft, NodeIndex host, SessionAssignment session) {
  const std::vector<HandoverStatus>& handovers = draft.get_health(host).handovers;
  const auto status = std::ranges::find(handovers, session, &HandoverStatus::session);
  return status == handovers.end() ? HandoverStatus{session} : *status;
}

bool is_session_ready(const ConfigurationDraft& draft, const SessionMove& move, SessionAssignment session) {
  // An earlier report may describe the pause of a move that has been cancelled since.
  if (draft.view.machines[draft.nodes[move.source].machine].version < move.phase_version) return false;
  const HandoverStatus source = find_handover(draft, move.source, session);
  const HandoverStatus successor = find_handover(draft, move.successor, session);
  if (move.phase == MovePhase::kReleasing) return source.state == HandoverState::kEnded;
  if (successor.state == HandoverState::kEnded) return true;  // The stream is sealed.
  if (successor.state != HandoverState::kCaughtUp) return false;
  return move.phase == MovePhase::kFollowing || is_bug_planted("hand_over_before_verification") ||
         (source.state == HandoverState::kPaused && source.record_count == successor.record_count);
}

// Returns whether it has pinned any.
bool pin_failed_sessions(ConfigurationDraft& draft, const SessionMove& move) {
  const std::size_t previous_count = draft.pinned_sessions.size();
  for (const HandoverStatus& status : draft.get_health(move.successor).handovers) {
    if (status.state == HandoverState::kFailed) draft.pinned_sessions.push_back(status.session);
  }
  return draft.pinned_sessions.size() > previous_count;
}

// Returns the CPU time in seconds that successors would need to repeat the day of the machine's sessions.
double predict_follower_work(const ConfigurationDraft& draft, MachineIndex machine) {
  const MachineHealth& health = draft.view.machines[machine].health;
  double slice_time = 0;
  std::map<SessionPath, double> book_times;
  for (const SessionLoad& load : health.session_loads) {
    if (load.remaining_share <= 0) continue;
    slice_time += load.cpu_time / load.remaining_share;
    double& book_time = book_times[load.session.path];
    book_time = std::max(book_time, load.book_time / load.remaining_share);
  }
  for (const auto& [path, book_time] : book_times) slice_time += book_time;
  return slice_time * health.slowest_position.value_or(0);
}

// A machine that has got SIGTERM exits soon, and a forced move then saves the wait for its silence.
Duration get_handover_deadline(const ConfigurationDraft& draft, MachineIndex machine) {
  return draft.view.machines[machine].health.is_leaving ? kMaxLeavingDuration * 4 / 5
                                                        : draft.setup.timeouts.get_long_timeout();
}

// Successors that miss the deadline only take cores and feed from other sessions, and delay the forced move.
bool may_meet_deadline(const ConfigurationDraft& draft, MachineIndex machine) {
  const MachineIndex replacement = draft.machines[machine].replacement;
  const std::size_t core_count =
      replacement != kNoMachine ? draft.setup.machines[replacement].core_count
                                : draft.setup.settings.max_hosts_per_split * draft.setup.machines[machine].core_count;
  const double deadline = static_cast<double>(get_handover_deadline(draft, machine)) / kSecond;
  return predict_follower_work(draft, machine) / static_cast<double>(core_count) <
         draft.setup.settings.min_follower_overrun * deadline;
}

}  // namespace

bool is_session_movable(const ConfigurationDraft& draft, NodeIndex host, SessionAssignment session) {
  const auto is_moving = [&](const SessionMove& move) {
    return move.source == host && std::ranges::count(draft.get_spec(move.successor).sessions, session) > 0;
  };
  return std::ranges::count(draft.pinned_sessions, session) == 0 && std::ranges::none_of(draft.moves, is_moving) &&
         std::ranges::count(draft.suspensions, session.strategy_index, &Suspension::strategy_index) == 0;
}

bool start_move(ConfigurationDraft& draft, NodeIndex source, const std::vector<SessionAssignment>& sessions,
                MachineIndex target) {
  constexpr std::size_t kMaxAddedNodeCount = 3;
  // Forced moves get the last quarter.
  if (draft.nodes.size() + kMaxAddedNodeCount > kMaxNodeCount / 4 * 3) return false;
  draft.add_missing_publisher(target);
  const NodeIndex successor = draft.add_host(source, sessions, target);
  draft.added_nodes.back().is_added_for_move = true;
  draft.nodes[successor].has_left_slow_machine |=
      draft.machines[draft.nodes[source].machine].exclusion == Exclusion::kSlow;
  draft.moves.push_back({source, successor});
  return true;
}

void MovePolicy::advance_moves(ConfigurationDraft& draft) {
  // A move that ends shifts only those after it.
  for (std::size_t index = draft.moves.size(); index-- > 0;) advance_move(draft, draft.moves[index]);
}

void MovePolicy::advance_move(ConfigurationDraft& draft, SessionMove& move) {
  const ControlTimeouts& timeouts = draft.setup.timeouts;
  const NodeHealth& successor = draft.get_health(move.successor);
  const Duration duration = phases_.observe_condition({move.successor, move.phase}, draft.view.now);
  const bool is_overdue = duration >= (move.phase == MovePhase::kFollowing ? timeouts.get_follower_timeout()
                                                                           : timeouts.get_pause_timeout());
  const bool is_ready = std::ranges::all_of(draft.get_spec(move.successor).sessions, [&](SessionAssignment session) {
    return is_session_ready(draft, move, session);
  });
  if (move.phase == MovePhase::kReleasing) {
    if (is_ready || is_overdue) draft.end_move(move.successor);
  } else if (pin_failed_sessions(draft, move) || successor.has_failed() || successor.is_done) {
    draft.end_move(move.successor);
  } else if (is_ready) {
    move.phase = move.phase == MovePhase::kFollowing ? MovePhase::kPausing : MovePhase::kReleasing;
    move.phase_version = draft.version;
  } else if (is_overdue) {
    draft.end_move(move.successor);
  }
}

void MovePolicy::drain_machines(ConfigurationDraft& draft) {
  std::vector<double> loads;
  for (NodeIndex host = 0; host < draft.nodes.size(); ++host) {
    const MachineIndex machine = draft.nodes[host].machine;
    if (machine == kNoMachine) continue;
    const Exclusion exclusion = draft.machines[machine].exclusion;
    const bool is_slow = exclusion == Exclusion::kSlow && !draft.nodes[host].has_left_slow_machine;
    if ((!is_slow && exclusion != Exclusion::kLeaving) || !can_hand_over(draft, host)) continue;
    // The prediction cancels no move that has started.
    if (!is_slow &&
        (leaving_machines_.observe_condition(machine, draft.view.now) >= get_handover_deadline(draft, machine) ||
         (std::ranges::count(draft.moves, host, &SessionMove::source) == 0 && !may_meet_deadline(draft, machine)))) {
      force_move(draft, host);
    } else if (draft.view.now >= next_attempt_times_[host]) {
      drain_host(draft, host, loads);
    }
  }
}

// Each target gets one successor, so that its sessions share their books.
void MovePolicy::drain_host(ConfigurationDraft& draft, NodeIndex host, std::vector<double>& loads) {
  std::vector<SessionAssignment> sessions = draft.list_sessions(host);
  std::erase_if(sessions, [&](SessionAssignment session) { return !is_session_movable(draft, host, session); });
  if (sessions.empty()) return;
  const std::vector<MachineIndex> targets = list_targets(draft, host);
  if (targets.empty()) return;
  next_attempt_times_[host] = draft.view.now + draft.setup.timeouts.get_suspicion_timeout();
  for (const auto& [target, part] : spread_sessions(draft, host, sessions, targets, loads))
    start_move(draft, host, part, target);
}

}  // namespace lomond
