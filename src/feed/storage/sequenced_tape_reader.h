// Merges the partitions of the feed back into one tape.
#pragma once

#include "feed/storage/chunk_source.h"

namespace lomond {

// Returns the messages of all `chunks` in key order, in BinaryFILE framing.
Bytes merge_chunks(const ChunkArray& chunks);

// Returns the merged messages of the source's next slice, or nullopt at its end. Throws Error if a partition failed.
std::optional<Bytes> read_sequenced_slice(ChunkSource& source);

}  // namespace lomond
