#include "cluster/controller/balance/placement_model.h"

#include <algorithm>

namespace lomond {
namespace {

// Without a local replica, a commit waits for two other machines instead of the first of two.
constexpr double kRemoteQuorumFactor = 1.5;
// In seconds. A step that waits longer outside its quorum does so for the other work of its machine.
constexpr double kMaxOwnStepWait = 300e-6;

}  // namespace

PlacementModel::PlacementModel(const ControlSettings& settings, std::vector<ModeledMachine> machines)
    : settings_(&settings), machines_(std::move(machines)) {
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) update_group(machine);
}

bool PlacementModel::is_critical(MachineIndex machine) const {
  const ModeledMachine& model = machines_[machine];
  if (model.sessions.empty()) return false;
  const SessionLoad& load = model.sessions.front().get_load();
  return model.step_time >= settings_->min_active_share * (model.step_time + load.total_time - load.active_time) ||
         (model.is_cpu_bound() && model.busy_share >= settings_->min_busy_share);
}

void PlacementModel::add_session(const ModeledSession& session, MachineIndex machine) {
  machines_[machine].sessions.push_back(session);
  update_group(machine);
}

void PlacementModel::remove_session(SessionAssignment session, MachineIndex machine) {
  std::erase_if(machines_[machine].sessions,
                [&](const ModeledSession& other) { return other.get_load().session == session; });
  update_group(machine);
}

void PlacementModel::update_group(MachineIndex machine) {
  ModeledMachine& model = machines_[machine];
  model.work = model.round_count = 0;
  model.core_time = model.background_work / model.core_count;
  for (const ModeledSession& session : model.sessions) {
    model.work += get_work(session.get_load());
    model.core_time += session.measurement.get_core_work(machine) / model.core_count;
    model.round_count = std::max(model.round_count, session.get_load().step_count);
  }
  update_time(machine);
  for (const MachineIndex peer : model.peers) update_time(peer);
}

void PlacementModel::update_time(MachineIndex machine) {
  ModeledMachine& model = machines_[machine];
  model.step_time = 0;
  for (ModeledSession& session : model.sessions) {
    const double time = predict_time(session, machine, model.work - get_work(session.get_load()));
    if (time <= model.step_time) continue;
    model.step_time = time;
    std::swap(session, model.sessions.front());
  }
  model.time = model.sessions.empty() ? 0 : std::max(model.step_time, model.core_time);
}

// It includes the time that the strategy sleeps or reads files.
double PlacementModel::predict_compute_time(const ModeledSession& session, MachineIndex machine) const {
  const SessionLoad& load = session.get_load();
  const MachineIndex origin = session.measurement.machine;
  return load.cpu_time * machines_[machine].probe_time / machines_[origin].probe_time +
         std::max(0.0, load.active_time - load.cpu_time - load.wait_time);
}

double PlacementModel::predict_own_time(const ModeledSession& session, MachineIndex machine) const {
  const SessionLoad& load = session.get_load();
  const MachineIndex origin = session.measurement.machine;
  if (machine == origin) return load.active_time;
  const ModeledMachine& source = machines_[origin];
  const ModeledMachine& target = machines_[machine];
  const bool is_unmeasured_remote = target.sessions.empty() && target.peers.empty() && !source.peers.empty();
  const double latency = target.quorum_latency * (is_unmeasured_remote ? kRemoteQuorumFactor : 1);
  // It is negative as far as the session computes during its quorums.
  const double other_wait_time = std::clamp(load.wait_time - load.step_count * source.quorum_latency, -load.cpu_time,
                                            load.step_count * kMaxOwnStepWait);
  return predict_compute_time(session, machine) + std::max(0.0, load.step_count * latency + other_wait_time);
}

// Sessions delay each other by their work, as far as they share a core.
double PlacementModel::predict_time(const ModeledSession& session, MachineIndex machine, double other_work) const {
  for (const MachineIndex peer : machines_[machine].peers)
    other_work += kPeerRoundOverhead * std::min(machines_[peer].round_count, session.get_load().step_count);
  return predict_own_time(session, machine) + other_work / machines_[machine].core_count;
}

std::optional<MovePrediction> PlacementModel::predict_move(const ModeledSession& session, double source_step_time,
                                                           MachineIndex target) const {
  const SessionLoad& load = session.get_load();
  const ModeledMachine& model = machines_[target];
  // The follower repeats the day so far, while the session continues on the source.
  const double replay_time = predict_compute_time(session, target) + load.book_time / model.core_count;
  const double total_time = load.total_time + std::max(0.0, source_step_time - load.active_time);
  if (total_time <= 0 || replay_time > settings_->max_follower_share * total_time) return std::nullopt;
  const double finished_ratio = (1 - load.remaining_share) / load.remaining_share;
  const double follower_work = finished_ratio * (load.cpu_time + load.book_time);
  const auto predict_neighbor_time = [&](double work) {
    return model.sessions.empty() ? 0 : model.step_time + work / model.core_count;
  };
  const double added_core_time = session.measurement.get_core_work(target) / model.core_count;
  const double target_time = std::max({predict_time(session, target, model.work), predict_neighbor_time(get_work(load)),
                                       model.core_time + added_core_time});
  double time = std::max({target_time, predict_neighbor_time(std::max(follower_work, get_work(load))),
                          model.core_time + (1 + finished_ratio) * added_core_time});
  for (const MachineIndex index : model.peers) {
    if (!is_critical(index)) continue;
    const ModeledMachine& peer = machines_[index];
    const double round_count = std::min(load.step_count, peer.round_count) - model.round_count;
    if (round_count > 0) time = std::max(time, peer.step_time + kPeerRoundOverhead * round_count / peer.core_count);
  }
  return MovePrediction{time, target_time, std::min(finished_ratio * replay_time / (total_time - replay_time), 1.0)};
}

}  // namespace lomond
