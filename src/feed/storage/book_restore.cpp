#include "feed/storage/book_restore.h"

#include "book/partition_normalizer.h"
#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"
#include "protocol/itch.h"

namespace lomond {

void restore_books(JournalStore& store, const Catalog& catalog, SliceIndex slice, const ChunkSelection& selection,
                   std::size_t thread_count, const ChunkHandler& apply_chunk, const ChunkSourceOpener& open_feed) {
  const auto apply_chunks = [&](const ChunkArray& chunks, const PartitionSet& required_partitions) {
    run_chunk_tasks(chunks, required_partitions, thread_count,
                    [&](PartitionId partition) { apply_chunk(partition, chunks[partition]); });
  };
  const std::optional<SliceIndex> checkpoint = catalog.find_checkpoint(slice);
  SliceIndex index = checkpoint.value_or(0);
  JournalChunkSource journal(store, ReadMode::kCommitted, index, thread_count);
  if (checkpoint) {
    // An empty snapshot is passed too, because it shows that the partition has had a message.
    const PartitionSet partitions = get_partitions(journal.require_manifest().checkpoint) & selection.get_partitions();
    apply_chunks(journal.read_checkpoint(selection), partitions);
    ++index;
  }
  const std::unique_ptr<ChunkSource> feed = open_feed && index < slice ? open_feed(index) : nullptr;
  for (ChunkSource& source = feed ? *feed : journal; index < slice; ++index) {
    if ((feed ? feed->read_manifest() : &journal.require_manifest()) == nullptr)
      throw Error("the journalled feed ends before slice {}", index);
    apply_chunks(source.read_chunks(selection).chunks, {});
  }
}

Bytes restore_snapshot(JournalStore& store, const Catalog& catalog, const SymbolSelection& selection,
                       PartitionId partition, Timestamp time) {
  const std::optional<SliceIndex> index = catalog.find_slice(time);
  if (!index) throw Error("the journalled feed ends before slice {}", catalog.get_slice_count());
  const PartitionSet partitions = PartitionSet().set(partition);
  PartitionNormalizer normalizer(selection, false);
  restore_books(store, catalog, *index, partitions, 1,
                [&](PartitionId, ByteSpan chunk) { normalizer.apply_chunk(chunk); });

  JournalChunkSource source(store, ReadMode::kCommitted, *index);
  source.require_manifest();
  const Bytes chunk = std::move(source.read_chunks(partitions).chunks[partition]);
  std::size_t size = 0;
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    if (message.get_timestamp() > time) break;
    size += message.get_frame().size();
  }
  normalizer.apply_chunk(ByteSpan(chunk).first(size));
  return normalizer.write_snapshot();
}

}  // namespace lomond
