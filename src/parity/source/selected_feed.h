// The journalled ITCH messages of some instruments, slice by slice.
#pragma once

#include "feed/storage/journal_chunk_source.h"
#include "parity/source/run_reader.h"
#include "runtime/delivery/listing_filter.h"

namespace lomond {

class SelectedFeed {
 public:
  // thread_count is for decompression.
  SelectedFeed(const RunReader& run, const SymbolSelection& selection, std::size_t thread_count = 1);

  // Advances to the next slice, and returns false at the end. Throws Error for a damaged feed.
  bool read_slice();
  // Describes the selected chunks only, and has no checkpoint.
  const SliceManifest& get_manifest() const { return manifest_; }
  const ChunkArray& get_chunks() const { return chunks_; }
  ChunkArray take_chunks() { return std::move(chunks_); }

 private:
  void filter_chunk(PartitionId partition);

  JournalChunkSource source_;
  ListingFilter filter_;
  std::vector<Listing> listings_;
  std::size_t selected_count_ = 0;
  std::bitset<1 << 16> locates_{1};
  PartitionSet partitions_{1};
  std::array<FeedSequence, kPartitionCount> message_counts_{};
  SliceManifest manifest_;
  ChunkArray chunks_;
};

}  // namespace lomond
