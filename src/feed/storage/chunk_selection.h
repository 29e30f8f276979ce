// The part of the feed that a reader needs: whole partitions, and single instruments of other partitions.
#pragma once

#include "base/codec.h"
#include "feed/storage/manifest.h"

namespace lomond {

// A PartitionSet with an encoding.
struct PartitionMask : PartitionSet {
  using Encoding = std::array<std::uint8_t, sizeof(PartitionSet)>;

  PartitionMask(const PartitionSet& partitions = {}) : PartitionSet(partitions) {}

  void append_encoding(Bytes& output) const { append_bytes(output, std::bit_cast<Encoding, PartitionSet>(*this)); }
  ByteSpan read_encoding(ByteSpan input) {
    *this = std::bit_cast<PartitionSet>(decode_value<Encoding>(input));
    return input.subspan(sizeof(Encoding));
  }
};

class ChunkSelection {
 public:
  ChunkSelection(const PartitionSet& whole_partitions = {}) : whole_partitions_(whole_partitions) {}

  ChunkSelection& add_locate(Locate locate);
  void add_selection(const ChunkSelection& other);

  bool has_whole_partition(PartitionId partition) const { return whole_partitions_[partition]; }
  bool has_locate(Locate locate) const;
  // Returns the partitions of which anything is selected.
  PartitionSet get_partitions() const;
  // Returns the part of this selection that is in `partitions`.
  ChunkSelection restrict_to(const PartitionSet& partitions) const;
  // Returns the partitions of which this selects something that `other` does not.
  PartitionSet find_uncovered_partitions(const ChunkSelection& other) const;

  auto get_fields() { return std::tie(whole_partitions_, locates_); }

 private:
  PartitionMask whole_partitions_;
  std::vector<Locate> locates_;  // Ascending.
};

}  // namespace lomond
