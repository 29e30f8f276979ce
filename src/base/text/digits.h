// Decimal and hexadecimal text, converted eight digits or bytes at a time. A word has its first digit in the lowest
// byte.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace lomond {

inline constexpr std::uint64_t kZeroDigits = 0x3030'3030'3030'3030;
inline constexpr std::uint64_t kDigitWordBase = 100'000'000;

constexpr bool are_digits(std::uint64_t text) {
  return (((text + 0x4646'4646'4646'4646) | (text - kZeroDigits)) & 0x8080'8080'8080'8080) == 0;
}

// Each byte of `digits` is 0 to 9.
constexpr std::uint64_t combine_digits(std::uint64_t digits) {
  digits = (digits * 10 + (digits >> 8)) & 0x00FF'00FF'00FF'00FF;
  digits = (digits * 100 + (digits >> 16)) & 0x0000'FFFF'0000'FFFF;
  return (digits * 10'000 + (digits >> 32)) & 0xFFFF'FFFF;
}

// The inverse of combine_digits. Requires value < kDigitWordBase.
constexpr std::uint64_t split_digits(std::uint64_t value) {
  value = value / 10'000 | value % 10'000 << 32;
  const std::uint64_t hundreds = value * 10'486 >> 20 & 0x0000'007F'0000'007F;
  value = hundreds | (value - hundreds * 100) << 16;
  const std::uint64_t tens = value * 103 >> 10 & 0x000F'000F'000F'000F;
  return tens | (value - tens * 10) << 8;
}

inline constexpr std::size_t kMaxDecimalSize = 20;

// Returns the end of the digits. It may overwrite kMaxDecimalSize bytes.
char* write_decimal(char* text, std::uint64_t value);
// Removes the digits at the start of `text`. Returns nullopt if there is none, or if their value exceeds 64 bits.
std::optional<std::uint64_t> take_decimal(std::string_view& text);

// Replaces the bytes from `offset` on by two lowercase digits each.
void convert_to_hexadecimal(Bytes& bytes, std::size_t offset);
// Returns false unless `text` has exactly two lowercase digits for each of `bytes`.
bool parse_hexadecimal(ByteSpan text, std::span<std::uint8_t> bytes);

}  // namespace lomond
