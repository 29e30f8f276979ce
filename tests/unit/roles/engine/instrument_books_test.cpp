#include "roles/engine/instrument_books.h"

#include <gtest/gtest.h>

#include "protocol/itch.h"

namespace lomond {
namespace {

constexpr std::array<Locate, 3> kLocatesOfPartition{255, 510, 765};

// Each instrument gets order_count orders, which alternate between the instruments.
Bytes make_interleaved_chunk(TapeKey first_key, int order_count) {
  Bytes chunk;
  TapeKey key = first_key;
  for (int index = 0; index < order_count; ++index) {
    for (const Locate locate : kLocatesOfPartition) {
      const Symbol symbol(fmt::format("S{}", locate));
      if (first_key == 1 && index == 0) itch::append_stock_directory(chunk, key++, locate, symbol);
      itch::append_add_order(chunk, key, locate, key, Side::kBuy, 100, symbol, 10'000 + index);
      ++key;
    }
  }
  return chunk;
}

TEST(InstrumentBooksTest, InstrumentsThatJoinAtDifferentSlicesHaveTheEventsOfTheWholePartition) {
  const std::array chunks{make_interleaved_chunk(1, 3), make_interleaved_chunk(100, 2)};
  PartitionNormalizer normalizer({.is_all = true}, true);
  normalizer.apply_chunk(chunks[0]);
  ImageBuffer expected_image;
  normalizer.normalize_chunk(chunks[1], expected_image);

  InstrumentBooks books;
  for (const Locate locate : {765, 255}) {
    InstrumentBooks joined_books;
    joined_books.add_instrument(locate);
    joined_books.apply_chunk(255, chunks[0]);
    books.merge_books(joined_books);
  }
  EXPECT_FALSE(books.get_selection().has_locate(510));
  std::vector<InstrumentImage> images;
  books.normalize_chunk(255, chunks[1], images);
  ASSERT_EQ(images.size(), 2U);
  for (const auto& [locate, message_count, buffer] : images) {
    EXPECT_EQ(message_count, 2U);
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(get_instrument_events(buffer.get_bytes(), locate)),
                                   std::as_bytes(get_instrument_events(expected_image.get_bytes(), locate))));
    EXPECT_EQ(get_instrument_events(buffer.get_bytes(), locate).size(), 2U);
    EXPECT_TRUE(get_instrument_events(buffer.get_bytes(), 510).empty());
  }
}

}  // namespace
}  // namespace lomond
