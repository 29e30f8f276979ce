#include "cluster/controller/balance_policy.h"

#include <cmath>

#include "cluster/controller/move_policy.h"
#include "cluster/controller/node_policy.h"

namespace lomond {
namespace {

// In seconds: what one step costs its machine outside the worker, in the relay, replicas, gateway and network stack.
constexpr double kStepOverhead = 200e-6;
// Likewise: what a round costs the sessions on a machine that only stores it.
constexpr double kPeerRoundOverhead = 100e-6;
// Without a local replica, a commit waits for two other machines instead of the first of two.
constexpr double kRemoteQuorumFactor = 1.5;
// In seconds. A step that waits longer outside its quorum does so for the other sessions of its machine.
constexpr double kMaxOwnStepWait = 300e-6;

// All times are in the unit of SessionLoad.
struct MachineModel {
  std::vector<std::pair<NodeIndex, SessionLoad>> sessions;  // With their hosts.
  double time = 0;                                          // Of its slowest session.
  double work = 0;                                          // Per core.
  double remaining_share = 1;                               // Of the tape, for its slowest session.
  double core_count = 1;
  double round_count = 0;  // Its sessions share the rounds of the one with the most steps.
  double quorum_latency = 0;
  std::vector<MachineIndex> peers;
  double probe_time = 1;
  double unmeasured_load = 0;  // The planned load per core of its other nodes.
  bool is_critical = false;
  bool has_move = false;
  bool is_settled = true;
};

double get_work(const SessionLoad& load) { return load.cpu_time + kStepOverhead * load.step_count; }

std::vector<MachineModel> model_machines(const ConfigurationDraft& draft, const LoadHistory& history) {
  std::vector<MachineModel> models(draft.machines.size());
  const std::vector<double> latencies = history.list_quorum_latencies();
  std::vector<std::vector<MachineIndex>> peer_machines = draft.list_peer_machines(draft.setup);
  for (NodeIndex index = 0; index < draft.nodes.size(); ++index) {
    const MachineIndex machine = draft.nodes[index].machine;
    if (machine == kNoMachine) continue;
    MachineModel& model = models[machine];
    if (!can_hand_over(draft, index)) {
      if (!draft.get_health(index).is_done) model.unmeasured_load += draft.get_spec(index).load;
      continue;
    }
    const std::vector<SessionLoad>& loads = draft.view.machines[machine].health.session_loads;
    for (const SessionAssignment session : draft.list_sessions(index)) {
      const auto load = std::ranges::find(loads, session, &SessionLoad::session);
      if (load == loads.end()) {
        model.unmeasured_load += draft.get_spec(index).load;
      } else {
        model.sessions.emplace_back(index, history.get_session_load(*load));
      }
    }
  }
  for (MachineIndex machine = 0; machine < models.size(); ++machine) {
    const MachineHealth& health = draft.view.machines[machine].health;
    MachineModel& model = models[machine];
    model.core_count = draft.setup.machines[machine].core_count;
    model.peers = std::move(peer_machines[machine]);
    model.quorum_latency = latencies.at(machine);
    model.probe_time = static_cast<double>(health.load.probe_time);
    model.unmeasured_load += health.other_load;
    for (const auto& [host, load] : model.sessions) {
      model.work += get_work(load) / model.core_count;
      model.round_count = std::max(model.round_count, load.step_count);
      if (load.active_time <= model.time) continue;
      model.time = load.active_time;
      model.remaining_share = load.remaining_share;
      model.is_critical = load.active_time >= draft.setup.settings.min_active_share * load.total_time;
    }
  }
  for (const SessionMove& move : draft.moves) {
    for (const NodeIndex host : {move.source, move.successor}) models[draft.nodes[host].machine].has_move = true;
  }
  return models;
}

// Sessions delay each other by their work, as far as they share a core.
double predict_source_time(const MachineModel& source, const SessionLoad& moved) {
  double time = 0;
  for (const auto& [host, load] : source.sessions) {
    if (load.session != moved.session)
      time = std::max(time, std::max(load.cpu_time, load.active_time - get_work(moved) / source.core_count));
  }
  return time;
}

// It includes the time that the strategy sleeps or reads files, which is what the other terms do not explain.
double predict_compute_time(const MachineModel& source, const MachineModel& target, const SessionLoad& moved) {
  const double explained_time = moved.cpu_time + moved.wait_time + source.work - get_work(moved) / source.core_count;
  return moved.cpu_time * target.probe_time / source.probe_time + std::max(0.0, moved.active_time - explained_time);
}

double predict_target_time(const MachineModel& source, const MachineModel& target, const SessionLoad& moved) {
  const bool is_unmeasured_remote = target.sessions.empty() && target.peers.empty() && !source.peers.empty();
  const double latency = target.quorum_latency * (is_unmeasured_remote ? kRemoteQuorumFactor : 1);
  const double other_wait_time =
      std::clamp(moved.wait_time - moved.step_count * source.quorum_latency, 0.0, moved.step_count * kMaxOwnStepWait);
  const double own_time = predict_compute_time(source, target, moved) + moved.step_count * latency + other_wait_time;
  return std::max(own_time + target.work, target.time + get_work(moved) / target.core_count);
}

// Only the sessions on the target's peers that the added rounds delay count.
double predict_peer_time(const std::vector<MachineModel>& models, const MachineModel& source,
                         const MachineModel& target, const SessionLoad& moved) {
  double time = 0;
  for (const MachineIndex index : target.peers) {
    const MachineModel& peer = models[index];
    if (&peer != &source && moved.step_count > target.round_count && peer.is_critical)
      time = std::max(time, peer.time + kPeerRoundOverhead * (moved.step_count - target.round_count) / peer.core_count);
  }
  return time;
}

struct MoveCandidate {
  // The longest time of the affected machines, that of the target, and then the target's other load.
  std::tuple<double, double, double> rank;
  NodeIndex host = 0;
  SessionAssignment session;
  MachineIndex target = 0;
};

std::optional<MoveCandidate> find_best_move(const ConfigurationDraft& draft, const std::vector<MachineModel>& models,
                                            const MachineModel& source,
                                            const std::function<bool(SessionAssignment)>& is_due) {
  const ControlSettings& settings = draft.setup.settings;
  const double max_time = (1 - settings.min_gain / source.remaining_share) * source.time;
  std::optional<MoveCandidate> best;
  for (const auto& [host, load] : source.sessions) {
    const double source_time = predict_source_time(source, load);
    if (source_time > max_time || !is_due(load.session) || !is_session_movable(draft, host, load.session)) continue;
    for (const MachineIndex machine : list_targets(draft, host)) {
      const MachineModel& target = models[machine];
      if (draft.setup.machines[machine].is_spare || !target.is_settled) continue;
      // The follower repeats the day so far, while the session continues on the source.
      const double replay_time = predict_compute_time(source, target, load) + load.book_time / target.core_count;
      if (replay_time > settings.max_follower_share * load.total_time) continue;
      const double finished_ratio = (1 - load.remaining_share) / load.remaining_share;
      const double delay_share = std::min(finished_ratio * replay_time / (load.total_time - replay_time), 1.0);
      const double target_time = predict_target_time(source, target, load);
      const double time = std::max({std::lerp(std::max(source_time, target_time), source.time, delay_share),
                                    target.time + finished_ratio * (load.cpu_time + load.book_time) / target.core_count,
                                    predict_peer_time(models, source, target, load)});
      const std::tuple rank{time, target_time, target.unmeasured_load / target.core_count};
      if (time <= max_time && (!best || rank < best->rank)) best = MoveCandidate{rank, host, load.session, machine};
    }
  }
  return best;
}

}  // namespace

void BalancePolicy::balance_sessions(ConfigurationDraft& draft) {
  const Timestamp now = draft.view.now;
  const ControlSettings& settings = draft.setup.settings;
  if (draft.setup.is_local || now < next_time_) return;
  next_time_ = now + kBalanceInterval;
  start_time_ = std::min(start_time_, now);
  const double history_duration = settings.history_share * static_cast<double>(now - start_time_);
  history_.add_reports(draft.view, 1 - kBalanceInterval / std::max<double>(history_duration, kBalanceInterval));
  std::vector<MachineModel> models = model_machines(draft, history_);
  std::vector<MachineIndex> sources;
  for (MachineIndex machine = 0; machine < models.size(); ++machine) {
    MachineModel& model = models[machine];
    if (model.has_move) settle_times_[machine] = now + kSessionLoadPeriod;
    model.is_settled = now >= settle_times_[machine];
    if (model.is_critical && draft.machines[machine].exclusion == Exclusion::kNone) sources.push_back(machine);
  }
  std::ranges::sort(sources, std::greater(), [&](MachineIndex machine) { return models[machine].time; });
  const double min_time = settings.min_critical_share * std::ranges::max(models, {}, &MachineModel::time).time;
  for (const MachineIndex machine : sources) {
    if (models[machine].time < min_time || draft.moves.size() > draft.machines.size() / settings.machines_per_move)
      break;
    if (!models[machine].is_settled) continue;
    const std::optional<MoveCandidate> move = find_best_move(
        draft, models, models[machine], [&](SessionAssignment session) { return now >= next_move_times_[session]; });
    if (!move || !start_move(draft, move->host, {move->session}, move->target)) continue;
    next_move_times_[move->session] = now + std::max(settings.move_interval, static_cast<Duration>(history_duration));
    models[move->target].is_settled = false;
    settle_times_[move->target] = now + kBalanceInterval + kSessionLoadPeriod;
    settle_times_[machine] = now + kSessionLoadPeriod / 2;
  }
}

}  // namespace lomond
