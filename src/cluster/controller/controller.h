// Derives each configuration of a launch from the previous one and the machines' reports. It does no I/O.
#pragma once

#include "cluster/controller/balance_policy.h"
#include "cluster/controller/link_policy.h"
#include "cluster/controller/machine_policy.h"
#include "cluster/controller/move_policy.h"
#include "cluster/controller/overload_policy.h"
#include "cluster/controller/pace_policy.h"
#include "cluster/controller/replica_policy.h"
#include "cluster/controller/state/peer_messages.h"

namespace lomond {

class Controller {
 public:
  Controller(const LaunchSetup& setup, Timestamp now, Timestamp tape_time = 0);

  // Counts the machine's silence from `time` instead of from this controller's start.
  void set_last_contact(MachineIndex machine, Timestamp time) { view_.machines[machine].report_time = time; }
  // Returns whether the report may change the configuration without any timeout.
  bool handle_report(MachineIndex machine, const MachineReport& report, Timestamp now);
  void add_round_trip(MachineIndex machine, Duration round_trip);
  // Returns nullopt if `current` needs no change.
  std::optional<Configuration> plan_configuration(const Configuration& current, Timestamp now);

  const ClusterView& get_view() const { return view_; }

 private:
  const LaunchSetup& setup_;
  ClusterView view_;
  OverloadPolicy overload_policy_;
  MachinePolicy machine_policy_;
  MovePolicy move_policy_;
  BalancePolicy balance_policy_;
  PacePolicy pace_policy_;
  LinkPolicy link_policy_;
  ReplicaPolicy replica_policy_;
  ConditionTimer<NodeIndex> sequencer_waits_;
};

}  // namespace lomond
