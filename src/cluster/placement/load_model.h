// Estimates the CPU load of a run's nodes before it starts. A load is in nanoseconds of CPU per tape message.
// journal/measurements/small-machines.md derives the constants.
#pragma once

#include <map>

#include "cluster/placement/topology.h"
#include "feed/storage/manifest.h"

namespace lomond {

struct InstrumentActivity {
  PartitionId partition = 0;
  double message_share = 0;
};
using TapeProfile = std::map<std::string, InstrumentActivity, std::less<>>;  // By symbol.

// Reads only the start of the tape, so instruments that are listed later are absent. So are all those of an earlier run
// whose journal is on a cluster.
TapeProfile read_tape_profile(const Path& tape_path);

// The sessions of one host, as far as they determine the cost of a further one.
struct HostContent {
  PartitionSet partitions;
  double max_step_factor = 1;
};

struct AddedLoad {
  double session = 0;
  double books = 0;
  // No CPU time, but room that other work must leave, because it would delay each step of a busy session.
  double headroom = 0;

  double get_total() const { return session + books + headroom; }
};

// The loads that depend on whether steps wait for commits. Arrays are by path.
struct LoadConstants {
  std::array<double, 3> worker_step;  // For a strategy with the mean step count. `live` includes its gateway.
  double engine_step = 0;
  double replica_step = 0;  // For one session.
  // For each multiple of the mean step count, beyond the first, that a host's busiest session has.
  double headroom = 0;
  // Per message that the node handles. A `replay` host normally copies its books.
  std::array<double, 3> delivery;
  std::array<double, 3> books;
};

class LoadModel {
 public:
  LoadModel(std::span<const StrategySpec> strategies, const TapeProfile& profile, bool has_predictors = false);

  std::uint32_t get_strategy_count() const { return demands_.size(); }
  // Returns the strategy's expected step count, divided by the mean.
  double get_step_factor(std::uint32_t strategy_index) const { return demands_[strategy_index].step_factor; }
  double get_message_share(std::uint32_t strategy_index) const { return demands_[strategy_index].message_share; }
  // Strategies of one family have unknown step counts, and the same build and parameters. If one takes many steps, the
  // others probably do too.
  std::uint32_t get_family_index(std::uint32_t strategy_index) const { return demands_[strategy_index].family_index; }

  // A session on kReplay includes the strategy's checks.
  AddedLoad estimate_added_load(SessionAssignment session, const HostContent& host) const;
  // Returns the load of receiving the partitions of the strategy that a machine lacks.
  double estimate_feed_load(std::uint32_t strategy_index, const PartitionSet& received) const;
  // Of the engines and the replicas of the feed.
  static double estimate_service_load();
  void add_session(SessionAssignment session, HostContent& host) const;
  // Sets each node's `load`, except for the sessions' streams.
  void estimate_loads(const ClusterShape& shape, std::span<NodeSpec> topology) const;
  // Adds those to the replicas of their groups.
  void add_stream_loads(const RunSpec& spec, std::span<NodeSpec> topology) const;

 private:
  struct StrategyDemand {
    std::vector<PartitionId> partitions;
    double message_share = 0;  // Of its instruments.
    double step_factor = 1;
    std::uint32_t family_index = 0;
  };

  double sum_added_shares(std::uint32_t strategy_index, const PartitionSet& present) const;

  LoadConstants constants_;
  std::array<double, kPartitionCount> partition_shares_{};
  std::vector<StrategyDemand> demands_;
};

}  // namespace lomond
