// A journalled feed without the messages of the instruments that are not selected, slice by slice.
#pragma once

#include <unordered_set>

#include "feed/storage/journal_chunk_source.h"

namespace lomond {

class FilteredFeed {
 public:
  // thread_count is for decompression.
  FilteredFeed(JournalStore& store, const SymbolSelection& selection, std::size_t thread_count = 1);

  // Advances to the next slice, and returns false at the end. Throws Error for a damaged feed.
  bool read_slice();
  // Describes the filtered chunks, and has no ticks and no checkpoint. It keeps the listings of all instruments.
  const SliceManifest& get_manifest() const { return manifest_; }
  bool is_selected(Locate locate) const { return selection_.has_locate(locate); }
  const ChunkArray& get_chunks() const { return chunks_; }
  ChunkArray take_chunks() { return std::move(chunks_); }

 private:
  void filter_chunk(PartitionId partition);

  JournalChunkSource source_;
  const bool is_all_selected_;
  std::unordered_set<std::uint64_t> symbols_;
  ChunkSelection selection_;
  std::array<FeedSequence, kPartitionCount> message_counts_{};
  SliceManifest manifest_;
  ChunkArray chunks_;
};

}  // namespace lomond
