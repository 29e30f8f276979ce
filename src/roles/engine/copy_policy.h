// Decides of which partitions an engine builds copies, beside its own, as a state machine without I/O.
#pragma once

#include "roles/engine/match_protocol.h"

namespace lomond {

// A partition earns credit from the gateways' demand, and pays for the books of each slice. It is copied once its
// credit would pay for restoring its books, and dropped when the credit is used up.
class CopyPolicy {
 public:
  void add_demand(const PartitionDemand& demand);
  // Copies the partition at any cost, until no gateway has needed it for some slices.
  void require_partition(PartitionId partition);
  void add_slice(std::span<const ChunkInfo> chunks);

  const PartitionSet& get_partitions() const { return partitions_; }

 private:
  struct Account {
    Duration credit = 0;
    Duration slice_cost = 0;  // A moving average; 0 before the first slice.
    std::uint32_t required_slice_count = 0;
  };

  std::array<Account, kPartitionCount> accounts_{};
  PartitionSet partitions_;
  Duration total_slice_cost_ = 0;  // Of partitions_.
};

}  // namespace lomond
