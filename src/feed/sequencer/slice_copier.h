// Takes a run's slices from the journal of an earlier run, instead of from the tape.
#pragma once

#include "feed/sequencer/slice_cutter.h"
#include "feed/storage/filtered_feed.h"

namespace lomond {

// The slices keep their boundaries and keys, and have only the selected instruments' messages.
class SliceCopier final : public SliceSupplier {
 public:
  // The feed of earlier_store must be sealed.
  SliceCopier(JournalStore& earlier_store, const SymbolSelection& selection, std::size_t thread_count)
      : earlier_store_(earlier_store), feed_(earlier_store, selection, thread_count) {}

  // Throws InputError if the earlier feed is a copy too, and lacks a selected instrument.
  CutSlice cut_slice() override;
  std::uint64_t finish_tape() override;

 private:
  JournalStore& earlier_store_;
  FilteredFeed feed_;
};

}  // namespace lomond
