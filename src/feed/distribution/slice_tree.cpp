#include "feed/distribution/slice_tree.h"

#include <algorithm>

namespace lomond {

std::optional<PublisherIndex> find_manifest_parent(PublisherCounts counts, PublisherIndex publisher) {
  constexpr std::uint32_t kChildCount = 12;
  if (publisher == 0) return std::nullopt;
  // A publisher that was added during the run has no children.
  return (publisher - 1) / kChildCount % counts.total_count;
}

SliceTree::SliceTree(PublisherCounts counts, SliceIndex slice_index)
    : publisher_count_(counts.total_count),
      group_count_((publisher_count_ + counts.max_group_size - 1) / counts.max_group_size),
      first_leader_(
          counts.idle_count * kMaxPublishersPerLeader >= publisher_count_ ? publisher_count_ - counts.idle_count : 0),
      busy_indices_(counts.busy_indices),
      slice_index_(slice_index) {}

// The planner gives the widest subscriptions to the first hosts, so consecutive publishers are in different groups.
PublisherIndex SliceTree::get_leader(std::uint32_t group) const {
  const PublisherIndex first_member =
      first_leader_ + (group + group_count_ - first_leader_ % group_count_) % group_count_;
  const std::uint32_t member_count = (publisher_count_ - first_member + group_count_ - 1) / group_count_;
  const auto is_member = [&](PublisherIndex index) { return index >= first_member && index % group_count_ == group; };
  const std::uint32_t candidate_count = member_count - std::ranges::count_if(busy_indices_, is_member);
  if (candidate_count == 0) return first_member + group_count_ * (slice_index_ % member_count);
  PublisherIndex leader = first_member + group_count_ * (slice_index_ % candidate_count);
  for (const PublisherIndex index : busy_indices_) {
    if (index <= leader && is_member(index)) leader += group_count_;
  }
  return leader;
}

std::optional<PublisherIndex> SliceTree::find_parent(PublisherIndex publisher) const {
  const std::uint32_t group = publisher % group_count_;
  if (get_leader(group) != publisher) return get_leader(group);
  if (group == 0) return std::nullopt;
  return get_leader((group - 1) / 2);
}

std::optional<PublisherIndex> SliceTree::find_alternate_parent(PublisherIndex publisher) const {
  if (group_count_ == 1 || has_children(publisher)) return std::nullopt;
  return get_leader((publisher + 1) % group_count_);
}

bool SliceTree::has_children(PublisherIndex publisher) const {
  return publisher_count_ > 1 && get_leader(publisher % group_count_) == publisher;
}

}  // namespace lomond
