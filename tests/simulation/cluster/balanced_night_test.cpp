// The balancer in a closed loop with a model of a night on one-core machines, in steps of one second. The model's
// constants are from journal/decisions/group-balancing.md, and differ on purpose from those of the balancer.
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "cluster/controller/balance_policy.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSessionCount = 600;
constexpr double kSliceCount = 1500;
constexpr double kMedianLatency = 1.4e-3;
constexpr double kStepCpuTime = 80e-6;
constexpr double kSliceBookTime = 15e-3;
constexpr double kMinSliceTime = 0.09;  // The sequencer's.
constexpr double kPauseTime = 1.5;

double get_night_step_count(std::uint32_t rank) {
  const std::map<double, double> counts{{0, 516e3},   {10, 429e3}, {50, 350e3}, {100, 266e3},
                                        {200, 110e3}, {300, 96e3}, {400, 27e3}, {600, 2e3}};
  const auto next = counts.upper_bound(rank);
  const auto previous = std::prev(next);
  return std::lerp(previous->second, next->second, (rank - previous->first) / (next->first - previous->first));
}

class BalancedNight {
 public:
  BalancedNight(std::uint64_t seed, MachineIndex machine_count) : random_(seed), machines_(machine_count) {
    for (MachineIndex machine = 0; machine < machine_count; ++machine) add_node({.role = Role::kJournal}, machine);
    for (MachineIndex machine = 0; machine < machine_count; ++machine) {
      setup_.machines.push_back({.roles = {Role::kJournal, Role::kHost}});
      const double deviation = draw_deviation();
      machines_[machine].latency = kMedianLatency * std::exp(deviation * (deviation < 0 ? 0.12 : 0.2));
      machines_[machine].flush_ratio = 0.18 * std::exp(0.1 * draw_deviation());
      add_node({.role = Role::kHost, .path = SessionPath::kSim}, machine);
    }
    std::vector<std::uint32_t> ranks(kSessionCount);
    std::iota(ranks.begin(), ranks.end(), 0);
    for (std::uint32_t index = 0; index < kSessionCount; ++index) {
      std::swap(ranks[index], ranks[index + random_.draw_below(kSessionCount - index)]);
      const MachineIndex machine = index % machine_count;
      setup_.topology[machine_count + machine].sessions.push_back({SessionPath::kSim, index});
      sessions_.push_back({machine, get_night_step_count(ranks[index]) / kSliceCount});
    }
    configuration_.machines.assign(machine_count, {.incarnation = 1});
    view_.machines.assign(machine_count, {.incarnation = 1});
  }

  // Returns the seconds until the last session has ended.
  double run_night() {
    for (; std::ranges::min(sessions_, {}, &Session::position).position < kSliceCount; view_.now += kSecond) {
      run_second();
      ConfigurationDraft draft(setup_, view_, configuration_);
      advance_moves(draft);
      policy_.balance_sessions(draft);
      configuration_ = static_cast<const Configuration&>(draft);
    }
    return static_cast<double>(view_.now) / kSecond;
  }

  std::uint64_t get_move_count() const { return configuration_.counters.sessions_handed_over; }

 private:
  struct Machine {
    double latency = 0;  // In a quiet group.
    double flush_ratio = 0;
    double drift = 0;
    double activity = 0;  // The sum of the shares of the last second in which its sessions took steps.
    double follower_count = 0;
  };

  struct Session {
    MachineIndex machine = 0;
    double slice_step_count = 0;
    double position = 0;
    double drift = 0;
    double activity = 0;
    double follower_position = 0;
    double pause_time = 0;
    double age = 0;  // On its machine.
  };

  void add_node(NodeSpec spec, MachineIndex machine) {
    setup_.topology.push_back(std::move(spec));
    configuration_.nodes.push_back({machine});
  }

  // Nearly normal, with a variance of 1.
  double draw_deviation() {
    return 2 * (random_.draw_fraction() + random_.draw_fraction() + random_.draw_fraction()) - 3;
  }

  // Returns a factor near 1 whose logarithm has that deviation, and which loses its memory in `period` seconds.
  double advance_drift(double& drift, double deviation, double period) {
    drift += deviation * std::sqrt(2 / period) * draw_deviation() - drift / period;
    return std::exp(drift);
  }

  void run_second() {
    const double ahead_position = 1.1 * std::ranges::min(sessions_, {}, &Session::position).position + 10;
    view_.ahead_position = ahead_position;
    const std::vector<Machine> previous = machines_;
    for (MachineIndex index = 0; index < machines_.size(); ++index) {
      advance_drift(machines_[index].drift, 0.1, 30);
      machines_[index].activity = 0;
      view_.machines[index] = {.incarnation = 1, .report_time = view_.now};
    }
    for (std::uint32_t index = 0; index < sessions_.size(); ++index) {
      Session& session = sessions_[index];
      if (session.position >= kSliceCount) continue;
      Machine& machine = machines_[session.machine];
      double peer_activity = 0;
      for (const MachineIndex peer : get_peers(session.machine))
        peer_activity += std::min(previous[peer].activity, 1.0) + previous[peer].follower_count / 2;
      const double activity = previous[session.machine].activity;
      // Rare steps find the machines' cores halted, and the rounds of sessions that are ahead go to one peer.
      const double latency = machine.latency * std::exp(machine.drift) * (1 + 0.08 * peer_activity) *
                             (1.3 - 0.3 * std::min(activity, 1.0)) * (session.position < ahead_position ? 1 : 1.12);
      const double other_activity = std::max(activity - session.activity, 0.0) + machine.follower_count;
      const double step_count = session.slice_step_count * advance_drift(session.drift, 0.2, 10);
      const double active_time = step_count * (latency + 2 * kStepCpuTime + 0.22e-3 * other_activity);
      const double total_time = std::max(active_time, kMinSliceTime);
      const double paused_share = std::min(session.pause_time, 1.0);
      session.pause_time -= paused_share;
      session.position += (1 - paused_share) / total_time;
      machine.activity += session.activity = active_time / total_time;
      MachineHealth& health = view_.machines[session.machine].health;
      health.quorum_latency = latency;
      health.slowest_position = std::min(session.position, health.slowest_position.value_or(kSliceCount));
      if (++session.age < 5 || session.position >= kSliceCount) continue;
      SessionLoad& load = health.session_loads.emplace_back(
          SessionAssignment{SessionPath::kSim, index}, step_count, step_count * kStepCpuTime, active_time, total_time,
          kSliceBookTime, active_time - step_count * kStepCpuTime, 1 - session.position / kSliceCount);
      for (const auto member : kSessionLoadMembers) load.*member *= load.remaining_share;
    }
    for (MachineIndex index = 0; index < machines_.size(); ++index) {
      const Machine& machine = machines_[index];
      if (machine.activity + machines_[get_peers(index)[0]].activity + machines_[get_peers(index)[1]].activity > 0)
        view_.machines[index].health.flush_latency = machine.flush_ratio * machine.latency * std::exp(machine.drift);
    }
  }

  void advance_moves(ConfigurationDraft& draft) {
    for (Machine& machine : machines_) machine.follower_count = 0;
    for (const SessionMove& move : std::vector(draft.moves)) {
      Session& session = sessions_[draft.get_spec(move.successor).sessions.front().strategy_index];
      const MachineIndex target = draft.nodes[move.successor].machine;
      ++machines_[target].follower_count;
      session.follower_position += 0.5 / (kSliceBookTime + session.slice_step_count * kStepCpuTime);
      if (session.follower_position < session.position) continue;
      std::ranges::find(draft.moves, move.successor, &SessionMove::successor)->phase = MovePhase::kReleasing;
      draft.end_move(move.successor);
      session = {.machine = target,
                 .slice_step_count = session.slice_step_count,
                 .position = session.position,
                 .pause_time = kPauseTime};
    }
  }

  Random random_;
  LaunchSetup setup_;
  ClusterView view_;
  Configuration configuration_;
  BalancePolicy policy_;
  std::vector<Machine> machines_;
  std::vector<Session> sessions_;
};

// The busiest session alone in a group of median machines would need 805 s.
TEST(BalancedNightTest, GivesTheBusiestSessionsFastMachinesWithQuietPeers) {
  constexpr int kSeedCount = 3;
  double total_time = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    BalancedNight night(seed, 498);
    total_time += night.run_night();
    EXPECT_LT(night.get_move_count(), kSessionCount * 5 / 4);
  }
  EXPECT_LT(total_time / kSeedCount, 710);
}

}  // namespace
}  // namespace lomond
