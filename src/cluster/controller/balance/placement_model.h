// Predicts how long the `live` and `sim` sessions of each machine still need, and how moves would change that. All
// times are in the unit of SessionLoad. journal/decisions/group-balancing.md derives the model.
#pragma once

#include "cluster/controller/balance/load_history.h"

namespace lomond {

struct ModeledSession {
  MeasuredSession measurement;
  NodeIndex host = 0;
  bool is_movable = false;

  const SessionLoad& get_load() const { return measurement.load; }
  std::uint32_t get_strategy_index() const { return get_load().session.strategy_index; }
};

struct ModeledMachine {
  double core_count = 1;
  double quorum_latency = 0;
  double probe_time = 1;
  double unmeasured_load = 0;  // The planned load of its other nodes.
  double background_work = 0;  // See LoadHistory.
  double busy_share = 0;
  bool accepts_session = true;
  std::vector<MachineIndex> peers;
  std::optional<std::uint32_t> follower_strategy_index;

  // PlacementModel maintains the rest.
  std::vector<ModeledSession> sessions;  // The slowest is first.
  double step_time = 0;                  // Of that one, if it never waited for the feed.
  double core_time = 0;                  // For all of its CPU work.
  double time = 0;                       // The longer of the two.
  double work = 0;
  double round_count = 0;  // Its sessions share the rounds of the one with the most steps.

  bool is_cpu_bound() const { return core_time > step_time; }
  // It runs the followers of one strategy at a time, which share their feed.
  bool accepts_strategy(std::uint32_t index) const {
    return accepts_session && follower_strategy_index.value_or(index) == index;
  }
};

struct MovePrediction {
  double time = 0;         // The longest of the sessions that the move delays, including the moved one.
  double target_time = 0;  // The same, but only on the target and without the follower's work.
  double delay_share = 0;  // Of the moved session's remaining time: it passes before the follower has caught up.
};

class PlacementModel {
 public:
  PlacementModel(const ControlSettings& settings, std::vector<ModeledMachine> machines);

  const ModeledMachine& get_machine(MachineIndex machine) const { return machines_[machine]; }
  // Returns false if its slowest session mostly waits for the feed while cores are idle, so that no move would make it
  // end sooner.
  bool is_critical(MachineIndex machine) const;

  void add_session(const ModeledSession& session, MachineIndex machine);
  void remove_session(SessionAssignment session, MachineIndex machine);
  void reserve_machine(MachineIndex machine, std::uint32_t strategy_index) {
    machines_[machine].follower_strategy_index = strategy_index;
  }

  // Returns its time on the machine if that and its peers had no other session.
  double predict_own_time(const ModeledSession& session, MachineIndex machine) const;
  // Requires that `session` has been removed. source_step_time is its machine's step_time if it stays. Returns nullopt
  // if a follower would be too slow.
  std::optional<MovePrediction> predict_move(const ModeledSession& session, double source_step_time,
                                             MachineIndex target) const;

 private:
  double predict_compute_time(const ModeledSession& session, MachineIndex machine) const;
  // `other_work` is that of the machine's other sessions.
  double predict_time(const ModeledSession& session, MachineIndex machine, double other_work) const;
  void update_group(MachineIndex machine);
  void update_time(MachineIndex machine);

  const ControlSettings* settings_;
  std::vector<ModeledMachine> machines_;
};

}  // namespace lomond
