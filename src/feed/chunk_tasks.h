// Parallel work on the chunks of one slice.
#pragma once

#include "base/parallel.h"
#include "feed/manifest.h"

namespace lomond {

// Starts the largest chunks first, so that they do not finish last, and starts no threads for small slices.
inline void run_chunk_tasks(std::vector<ChunkInfo> chunks, std::size_t thread_count,
                            const std::function<void(const ChunkInfo&)>& task) {
  constexpr std::size_t kMinBytesPerThread = 128 << 10;
  std::size_t byte_count = 0;
  for (const ChunkInfo& chunk : chunks) byte_count += chunk.byte_count;
  std::ranges::sort(chunks, std::greater(), &ChunkInfo::byte_count);
  run_in_parallel(chunks.size(), std::min(thread_count, 1 + byte_count / kMinBytesPerThread),
                  [&](std::size_t index) { task(chunks[index]); });
}

}  // namespace lomond
