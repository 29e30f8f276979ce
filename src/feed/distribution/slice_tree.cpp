#include "feed/distribution/slice_tree.h"

#include "base/hash.h"

namespace lomond {

// The planner gives the widest subscriptions to the first hosts, so consecutive publishers are in different groups.
PublisherIndex SliceTree::get_leader(std::uint32_t group) const {
  const std::uint32_t member_count = (publisher_count_ - group + group_count_ - 1) / group_count_;
  return group + group_count_ * static_cast<std::uint32_t>(slice_index_ % member_count);
}

std::optional<PublisherIndex> SliceTree::find_parent(PublisherIndex publisher) const {
  const std::uint32_t group = publisher % group_count_;
  if (get_leader(group) != publisher) return get_leader(group);
  return std::nullopt;
}

bool SliceTree::has_children(PublisherIndex publisher) const {
  return publisher_count_ > 1 && get_leader(publisher % group_count_) == publisher;
}

}  // namespace lomond
