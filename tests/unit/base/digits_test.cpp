#include "base/text/digits.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/hash.h"

namespace lomond {
namespace {

TEST(DigitsTest, ConvertsDecimalNumbersOfEveryLength) {
  std::vector<std::uint64_t> values{UINT64_MAX};
  for (std::uint64_t power = 1; values.size() < 3 * kMaxDecimalSize; power *= 10)
    values.insert(values.end(), {power - 1, power, power + draw_random(0, power) % (power / 2 + 1)});
  for (const std::uint64_t value : values) {
    std::array<char, kMaxDecimalSize> buffer{};
    const std::string digits(buffer.data(), write_decimal(buffer.data(), value));
    EXPECT_EQ(digits, std::to_string(value));
    for (const std::string suffix : {"", " 12345678", ":", "/"}) {
      const std::string input = digits + suffix;
      std::string_view text = input;
      EXPECT_EQ(take_decimal(text), value);
      EXPECT_EQ(text, suffix);
    }
  }
}

TEST(DigitsTest, RejectsMissingAndOverflowingDecimalNumbers) {
  for (std::string_view text : {"", " 1", "-1", "18446744073709551616", "100000000000000000000000"})
    EXPECT_EQ(take_decimal(text), std::nullopt) << text;
}

TEST(DigitsTest, ConvertsHexadecimalTextOfEveryLength) {
  Bytes bytes;
  for (std::string expected = "x"; bytes.size() <= 256; expected += fmt::format("{:02x}", bytes.back())) {
    Bytes text{'x'};
    append_bytes(text, bytes);
    convert_to_hexadecimal(text, 1);
    ASSERT_EQ(to_text(text), expected);
    Bytes parsed_bytes(bytes.size());
    ASSERT_TRUE(parse_hexadecimal(ByteSpan(text).subspan(1), parsed_bytes));
    ASSERT_EQ(parsed_bytes, bytes);
    bytes.push_back(static_cast<std::uint8_t>(37 * bytes.size()));
  }
}

TEST(DigitsTest, AcceptsOnlyLowercaseHexadecimalDigits) {
  for (const std::size_t size : {3, 11}) {
    Bytes bytes(size);
    EXPECT_FALSE(parse_hexadecimal(Bytes(2 * size + 1, '0'), bytes));
    for (std::size_t index = 0; index < 2 * size; ++index) {
      for (int code = 0; code < 256; ++code) {
        Bytes text(2 * size, '0');
        text[index] = static_cast<std::uint8_t>(code);
        ASSERT_EQ(parse_hexadecimal(text, bytes), (code >= '0' && code <= '9') || (code >= 'a' && code <= 'f'));
      }
    }
  }
}

}  // namespace
}  // namespace lomond
