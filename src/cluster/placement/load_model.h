// Estimates the CPU load of a run's nodes before it starts, and divides the strategies among hosts. A load is in
// nanoseconds of CPU per tape message. journal/measurements/small-machines.md derives the constants.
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

// Reads only the start of the tape, so instruments that are listed later are absent.
TapeProfile read_tape_profile(const Path& tape_path);

struct HostCapacity {
  double core_count = 1;
  double base_load = 0;  // Of the machine's other nodes.
};

class LoadModel {
 public:
  LoadModel(std::span<const StrategySpec> strategies, const TapeProfile& profile);

  // Returns an index into `hosts` for each strategy. It keeps the highest load per core low, and within that bound
  // spreads each family over the hosts, and then puts strategies with common partitions together.
  // Unless uses_all_hosts is set, a host can remain empty.
  std::vector<std::uint32_t> assign_strategies(std::span<const HostCapacity> hosts, bool uses_all_hosts) const;
  // Sets each node's `load`.
  void estimate_loads(const ClusterShape& shape, std::span<NodeSpec> topology) const;
  // Returns the strategy's expected step count, divided by the mean.
  double get_step_factor(std::uint32_t strategy_index) const { return demands_[strategy_index].step_factor; }

 private:
  struct StrategyDemand {
    std::vector<InstrumentActivity> partitions;  // The strategy's instruments, summed by partition.
    double message_share = 0;
    double step_factor = 1;
    // Of its build and parameters. If one strategy of a family takes many steps, the others probably do too.
    std::uint64_t family_hash = 0;
  };

  double get_session_load(std::uint32_t strategy_index) const;
  // Returns the share of the tape in the strategy's partitions that are not in `received`.
  double get_added_share(std::uint32_t strategy_index, const PartitionSet& received) const;
  // Returns nullopt if the strategies do not fit within max_core_load.
  std::optional<std::vector<std::uint32_t>> pack_strategies(std::span<const HostCapacity> hosts, bool uses_all_hosts,
                                                            double max_core_load) const;

  std::array<double, kPartitionCount> partition_shares_{};
  std::vector<StrategyDemand> demands_;
  std::map<std::uint64_t, int> family_sizes_;
  std::vector<std::uint32_t> packing_order_;  // By descending load.
};

}  // namespace lomond
