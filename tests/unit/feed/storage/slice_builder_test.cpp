#include "feed/storage/slice_builder.h"

#include <gtest/gtest.h>

#include "feed/sequencer/sequencer.h"
#include "feed/storage/journal_chunk_source.h"
#include "tests/support/memory_store.h"
#include "tests/unit/feed/test_tape.h"

namespace lomond {
namespace {

// Returns the images of config.first_slice.
ChunkArray build_first_images(JournalStore& store, ChunkSource&& source, const SliceBuilderConfig& config) {
  ImageMemory memory;
  SliceBuilder builder(store, source, config);
  const SliceView view = builder.build_slice(memory.get_allocator()).value().view;
  ChunkArray images;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition)
    append_bytes(images[partition], view.partitions[partition]);
  return images;
}

TEST(SliceBuilderTest, RestoresBooksFromAnotherSourceThanTheChunkStreams) {
  const TapeFile tape(generate_test_tape(4'000, 4));
  MemoryStore store;
  MemoryStore store_without_chunks;
  for (MemoryStore* written : {&store, &store_without_chunks})
    run_sequencer(*written, {.tape_path = tape.get_path(), .slice_messages = 300, .checkpoint_slices = 4});
  for (PartitionId partition = 0; partition <= 4; ++partition)
    store_without_chunks.truncate_stream(get_chunk_stream(partition), 0);

  for (SliceIndex slice = 0; slice < 12; ++slice) {
    SliceBuilderConfig config{.selection = {false, {Symbol("S0002")}}, .build_book_index = true, .first_slice = slice};
    const ChunkArray expected =
        build_first_images(store, JournalChunkSource(store, ReadMode::kCommitted, slice), config);
    config.open_earlier_feed = [&](SliceIndex index) {
      return std::make_unique<JournalChunkSource>(store, ReadMode::kCommitted, index);
    };
    EXPECT_TRUE(build_first_images(store_without_chunks, JournalChunkSource(store, ReadMode::kCommitted, slice),
                                   config) == expected)
        << slice;
  }
}

}  // namespace
}  // namespace lomond
