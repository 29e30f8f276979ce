// Parallel work on the chunks of one slice.
#pragma once

#include <algorithm>
#include <functional>

#include "feed/storage/manifest.h"

namespace lomond {

struct ChunkViews : std::array<ByteSpan, kPartitionCount> {
  ChunkViews() = default;
  ChunkViews(const ChunkArray& chunks) { std::ranges::copy(chunks, begin()); }
};

PartitionSet get_partitions(const auto& infos) {
  PartitionSet partitions;
  for (const auto& info : infos) partitions.set(info.partition);
  return partitions;
}

// Calls `task` for each partition whose chunk is not empty or that is in required_partitions. Starts the largest chunks
// first, so that they do not finish last, and starts no threads for small slices. It obeys the calling thread's
// BulkPacer.
void run_chunk_tasks(const ChunkViews& chunks, const PartitionSet& required_partitions, std::size_t thread_count,
                     const std::function<void(PartitionId)>& task);

}  // namespace lomond
