#include "base/codec.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(EncoderTest, WritesEveryVarintLengthAtEveryOffsetOfItsBuffer) {
  for (std::size_t offset = 0; offset < 600; ++offset) {
    const std::vector<char> prefix(offset, 'x');
    for (int bit_index = 0; bit_index < 64; ++bit_index) {
      for (std::uint64_t value : {std::uint64_t{1} << bit_index, UINT64_MAX >> bit_index}) {
        const Bytes actual = encode_value(prefix, value);
        Bytes expected = encode_value(offset);
        expected.insert(expected.end(), offset, 'x');
        for (; value >= 0x80; value >>= 7) expected.push_back(static_cast<std::uint8_t>(value | 0x80));
        expected.push_back(static_cast<std::uint8_t>(value));
        ASSERT_EQ(actual, expected) << "offset=" << offset << " bit_index=" << bit_index;
      }
    }
  }
}

TEST(DecoderTest, RejectsValuesOutsideTheRangeOfTheirType) {
  EXPECT_EQ(decode_value<std::uint64_t>(encode_value(UINT64_MAX)), UINT64_MAX);
  EXPECT_EQ(decode_value<std::int32_t>(encode_value(INT32_MIN)), INT32_MIN);
  EXPECT_THROW(decode_value<std::uint32_t>(encode_value(std::uint64_t{UINT32_MAX} + 1)), Error);
  EXPECT_THROW(decode_value<std::int32_t>(encode_value(std::int64_t{INT32_MIN} - 1)), Error);
  EXPECT_THROW(decode_value<bool>(Bytes{2}), Error);
  Bytes overflowing_varint = encode_value(UINT64_MAX);
  overflowing_varint.back() = 2;
  EXPECT_THROW(decode_value<std::uint64_t>(overflowing_varint), Error);
}

}  // namespace
}  // namespace lomond
