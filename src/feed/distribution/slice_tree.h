// The tree along which one slice reaches all publishers. See journal/decisions/feed-distribution.md.
#pragma once

#include <optional>
#include <span>

#include "book/slice.h"

namespace lomond {

using PublisherIndex = std::uint32_t;

struct PublisherCounts {
  std::uint32_t total_count = 1;
  std::uint32_t idle_count = 0;  // The last ones, whose machines have no session with dependent steps.
  // Each group receives a whole copy of the feed, and its members hold that for the slowest host. The size bounds a
  // publisher's connections and a leader's burst.
  std::uint32_t max_group_size = 128;
  std::span<const PublisherIndex> busy_indices;  // Sorted. They lead only a group that has no other candidate.
};

// Returns the publisher from which `publisher` gets the manifests, or nullopt if it reads the journal.
std::optional<PublisherIndex> find_manifest_parent(PublisherCounts counts, PublisherIndex publisher);

// Publishers form fixed groups. The members of a group take turns as the leader, which gets the whole slice and sends
// the others their instruments. The leaders form a binary tree, whose root, in group 0, reads the journal. Since the
// roles rotate with the slice, a publisher's share of the sending does not depend on which instruments are busy.
class SliceTree {
 public:
  // If at least one in this many publishers is idle, only those lead. Fewer could not cache the slices that they lead.
  static constexpr std::uint32_t kMaxPublishersPerLeader = 4;

  SliceTree(PublisherCounts counts, SliceIndex slice_index);

  // Returns nullopt for the root.
  std::optional<PublisherIndex> find_parent(PublisherIndex publisher) const;
  // Returns the leader of the next group, if there is one and `publisher` does not lead. No request can form a cycle.
  std::optional<PublisherIndex> find_alternate_parent(PublisherIndex publisher) const;
  bool has_children(PublisherIndex publisher) const;

 private:
  PublisherIndex get_leader(std::uint32_t group) const;

  std::uint32_t publisher_count_;
  std::uint32_t group_count_;
  PublisherIndex first_leader_;  // No earlier publisher ever leads.
  std::span<const PublisherIndex> busy_indices_;
  SliceIndex slice_index_;
};

}  // namespace lomond
