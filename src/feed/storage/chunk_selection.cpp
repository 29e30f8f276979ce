#include "feed/storage/chunk_selection.h"

#include <algorithm>

namespace lomond {

ChunkSelection& ChunkSelection::add_locate(Locate locate) {
  if (!has_locate(locate)) locates_.insert(std::ranges::lower_bound(locates_, locate), locate);
  return *this;
}

void ChunkSelection::add_selection(const ChunkSelection& other) {
  whole_partitions_ |= other.whole_partitions_;
  std::vector<Locate> locates;
  std::ranges::set_union(locates_, other.locates_, std::back_inserter(locates));
  std::erase_if(locates, [this](Locate locate) { return has_whole_partition(get_partition(locate)); });
  locates_ = std::move(locates);
}

bool ChunkSelection::has_locate(Locate locate) const {
  return has_whole_partition(get_partition(locate)) || std::ranges::binary_search(locates_, locate);
}

PartitionSet ChunkSelection::get_partitions() const {
  PartitionSet partitions = whole_partitions_;
  for (const Locate locate : locates_) partitions.set(get_partition(locate));
  return partitions;
}

ChunkSelection ChunkSelection::restrict_to(const PartitionSet& partitions) const {
  ChunkSelection result(whole_partitions_ & partitions);
  std::ranges::copy_if(locates_, std::back_inserter(result.locates_),
                       [&](Locate locate) { return partitions[get_partition(locate)]; });
  return result;
}

PartitionSet ChunkSelection::find_uncovered_partitions(const ChunkSelection& other) const {
  ChunkSelection difference(whole_partitions_);
  std::ranges::set_difference(locates_, other.locates_, std::back_inserter(difference.locates_));
  return difference.get_partitions() & ~other.whole_partitions_;
}

}  // namespace lomond
