#include "feed/storage/chunk_tasks.h"

#include "base/clock.h"
#include "base/parallel.h"
#include "io/scheduler/bulk_pacer.h"

namespace lomond {

void run_chunk_tasks(const ChunkViews& chunks, const PartitionSet& required_partitions, std::size_t thread_count,
                     const std::function<void(PartitionId)>& task) {
  constexpr std::size_t kMinBytesPerThread = 128 << 10;
  std::vector<PartitionId> partitions;
  std::size_t byte_count = 0;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!chunks[partition].empty() || required_partitions[partition]) partitions.push_back(partition);
    byte_count += chunks[partition].size();
  }
  std::ranges::sort(partitions, std::greater(), [&](PartitionId partition) { return chunks[partition].size(); });
  BulkPacer* const pacer = BulkPacer::find_active();
  run_in_parallel(partitions.size(), std::min(thread_count, 1 + byte_count / kMinBytesPerThread),
                  [&](std::size_t index) {
                    const Duration start_cpu_time = pacer == nullptr ? 0 : get_thread_cpu_time();
                    task(partitions[index]);
                    if (pacer != nullptr) pacer->finish_task(get_thread_cpu_time() - start_cpu_time);
                  });
}

}  // namespace lomond
