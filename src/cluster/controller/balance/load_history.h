// Averages the machines' reports over a period that grows with the run. A move takes longer the later it starts, so it
// must rest on conditions that have lasted longer. The averages omit the delays that sessions cause each other, so they
// stay valid when a neighbor moves or finishes.
#pragma once

#include <map>
#include <optional>

#include "cluster/controller/state/cluster_view.h"

namespace lomond {

// In seconds: what one step costs its machine outside the worker, in the relay, replicas, gateway and network stack.
inline constexpr double kStepOverhead = 200e-6;
// Likewise: what a round costs the sessions on a machine that only stores it.
inline constexpr double kPeerRoundOverhead = 100e-6;
// A feed costs its machine this many times the CPU time of its books, with the publisher and the network stack.
inline constexpr double kFeedCostFactor = 2;

inline double get_work(const SessionLoad& load) { return load.cpu_time + kStepOverhead * load.step_count; }

// What a session would need on `machine`, if that and its peers had no other session.
struct MeasuredSession {
  SessionLoad load;
  MachineIndex machine = kNoMachine;
  double book_share = 1;  // Its part of load.book_time, which the sessions of a path share.

  // Returns the CPU time that it adds to `target`. A `sim` session's books stay behind for its replays.
  double get_core_work(MachineIndex target) const {
    const bool has_own_books = target != machine || load.session.path == SessionPath::kLive;
    return get_work(load) + (has_own_books ? kFeedCostFactor * book_share * load.book_time : 0);
  }
};

class LoadHistory {
 public:
  // Call it at regular intervals. Earlier reports then keep the share `decay` of their weight.
  void add_reports(const ClusterView& view, const std::vector<std::vector<MachineIndex>>& peer_machines, double decay);
  // Returns nullopt unless a machine has reported the session recently.
  std::optional<MeasuredSession> find_session(SessionAssignment session, Timestamp now) const;
  // By machine: the mean quorum of one busy session with idle peers. A machine whose own sessions have shown little of
  // that gets what its flushes suggest. All are 0 without any measurement.
  std::vector<double> list_quorum_latencies(const std::vector<std::vector<MachineIndex>>& peer_machines) const;
  // Returns the machine's CPU time, with what its hypervisor takes, minus the get_core_work of its sessions.
  double get_background_work(MachineIndex machine) const {
    return machines_[machine].background_work.get_mean() * machines_[machine].remaining_share;
  }
  double get_busy_share(MachineIndex machine) const { return machines_[machine].busy_share.get_mean(); }

 private:
  struct WeightedSum {
    double sum = 0;
    double weight = 0;

    void scale_weight(double factor) { *this = {factor * sum, factor * weight}; }
    void add_value(double value, double value_weight = 1) {
      *this = {sum + value_weight * value, weight + value_weight};
    }
    double get_mean() const { return weight > 0 ? sum / weight : 0; }
  };

  // Per slice.
  struct SessionSums {
    MachineIndex machine = kNoMachine;
    Timestamp report_time = 0;
    double remaining_share = 1;
    double book_share = 1;
    std::array<WeightedSum, kSessionLoadMembers.size()> members;  // On `machine`.
    WeightedSum step_count;                                       // On all machines.
  };

  struct MachineSums {
    WeightedSum quorum_latency;
    WeightedSum flush_latency;
    WeightedSum busy_share;
    WeightedSum background_work;  // Per slice.
    double remaining_share = 1;
  };

  // The means of several sessions.
  struct Pace {
    WeightedSum slice_time;
    WeightedSum remaining_share;

    void add_sessions(const MachineHealth& health);
  };

  double get_flush_factor(MachineIndex machine, const std::vector<MachineIndex>& peers) const;
  void add_background_work(const MachineHealth& health, MachineIndex machine, const Pace& run_pace);
  void add_session(const MeasuredSession& session, Timestamp now, double decay);

  std::map<SessionAssignment, SessionSums> sessions_;
  std::vector<MachineSums> machines_;
};

}  // namespace lomond
