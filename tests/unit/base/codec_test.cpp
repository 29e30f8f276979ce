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

}  // namespace
}  // namespace lomond
