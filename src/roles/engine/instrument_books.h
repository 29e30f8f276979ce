// The books of single instruments, each with an image of its own, so that one can join or leave at any slice.
#pragma once

#include <map>

#include "book/partition_normalizer.h"
#include "feed/storage/chunk_selection.h"

namespace lomond {

struct InstrumentImage {
  Locate locate = 0;
  std::uint32_t message_count = 0;
  ImageBuffer buffer;  // With the book index.
};

// Calls for different partitions may run concurrently.
class InstrumentBooks {
 public:
  void add_instrument(Locate locate);
  // Takes the instruments of `other`, whose books are at the same slice.
  void merge_books(InstrumentBooks& other);
  // Returns whether it has removed any.
  bool remove_instruments(const std::function<bool(Locate)>& is_removed);
  bool is_empty() const { return normalizers_.empty(); }
  ChunkSelection get_selection() const;

  // Both skip the messages of other instruments. The second appends an image for each instrument of the partition.
  void apply_chunk(PartitionId partition, ByteSpan chunk) { add_chunk(partition, chunk, nullptr); }
  void normalize_chunk(PartitionId partition, ByteSpan chunk, std::vector<InstrumentImage>& images) {
    add_chunk(partition, chunk, &images);
  }

 private:
  void add_chunk(PartitionId partition, ByteSpan chunk, std::vector<InstrumentImage>* images);

  std::map<std::pair<PartitionId, Locate>, PartitionNormalizer> normalizers_;
};

}  // namespace lomond
