#include "cluster/controller/balance/load_history.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lomond {
namespace {

// A successor's machine reports its session only after kSessionLoadPeriod.
constexpr Duration kMaxReportAge = 2 * kSessionLoadPeriod;
// Of a session's time. The estimate of a larger delay would leave mostly its own error.
constexpr double kMaxDelayShare = 0.9;
// The rounds of sessions that are ahead go to one peer instead of the first of two.
constexpr double kOnePeerSlowdown = 1.1;
// The quorum grows with these powers of a machine's flush and of its faster peer's, because the disk and the network
// both follow the load of the hypervisor.
constexpr double kOwnFlushExponent = 0.6;
constexpr double kPeerFlushExponent = 0.35;
// In reports of a busy session: the weight of the estimate from the flushes, and what each report of those adds.
constexpr double kMinEstimateWeight = 1;
constexpr double kFlushReportWeight = 0.25;

double get_round_rate(const MachineHealth& health) {
  double rate = 0;
  for (const SessionLoad& load : health.session_loads) {
    if (load.total_time > 0) rate = std::max(rate, load.step_count / load.total_time);
  }
  return rate;
}

double get_quorum_share(const MachineHealth& health) { return get_round_rate(health) * health.quorum_latency; }

// Rare rounds find the cores halted, and take up to twice as long.
double get_weight(double quorum_share) { return std::min(quorum_share * quorum_share, 1.0); }

double get_work_share(const SessionLoad& load) { return load.total_time > 0 ? get_work(load) / load.total_time : 0; }

double get_book_share(const MachineHealth& health, SessionPath path) {
  const auto get_path = [](const SessionLoad& load) { return load.session.path; };
  return 1 / static_cast<double>(std::ranges::count(health.session_loads, path, get_path));
}

// The shares are of one core's time.
SessionLoad subtract_delays(SessionLoad load, double neighbor_share, double peer_share) {
  const double sleep_time =
      std::max(0.0, load.active_time - load.cpu_time - load.wait_time - neighbor_share * load.total_time);
  const double delay = std::min(std::min(neighbor_share + peer_share, kMaxDelayShare) * load.active_time,
                                std::max(0.0, load.active_time - load.cpu_time - sleep_time));
  load.active_time -= delay;
  load.total_time -= delay;
  load.wait_time = std::max(0.0, load.active_time - load.cpu_time - sleep_time);
  return load;
}

}  // namespace

void LoadHistory::add_reports(const ClusterView& view, const std::vector<std::vector<MachineIndex>>& peer_machines,
                              double decay) {
  machines_.resize(view.machines.size());
  Pace run_pace;
  for (const MachineView& machine : view.machines) run_pace.add_sessions(machine.health);
  for (MachineIndex machine = 0; machine < view.machines.size(); ++machine) {
    const MachineHealth& health = view.machines[machine].health;
    MachineSums& sums = machines_[machine];
    sums.quorum_latency.scale_weight(decay);
    sums.flush_latency.scale_weight(decay);
    sums.busy_share.scale_weight(decay);
    sums.background_work.scale_weight(decay);
    if (!view.is_responsive(machine)) continue;
    sums.busy_share.add_value(1 - health.load.idle_share);
    add_background_work(health, machine, run_pace);
    const double core_count = std::max(health.core_count, 1U);
    double peer_share = 0;
    double group_quorum_share = get_quorum_share(health);
    for (const MachineIndex peer : peer_machines.at(machine)) {
      if (!view.is_responsive(peer)) continue;
      peer_share += kPeerRoundOverhead * get_round_rate(view.machines[peer].health) / core_count;
      group_quorum_share += get_quorum_share(view.machines[peer].health);
    }
    if (health.flush_latency > 0) sums.flush_latency.add_value(health.flush_latency, get_weight(group_quorum_share));
    const bool is_ahead = view.ahead_position > 0 && health.slowest_position >= view.ahead_position;
    sums.quorum_latency.add_value(
        health.quorum_latency * (1 - std::min(peer_share, kMaxDelayShare)) / (is_ahead ? kOnePeerSlowdown : 1),
        get_weight(get_quorum_share(health)));
    double work_share = 0;
    for (const SessionLoad& load : health.session_loads) work_share += get_work_share(load);
    for (const SessionLoad& load : health.session_loads) {
      if (load.remaining_share <= 0) continue;
      add_session({subtract_delays(load, (work_share - get_work_share(load)) / core_count, peer_share), machine,
                   get_book_share(health, load.session.path)},
                  view.now, decay);
    }
  }
}

void LoadHistory::Pace::add_sessions(const MachineHealth& health) {
  for (const SessionLoad& load : health.session_loads) {
    if (load.remaining_share <= 0) continue;
    slice_time.add_value(load.total_time / load.remaining_share);
    remaining_share.add_value(load.remaining_share);
  }
}

// It lasts as long as the machine's sessions, or without any, as those of the run.
void LoadHistory::add_background_work(const MachineHealth& health, MachineIndex machine, const Pace& run_pace) {
  Pace pace;
  pace.add_sessions(health);
  if (pace.slice_time.weight == 0) pace = run_pace;
  if (pace.slice_time.weight == 0) return;
  double busy_core_count = (1 - health.load.idle_share) * health.core_count;
  for (const SessionLoad& load : health.session_loads) {
    const MeasuredSession session{load, machine, get_book_share(health, load.session.path)};
    if (load.total_time > 0) busy_core_count -= session.get_core_work(machine) / load.total_time;
  }
  machines_[machine].background_work.add_value(busy_core_count * pace.slice_time.get_mean());
  machines_[machine].remaining_share = pace.remaining_share.get_mean();
}

void LoadHistory::add_session(const MeasuredSession& session, Timestamp now, double decay) {
  const SessionLoad& load = session.load;
  SessionSums& sums = sessions_[load.session];
  if (std::exchange(sums.machine, session.machine) != session.machine) sums.members = {};
  sums.report_time = now;
  sums.remaining_share = load.remaining_share;
  sums.book_share = session.book_share;
  const auto add_value = [&](WeightedSum& sum, double value) {
    sum.scale_weight(decay);
    sum.add_value(value / load.remaining_share);
  };
  for (std::size_t index = 0; index < sums.members.size(); ++index)
    add_value(sums.members[index], load.*kSessionLoadMembers[index]);
  add_value(sums.step_count, load.step_count);
}

std::optional<MeasuredSession> LoadHistory::find_session(SessionAssignment session, Timestamp now) const {
  const auto entry = sessions_.find(session);
  if (entry == sessions_.end() || now - entry->second.report_time > kMaxReportAge) return std::nullopt;
  const SessionSums& sums = entry->second;
  SessionLoad load{.session = session, .remaining_share = sums.remaining_share};
  for (std::size_t index = 0; index < sums.members.size(); ++index)
    load.*kSessionLoadMembers[index] = sums.members[index].get_mean() * sums.remaining_share;
  // The steps per slice vary during the day, so all sessions are compared over the same period, even if they have
  // moved.
  const double factor = load.step_count == 0 ? 1 : sums.step_count.get_mean() * sums.remaining_share / load.step_count;
  for (const auto member : kSessionLoadMembers) load.*member *= factor;
  return MeasuredSession{load, sums.machine, sums.book_share};
}

// Returns 0 unless the machine has flushed.
double LoadHistory::get_flush_factor(MachineIndex machine, const std::vector<MachineIndex>& peers) const {
  const double own_latency = machines_[machine].flush_latency.get_mean();
  double peer_latency = 0;
  for (const MachineIndex peer : peers) {
    const double latency = machines_[peer].flush_latency.get_mean();
    if (latency > 0 && (peer_latency == 0 || latency < peer_latency)) peer_latency = latency;
  }
  return std::pow(own_latency, kOwnFlushExponent) *
         std::pow(peer_latency > 0 ? peer_latency : own_latency, kPeerFlushExponent);
}

std::vector<double> LoadHistory::list_quorum_latencies(
    const std::vector<std::vector<MachineIndex>>& peer_machines) const {
  // Of logarithms, so that one stalled machine changes little.
  WeightedSum latency;
  WeightedSum ratio;
  for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
    const auto [sum, weight] = machines_[machine].quorum_latency;
    if (sum <= 0) continue;
    latency.add_value(std::log(sum / weight), weight);
    if (const double factor = get_flush_factor(machine, peer_machines[machine]); factor > 0)
      ratio.add_value(std::log(sum / weight / factor), weight);
  }
  std::vector<double> latencies(machines_.size());
  for (MachineIndex machine = 0; machine < machines_.size() && latency.weight > 0; ++machine) {
    const double factor = ratio.weight > 0 ? get_flush_factor(machine, peer_machines[machine]) : 0;
    WeightedSum combined = machines_[machine].quorum_latency;
    combined.add_value(factor > 0 ? factor * std::exp(ratio.get_mean()) : std::exp(latency.get_mean()),
                       kMinEstimateWeight + kFlushReportWeight * machines_[machine].flush_latency.weight);
    latencies[machine] = combined.get_mean();
  }
  return latencies;
}

}  // namespace lomond
