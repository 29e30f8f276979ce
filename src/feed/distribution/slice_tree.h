// The tree along which one slice reaches all publishers. See journal/decisions/feed-distribution.md.
#pragma once

#include <optional>

#include "book/slice.h"

namespace lomond {

using PublisherIndex = std::uint32_t;

struct PublisherCounts {
  std::uint32_t total_count = 1;
  std::uint32_t idle_count = 0;  // The last ones, whose machines have no session with dependent steps.
};

// Publishers form fixed groups. The members of a group take turns as the leader, which gets the whole slice and sends
// the others their instruments. The leaders form a binary tree, whose root, in group 0, reads the journal. Since the
// roles rotate with the slice, a publisher's share of the sending does not depend on which instruments are busy.
class SliceTree {
 public:
  // A smaller group lets more machines receive whole slices. A larger one lengthens its leader's burst.
  static constexpr std::uint32_t kMaxGroupSize = 32;
  // If at least one in this many publishers is idle, only those lead. Fewer could not cache the slices that they lead.
  static constexpr std::uint32_t kMaxPublishersPerLeader = 4;

  SliceTree(PublisherCounts counts, SliceIndex slice_index);

  // Returns nullopt for the root.
  std::optional<PublisherIndex> find_parent(PublisherIndex publisher) const;
  bool has_children(PublisherIndex publisher) const;

 private:
  PublisherIndex get_leader(std::uint32_t group) const;

  std::uint32_t publisher_count_;
  std::uint32_t group_count_;
  PublisherIndex first_leader_;  // No earlier publisher ever leads.
  SliceIndex slice_index_;
};

}  // namespace lomond
