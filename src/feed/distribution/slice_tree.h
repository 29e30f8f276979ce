// The tree along which one slice reaches all publishers. See journal/decisions/feed-distribution.md.
#pragma once

#include <optional>

#include "book/slice.h"

namespace lomond {

using PublisherIndex = std::uint32_t;

// Publishers form fixed groups. The members of a group take turns as the leader, which gets the whole slice and sends
// the others their partitions. The leaders form a binary tree, whose root reads the journal. Since the roles rotate
// with the slice, a publisher's share of the sending does not depend on which instruments are busy.
class SliceTree {
 public:
  // A smaller group lets more machines receive whole slices. A larger one lengthens its leader's burst.
  static constexpr std::uint32_t kMaxGroupSize = 8;

  SliceTree(std::uint32_t publisher_count, SliceIndex slice_index)
      : publisher_count_(publisher_count),
        group_count_((publisher_count + kMaxGroupSize - 1) / kMaxGroupSize),
        slice_index_(slice_index) {}

  // Returns nullopt for the root.
  std::optional<PublisherIndex> find_parent(PublisherIndex publisher) const;
  bool has_children(PublisherIndex publisher) const;

 private:
  PublisherIndex get_leader(std::uint32_t group) const;

  std::uint32_t publisher_count_;
  std::uint32_t group_count_;
  SliceIndex slice_index_;
};

}  // namespace lomond
