// Rebuilds books from the journal's checkpoints.
#pragma once

#include <functional>

#include "feed/storage/chunk_source.h"
#include "journal/store.h"

namespace lomond {

// Called concurrently for different partitions.
using ChunkHandler = std::function<void(PartitionId partition, ByteSpan chunk)>;

// Passes what a new normalizer needs to reach the start of `slice`: for each selected partition, the snapshot chunk of
// the nearest checkpoint and the chunks after it. `catalog` holds at least the slices before `slice`. With open_feed,
// only the checkpoint comes from `store`.
void restore_books(JournalStore& store, const Catalog& catalog, SliceIndex slice, const ChunkSelection& selection,
                   std::size_t thread_count, const ChunkHandler& apply_chunk, const ChunkSourceOpener& open_feed = {});

// Returns the snapshot chunk of a partition's selected instruments at `time`. Throws Error if `catalog` ends earlier.
Bytes restore_snapshot(JournalStore& store, const Catalog& catalog, const SymbolSelection& selection,
                       PartitionId partition, Timestamp time);

}  // namespace lomond
