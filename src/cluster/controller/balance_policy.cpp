#include "cluster/controller/balance_policy.h"

#include "cluster/controller/balance/move_planner.h"
#include "cluster/controller/move_policy.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

// In each kBalanceInterval. A plan takes up to 2 ms on 1,000 machines, during which the controller answers nothing.
constexpr std::size_t kMaxPlanCount = 16;
// Between two plans for one machine, so that the slowest machines do not take all of them.
constexpr Duration kPlanInterval = 3 * kBalanceInterval;

}  // namespace

// A session that is moving counts on its target.
PlacementModel BalancePolicy::model_placement(const ConfigurationDraft& draft,
                                              std::vector<std::vector<MachineIndex>> peer_machines) {
  const std::vector<double> latencies = history_.list_quorum_latencies(peer_machines);
  std::vector<ModeledMachine> machines;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    const MachineHealth& health = draft.view.machines[machine].health;
    const MachineSpec& spec = draft.setup.machines[machine];
    machines.push_back({static_cast<double>(spec.core_count), latencies.at(machine),
                        static_cast<double>(health.load.probe_time), health.other_load,
                        history_.get_background_work(machine), history_.get_busy_share(machine),
                        !spec.is_spare && health.load.idle_share >= draft.setup.settings.min_target_idle_share,
                        std::move(peer_machines[machine])});
  }
  std::map<SessionAssignment, MachineIndex> targets;
  for (const SessionMove& move : draft.moves) {
    const MachineIndex target = draft.nodes[move.successor].machine;
    for (const SessionAssignment session : draft.get_spec(move.successor).sessions) {
      targets[session] = target;
      machines[target].follower_strategy_index = session.strategy_index;
    }
  }
  std::vector<std::pair<ModeledSession, MachineIndex>> sessions;
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const MachineIndex machine = draft.nodes[index].machine;
    if (machine == kNoMachine || draft.get_health(index).is_done) continue;
    if (!can_hand_over(draft, index)) {
      machines[machine].unmeasured_load += draft.get_spec(index).load;
      continue;
    }
    for (const SessionAssignment session : draft.list_sessions(index)) {
      const std::optional<MeasuredSession> measurement = history_.find_session(session, draft.view.now);
      if (!measurement) {
        machines[machine].unmeasured_load += draft.get_spec(index).load;
        continue;
      }
      const bool is_movable = measurement->machine == machine && draft.view.now >= next_move_times_[session] &&
                              draft.machines[machine].exclusion == Exclusion::kNone &&
                              is_session_movable(draft, index, session) && !draft.get_spec(index).reserves_machine;
      const auto target = targets.find(session);
      sessions.push_back({{*measurement, index, is_movable}, target == targets.end() ? machine : target->second});
    }
  }
  PlacementModel model(draft.setup.settings, std::move(machines));
  for (const auto& [session, machine] : sessions) model.add_session(session, machine);
  return model;
}

std::vector<MachineIndex> BalancePolicy::list_sources(const ConfigurationDraft& draft, const PlacementModel& model) {
  const auto get_time = [&](MachineIndex machine) { return model.get_machine(machine).time; };
  double max_time = 0;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine)
    max_time = std::max(max_time, get_time(machine));
  std::vector<MachineIndex> sources;
  for (MachineIndex machine = 0; machine < draft.machines.size(); ++machine) {
    if (model.is_critical(machine) && get_time(machine) >= draft.setup.settings.min_critical_share * max_time &&
        draft.machines[machine].exclusion == Exclusion::kNone && draft.view.now >= next_plan_times_[machine])
      sources.push_back(machine);
  }
  std::ranges::stable_sort(sources, std::greater(), get_time);
  sources.resize(std::min(sources.size(), kMaxPlanCount));
  return sources;
}

void BalancePolicy::balance_sessions(ConfigurationDraft& draft) {
  const Timestamp now = draft.view.now;
  const ControlSettings& settings = draft.setup.settings;
  if (draft.setup.is_local || now < next_time_) return;
  next_time_ = now + kBalanceInterval;
  start_time_ = std::min(start_time_, now);
  const double history_duration = settings.history_share * static_cast<double>(now - start_time_);
  std::vector<std::vector<MachineIndex>> peer_machines = draft.list_peer_machines(draft.setup);
  history_.add_reports(draft.view, peer_machines,
                       1 - kBalanceInterval / std::max<double>(history_duration, kBalanceInterval));
  PlacementModel model = model_placement(draft, std::move(peer_machines));
  std::map<NodeIndex, std::vector<MachineIndex>> targets;
  const TargetLister list_host_targets = [&](NodeIndex host) -> const std::vector<MachineIndex>& {
    const auto [entry, is_new] = targets.try_emplace(host);
    if (is_new) entry->second = list_targets(draft, host);
    return entry->second;
  };
  for (const MachineIndex source : list_sources(draft, model)) {
    if (draft.moves.size() > draft.machines.size() / settings.machines_per_move) break;
    // An earlier plan may have taken its sessions.
    if (!model.is_critical(source)) continue;
    next_plan_times_[source] = now + kPlanInterval;
    for (const PlannedMove& move : plan_moves(settings, list_host_targets, source, model)) {
      if (!start_move(draft, move.host, {move.session}, move.target)) return;
      next_move_times_[move.session] = now + std::max(settings.move_interval, static_cast<Duration>(history_duration));
    }
  }
}

}  // namespace lomond
