// Slices built from the journal in private memory.
#pragma once

#include <deque>

#include "feed/storage/journal_chunk_source.h"
#include "feed/storage/slice_builder.h"

namespace lomond {

// Reads nothing until it is used. find_slice and fetch_snapshot accept any time, whatever has been released.
class JournalSliceSource final : public SliceSource {
 public:
  JournalSliceSource(JournalStore& store, ReadMode mode, SymbolSelection selection, bool build_book_index,
                     std::size_t thread_count = 1);
  ~JournalSliceSource() override;

  const SliceView& get_slice(SliceIndex index) override;
  void release_slices(SliceIndex index) override;
  SliceIndex find_slice(Timestamp time) override;
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override;

 private:
  struct OwnedSlice;

  void build_next_slice();

  JournalStore& store_;
  ReadMode mode_;
  SliceBuilderConfig config_;
  std::optional<JournalChunkSource> chunk_source_;
  std::optional<SliceBuilder> builder_;
  std::deque<std::unique_ptr<OwnedSlice>> slices_;  // Consecutive, from first_index_.
  std::unique_ptr<OwnedSlice> spare_slice_;         // Released; its memory is reused.
  SliceIndex first_index_ = 0;
  std::exception_ptr build_error_;
  JournalChunkSource catalog_source_;
  Catalog catalog_;
};

}  // namespace lomond
