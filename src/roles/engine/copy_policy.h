// Decides which partitions and slices a gateway's engine copy builds, as state machines without I/O.
#pragma once

#include <map>

#include "feed/storage/manifest.h"

namespace lomond {

// By partition: the CPU time that its copy has saved, or would have saved.
using PartitionDemands = std::array<Duration, kPartitionCount>;

// A partition earns credit from its match requests, and pays for the books of each slice. It is copied once its
// credit would pay for restoring its books, and dropped when the credit is used up.
class CopyPolicy {
 public:
  explicit CopyPolicy(std::uint32_t slice_message_count);

  void add_demands(const PartitionDemands& demands);
  // Copies the partition at any cost, until it has had no request for some slices.
  void require_partition(PartitionId partition);
  // Corrects the cost of a partition, which is that of a mean one until it has been built.
  void record_chunk(PartitionId partition, std::uint32_t message_count);
  // Charges for the slices up to `index`, before which the sessions need none.
  void advance_to_slice(SliceIndex index);

  const PartitionSet& get_partitions() const { return partitions_; }

 private:
  struct Account {
    Duration credit = 0;
    Duration slice_cost = 0;  // A moving average.
    SliceIndex required_slice_count = 0;
  };

  const Duration mean_slice_cost_;
  std::array<Account, kPartitionCount> accounts_;
  PartitionSet partitions_;
  SliceIndex slice_index_ = 0;
};

struct VenuePosition {
  SliceIndex slice_index = 0;
  std::uint32_t request_count = 0;  // In its previous slice.
};

// The slices that the copy holds. If the sessions are too far apart for all of them, it follows the busiest.
class CopyWindow {
 public:
  // Built ahead of the foremost session.
  static constexpr SliceIndex kLeadSliceCount = 2;

  // An absent position means that the session starts or ends. max_size is the number of slices that fit in memory.
  void move_session(std::optional<VenuePosition> old_position, std::optional<VenuePosition> new_position,
                    SliceIndex max_size);

  // It decreases only for much busier sessions, because all books must then be restored.
  SliceIndex get_first_slice() const { return first_slice_; }
  SliceIndex get_end_slice() const { return end_slice_; }

 private:
  struct Range {
    SliceIndex first_slice = 0;
    SliceIndex last_slice = 0;
    std::uint64_t weight = 0;
  };

  // Returns the earliest of the ranges with the greatest weight.
  Range find_best_range(SliceIndex min_slice, SliceIndex max_size) const;

  std::map<SliceIndex, std::uint64_t> weights_;  // Of the sessions in each slice that has any.
  SliceIndex first_slice_ = 0;
  SliceIndex end_slice_ = 0;
};

}  // namespace lomond
