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

TEST(SliceBuilderTest, RestrictedSymbolsKeepTheirEventsAndTheOthersEnd) {
  const TapeFile tape(generate_test_tape(30'000, 300));
  MemoryStore store;
  run_sequencer(store, {.tape_path = tape.get_path(), .slice_messages = 200, .checkpoint_slices = 4});
  std::vector<Symbol> symbols;
  for (int rank = 1; rank <= 300; ++rank) symbols.emplace_back(fmt::format("S{:04}", rank));
  const std::span remaining_symbols = std::span(symbols).first(150);
  // Before the first listing, among the listings, and later.
  for (const SliceIndex restriction_slice : {0, 1, 40}) {
    std::array sources{JournalChunkSource(store, ReadMode::kCommitted),
                       JournalChunkSource(store, ReadMode::kCommitted)};
    const SliceBuilderConfig config{.selection = {false, symbols}, .build_book_index = true};
    SliceBuilder full_builder(store, sources[0], config);
    SliceBuilder builder(store, sources[1], config);
    std::array<ImageMemory, 2> memories;
    while (const auto expected = full_builder.build_slice(memories[0].get_allocator())) {
      if (expected->view.info.index == restriction_slice) builder.restrict_symbols(remaining_symbols);
      const SliceView view = builder.build_slice(memories[1].get_allocator()).value().view;
      for (const auto& [key, symbol, locate] : view.listings) {
        const bool is_built = view.info.index < restriction_slice || std::ranges::count(remaining_symbols, symbol) > 0;
        const ByteSpan expected_image = is_built ? expected->view.partitions[get_partition(locate)] : ByteSpan();
        ASSERT_TRUE(
            std::ranges::equal(std::as_bytes(get_instrument_events(view.partitions[get_partition(locate)], locate)),
                               std::as_bytes(get_instrument_events(expected_image, locate))));
      }
    }
  }
}

TEST(SliceBuilderTest, OmittingTheBookIndexChangesNoEventAndNoLaterBook) {
  const TapeFile tape(generate_test_tape(4'000, 4));
  MemoryStore store;
  run_sequencer(store, {.tape_path = tape.get_path(), .slice_messages = 300, .checkpoint_slices = 4});
  std::array sources{JournalChunkSource(store, ReadMode::kCommitted), JournalChunkSource(store, ReadMode::kCommitted)};
  SliceBuilderConfig config{.selection = {.is_all = true}, .build_book_index = true};
  SliceBuilder full_builder(store, sources[0], config);
  config.can_omit_book_index = [](const SliceManifest& manifest) { return manifest.info.index % 4 < 2; };
  SliceBuilder builder(store, sources[1], config);
  std::array<ImageMemory, 2> memories;
  while (const auto expected = full_builder.build_slice(memories[0].get_allocator())) {
    const SliceView view = builder.build_slice(memories[1].get_allocator()).value().view;
    ASSERT_EQ(view.has_book_index, view.info.index % 4 >= 2);
    for (const Listing& listing : view.listings) {
      const ByteSpan image = view.partitions[get_partition(listing.locate)];
      const ByteSpan expected_image = expected->view.partitions[get_partition(listing.locate)];
      EXPECT_TRUE(std::ranges::equal(std::as_bytes(get_instrument_events(image, listing.locate)),
                                     std::as_bytes(get_instrument_events(expected_image, listing.locate))));
      if (!view.has_book_index) continue;
      EXPECT_EQ(write_snapshot_at(image, view.info.end_time), write_snapshot_at(expected_image, view.info.end_time));
    }
  }
}

}  // namespace
}  // namespace lomond
