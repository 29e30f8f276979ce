#include "feed/storage/chunk_codec.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "base/hash.h"
#include "feed/storage/bit_stream.h"
#include "feed/storage/instrument_codec.h"
#include "protocol/itch.h"
#include "tests/unit/feed/test_tape.h"

namespace lomond {
namespace {

constexpr std::array<Locate, 3> kLocatesOfOnePartition{1, 256, 511};

// Each field is random or extreme, and the keys are in no order.
Bytes draw_arbitrary_messages(std::span<const Locate> locates) {
  Random random(1);
  Bytes chunk;
  while (chunk.size() < 20'000) {
    const char type = "AAAFDUXECPSz"[random.draw_below(12)];
    Bytes message(type == 'z' ? 11 + random.draw_below(300) : itch::get_expected_length(type));
    for (std::uint8_t& byte : message)
      byte = random.draw_boolean(0.3) ? 255 * random.draw_below(2) : random.draw_bits();
    message[0] = type;
    if (!locates.empty()) wire::store_fields(&message[1], locates[random.draw_below(locates.size())]);
    if (type == itch::kAddOrder && random.draw_boolean(0.8)) {
      message[19] = "BS"[random.draw_below(2)];
      wire::store_fields(&message[24], Symbol("A"));
    }
    wire::append_frame(chunk, message);
  }
  return chunk;
}

Bytes select_locate(ByteSpan chunk, Locate locate) {
  Bytes messages;
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    if (message.get_stock_locate() == locate) append_bytes(messages, message.get_frame());
  }
  return messages;
}

TEST(ChunkCodecTest, RestoresArbitraryMessagesAndRejectsTruncation) {
  for (const Bytes& chunk : {Bytes(), draw_arbitrary_messages({}), draw_arbitrary_messages(kLocatesOfOnePartition)}) {
    for (const ChunkCompression compression : {ChunkCompression::kNone, ChunkCompression::kByInstrument}) {
      Bytes record = encode_chunk(chunk, compression);
      EXPECT_TRUE(decode_chunk(record) == chunk);
      for (std::size_t size = 0; size < record.size(); size += 97) {
        EXPECT_THROW(decode_chunk(ByteSpan(record).first(size)), Error);
      }
      ++record[0];
      EXPECT_THROW(decode_chunk(record), Error);
    }
  }
}

TEST(ChunkCodecTest, RestoresNumbersOfEveryWidth) {
  std::vector<std::uint64_t> values;
  for (int width = 0; width < 64; ++width) {
    for (int offset = -34; offset <= 1; ++offset) values.push_back((std::uint64_t{1} << width) + offset);
  }
  Bytes buffer(values.size() * 64);
  BitWriter writer(buffer.data());
  for (const std::uint64_t value : values) {
    writer.write_sized(value);
    for (const int order : {0, 1, 5}) writer.write_golomb(value, order);
  }
  BitReader reader(buffer.data());
  for (const std::uint64_t value : values) {
    reader.load_word();
    ASSERT_EQ(reader.read_sized(), value);
    for (const int order : {0, 1, 5}) {
      reader.load_word();
      ASSERT_EQ(reader.read_golomb(order), value) << order;
    }
  }
  EXPECT_EQ(reader.finish_byte(), writer.finish_byte());
}

TEST(ChunkCodecTest, PacksAnInstrumentIntoSixBytesPerMessage) {
  constexpr std::size_t kMessageCount = 50'000;
  const Bytes chunk = generate_test_tape(kMessageCount, 1);
  const Bytes record = encode_chunk(chunk);
  EXPECT_LT(record.size(), 6 * kMessageCount);
  EXPECT_TRUE(decode_chunk(record) == chunk);
}

// Commit 4edc6d1 wrote it. It has each kind of message.
TEST(ChunkCodecTest, ReadsByteAlignedSections) {
  const auto bytes = boost::algorithm::unhex(std::string(
      "020201ef06aa8285c6d4eeccd97f010114b705b28499f3dae3e69685018c0253303030312020204005c9f22feef803d03dfe0f40460e"
      "023d0bd6de286d870abce10f14eaa83ca70b08db2610220d0b6e1538c4ab13fc2165e2090b96151813b019820c0b1358b0b10bbcd905"
      "0b082e000218ddfd1682110b039848012c0342170b1f68f17f2e46e801400d23f953012c533030df3031202020058b1f8853594e5458"
      "961f2a9ec0e2043a156872d80946c0111b19420064803801b8384712543cc94b6266232bd096ab64035000f14264533030df30312020"
      "200570c162100d018190bc0931093cf31f2203d00472c10250000000813027012990d4f8720f7ca0252203a0916f68350643e8011edb"
      "2f0812de15cb095905720156d05e2b402643e0313f3f08640e161a1b000000"));
  const Bytes record(bytes.begin(), bytes.end());
  constexpr std::uint64_t kChunkHash = 0x42a8c25ec787febf;
  constexpr Locate kLocate = 879;
  const Bytes chunk = decode_chunk(record);
  EXPECT_EQ(hash_bytes(chunk), kChunkHash);
  const ChunkSelection selection = ChunkSelection().add_locate(kLocate);
  const PartitionId partition = get_partition(kLocate);
  EXPECT_TRUE(decode_selected_messages(filter_record(record, partition, selection), partition, kChunkHash, selection) ==
              select_locate(chunk, kLocate));
}

TEST(ChunkCodecTest, RejectsMessagesOfAnotherSize) {
  const Bytes messages = draw_arbitrary_messages(std::array<Locate, 1>{7});
  const Bytes encoding = encode_instrument_messages(messages);
  for (std::size_t size = 0; size < 2 * messages.size(); size += 1 + size / 16) {
    Bytes output(size + (size == messages.size() ? 1 : 0));
    EXPECT_THROW(decode_instrument_messages(encoding, 7, output), Error) << size;
  }
  Bytes output(messages.size());
  for (std::size_t size = 0; size < encoding.size(); size += 1 + size / 16) {
    EXPECT_THROW(decode_instrument_messages(ByteSpan(encoding).first(size), 7, output), Error) << size;
  }
}

TEST(ChunkCodecTest, ReadsColumnsAndRejectsThoseThatEndBeforeTheChunk) {
  Bytes chunk;
  for (const std::uint64_t number : {1, 2, 3}) itch::append_order_delete(chunk, number << 16, 0, 0);
  const auto encode_columns = [](std::size_t size) {
    Bytes record = encode_value(kFeedFormatVersion, ChunkCompression::kColumnar, size);
    std::array<Bytes, 15> columns{{{'D', 'D', 'D'}, {0, 0, 0}, {}, {1, 1, 1}, {2, 2, 2}, {0, 0, 0}}};
    for (const Bytes& column : columns) Encoder(record).write(false, column);
    return record;
  };
  EXPECT_EQ(decode_chunk(encode_columns(chunk.size())), chunk);
  for (std::size_t excess_size = 1; excess_size < 100'000; excess_size += 1 + excess_size / 64) {
    EXPECT_THROW(decode_chunk(encode_columns(chunk.size() + excess_size)), Error) << excess_size;
  }
}

class SelectedMessagesTest : public testing::Test {
 protected:
  const Bytes chunk_ = draw_arbitrary_messages(kLocatesOfOnePartition);
  const ChunkInfo info_{
      .partition = 1, .byte_count = static_cast<std::uint32_t>(chunk_.size()), .hash = hash_bytes(chunk_)};
  const ChunkSelection selection_ = ChunkSelection().add_locate(256).add_locate(766);
  const Bytes expected_ = select_locate(chunk_, 256);
  const Bytes record_ = filter_record(encode_chunk(chunk_), 1, selection_);
};

TEST_F(SelectedMessagesTest, AreDecodedAndDescribedWithoutTheOthers) {
  EXPECT_LT(2 * record_.size(), encode_chunk(chunk_).size());
  EXPECT_TRUE(decode_selected_messages(record_, 1, info_.hash, selection_) == expected_);
  const Bytes hashes = filter_record(record_, 1, selection_, false);
  EXPECT_LT(hashes.size(), 64U);
  const SelectedChunkInfo info = describe_selected_messages(hashes, info_, selection_);
  EXPECT_EQ(info.message_count, itch::find_valid_prefix(expected_).message_count);
  EXPECT_TRUE(info.matches_selected_bytes(expected_));
  Bytes altered = expected_;
  ++altered.back();
  EXPECT_FALSE(info.matches_selected_bytes(altered));
  EXPECT_FALSE(info.matches_selected_bytes(ByteSpan(expected_).subspan(1)));
}

TEST_F(SelectedMessagesTest, AreTheWholeChunkWithoutSections) {
  const Bytes record = encode_chunk(chunk_, ChunkCompression::kNone);
  EXPECT_TRUE(decode_selected_messages(filter_record(record, 1, selection_), 1, info_.hash, selection_) == chunk_);
  EXPECT_TRUE(describe_selected_messages(filter_record(record, 1, selection_, false), info_, selection_)
                  .matches_selected_bytes(chunk_));
}

TEST_F(SelectedMessagesTest, AreRefusedFromAnotherChunkOrSelection) {
  EXPECT_THROW(decode_selected_messages(record_, 1, info_.hash + 1, selection_), Error);
  EXPECT_THROW(decode_selected_messages(record_, 1, info_.hash, ChunkSelection().add_locate(1)), Error);
  EXPECT_THROW(decode_selected_messages(record_, 1, info_.hash, PartitionSet().set(1)), Error);
  const Bytes chunk_without_the_locate = encode_chunk(select_locate(chunk_, 1));
  EXPECT_THROW(decode_selected_messages(chunk_without_the_locate, 1, info_.hash, selection_), Error);
  EXPECT_THROW(describe_selected_messages(chunk_without_the_locate, info_, selection_), Error);
}

TEST_F(SelectedMessagesTest, AreRightOrRefusedAfterAnyDamage) {
  for (std::size_t offset = 0; offset < record_.size(); offset += 1 + offset / 64) {
    Bytes damaged_record = record_;
    damaged_record[offset] ^= 1 << offset % 8;
    try {
      EXPECT_TRUE(decode_selected_messages(damaged_record, 1, info_.hash, selection_) == expected_) << offset;
    } catch (const Error&) {
      continue;
    }
  }
}

}  // namespace
}  // namespace lomond
