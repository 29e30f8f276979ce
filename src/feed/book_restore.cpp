#include "feed/book_restore.h"

#include "feed/chunk_tasks.h"
#include "feed/journal_chunk_source.h"

namespace lomond {

void restore_books(JournalStore& store, const Catalog& catalog, SliceIndex slice, const PartitionSet& partitions,
                   std::size_t thread_count, const ChunkHandler& apply_chunk) {
  const std::optional<SliceIndex> checkpoint = catalog.find_checkpoint(slice);
  JournalChunkSource source(store, ReadMode::kCommitted, checkpoint.value_or(0), thread_count);
  for (SliceIndex index = checkpoint.value_or(0); index < slice; ++index) {
    const SliceManifest& manifest = source.require_manifest();
    const ChunkArray chunks =
        index == checkpoint ? source.read_checkpoint(partitions) : source.read_chunks(partitions).chunks;
    // An empty snapshot is passed too, because it shows that the partition has had a message.
    run_chunk_tasks(chunks, get_partitions(manifest.checkpoint) & partitions, thread_count,
                    [&](PartitionId partition) { apply_chunk(partition, chunks[partition]); });
  }
}

}  // namespace lomond
