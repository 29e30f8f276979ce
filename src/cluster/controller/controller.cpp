#include "cluster/controller/controller.h"

#include "cluster/controller/membership_policy.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

// One version has the ports of all machines that answer, so that nodes start with their peers' addresses.
void add_ports(ConfigurationDraft& draft) {
  std::vector<NodeIndex> bound_nodes;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const NodeAssignment& node = draft.nodes[index];
    if (node.ports || node.machine == kNoMachine || find_machine_without_placement(draft, index)) continue;
    if (draft.get_health(index).assignment != 0) {
      bound_nodes.push_back(index);
    } else if (draft.view.get_silence(node.machine) < draft.view.max_report_age) {
      return;
    }
  }
  for (const NodeIndex index : bound_nodes) draft.nodes[index].ports = draft.get_health(index).ports;
}

// Its source still has the sessions.
bool is_follower(const ConfigurationDraft& draft, NodeIndex index) {
  const SessionMove* move = draft.find_move_to(index);
  return move != nullptr && move->phase != MovePhase::kReleasing;
}

void detect_end(ConfigurationDraft& draft) {
  bool has_work = false;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    if (draft.nodes[index].machine == kNoMachine) continue;
    const NodeSpec& spec = draft.get_spec(index);
    const bool is_done = draft.is_done(index);
    // The coordinator reports the seals of the sequencer's streams.
    if (spec.role == Role::kSequencer || spec.role == Role::kCoordinator) draft.is_tape_journalled |= is_done;
    if (spec.role == Role::kJournal)
      has_work |= is_replica_recovering(draft, index) || is_group_unreachable(draft, index);
    if (spec.role == Role::kHost || spec.holds_window) has_work |= !is_done && !is_follower(draft, index);
    merge_suspensions(draft.suspensions, draft.get_health(index).suspensions);
  }
  if (draft.is_tape_journalled && !has_work)
    draft.end_run(draft.suspensions.empty() ? RunPhase::kFinished : RunPhase::kSuspended);
  for (const MachineView& machine : draft.view.machines) {
    if (machine.health.is_stop_requested) draft.end_run(RunPhase::kStopped);
  }
  // Elections use the other half.
  if (draft.version % kAssignmentsPerLaunch > kAssignmentsPerLaunch / 2)
    draft.end_run(RunPhase::kFailed, "the machines keep failing and returning; repeat the command");
}

}  // namespace

Controller::Controller(const LaunchSetup& setup, Timestamp now, Timestamp tape_time)
    : setup_(setup), view_{now, std::vector(setup.machines.size(), MachineView{.report_time = now}), tape_time} {
  view_.max_report_age = 2 * setup.settings.heartbeat_interval;
}

bool Controller::handle_report(MachineIndex machine, const MachineReport& report, Timestamp now) {
  const MachineHealth& health = report.health;
  MachineView& view = view_.machines.at(machine);
  const bool has_news = report.incarnation != view.incarnation || health.nodes != view.health.nodes ||
                        health.is_stop_requested || health.is_leaving != view.health.is_leaving ||
                        health.membership_change;
  const Duration silence = now - std::exchange(view.report_time, now);
  if (silence >= view_.max_report_age)
    view.link_recovery_time = now + std::min(silence, setup_.timeouts.get_loss_timeout()) + kSecond;
  view.incarnation = report.incarnation;
  view.version = report.version;
  view.health = health;
  view_.tape_time = std::max(view_.tape_time, health.tape_time);
  return has_news;
}

void Controller::add_round_trip(MachineIndex machine, Duration round_trip) {
  std::deque<Duration>& round_trips = view_.machines[machine].round_trips;
  round_trips.push_back(std::max<Duration>(round_trip, 0));
  if (round_trips.size() > MachineView::kRoundTripCount) round_trips.pop_front();
}

std::optional<Configuration> Controller::plan_configuration(const Configuration& current, Timestamp now) {
  if (current.phase != RunPhase::kRunning) return std::nullopt;
  view_.now = now;
  view_.machines.resize(current.machines.size(), {.report_time = now});
  pace_policy_.update_pace(setup_, current, view_);
  ConfigurationDraft draft(setup_, view_, current);
  detect_end(draft);
  if (draft.phase == RunPhase::kRunning) {
    overload_policy_.update_overload_factor(draft);
    machine_policy_.update_membership(draft);
    machine_policy_.exclude_slow_machines(draft);
    choose_replacements(draft);
    move_policy_.advance_moves(draft);
    handle_failed_nodes(draft);
    replica_policy_.repair_groups(draft);
    move_policy_.drain_machines(draft);
    machine_policy_.shed_hosts(draft);
    evacuate_machines(draft);
    limit_sequencer_wait(draft, sequencer_waits_);
    link_policy_.avoid_broken_links(draft);
    balance_policy_.balance_sessions(draft);
    add_missing_publishers(draft);
    replace_voters(draft);
    release_leaving_machines(draft);
    add_ports(draft);
    apply_membership_change(draft);
  }
  Configuration& next = draft;
  const AssignmentNumber version = std::exchange(next.version, current.version);
  if (encode_value(next) == encode_value(current)) return std::nullopt;
  next.version = version;
  return next;
}

}  // namespace lomond
