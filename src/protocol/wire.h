// Field encodings shared by the Nasdaq protocols: big-endian integers and space-padded ASCII.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "base/bytes.h"

namespace lomond::wire {

template <std::size_t kSize>
using Text = std::array<char, kSize>;

// Converts an integer between host and network byte order, and returns text (char, Text, Symbol) unchanged.
template <typename Field>
constexpr Field convert_byte_order(Field value) {
  static_assert(std::endian::native == std::endian::little);
  if constexpr (std::is_same_v<Field, std::uint16_t>) {
    return __builtin_bswap16(value);
  } else if constexpr (std::is_same_v<Field, std::uint32_t>) {
    return __builtin_bswap32(value);
  } else if constexpr (std::is_same_v<Field, std::uint64_t>) {
    return __builtin_bswap64(value);
  } else {
    static_assert(alignof(Field) == 1, "a field is an unsigned integer or text");
    return value;
  }
}

template <typename Field>
Field load_field(const std::uint8_t* source) {
  std::array<std::uint8_t, sizeof(Field)> bytes;
  std::memcpy(bytes.data(), source, sizeof(Field));
  return convert_byte_order(std::bit_cast<Field>(bytes));
}

// Stores `fields` consecutively, each in sizeof(field) bytes.
template <typename... Fields>
void store_fields(std::uint8_t* destination, Fields... fields) {
  ((fields = convert_byte_order(fields), std::memcpy(destination, &fields, sizeof(fields)),
    destination += sizeof(fields)),
   ...);
}

template <typename... Fields>
void append_fields(Bytes& output, Fields... fields) {
  const std::size_t offset = output.size();
  output.resize(offset + (sizeof(fields) + ...));
  store_fields(output.data() + offset, fields...);
}

// BinaryFILE records, MoldUDP64 message blocks and SoupBinTCP packets are all frames: a 16-bit length, then a body.
inline constexpr std::size_t kLengthPrefixSize = 2;

template <typename... Fields>
void append_framed_fields(Bytes& output, Fields... fields) {
  append_fields(output, std::uint16_t{(sizeof(fields) + ...)}, fields...);
}

// Requires body.size() <= 65535.
void append_frame(Bytes& output, ByteSpan body);

// Returns the size, with its prefix, of the frame at the start of `input`, or 0 if it is incomplete.
inline std::size_t get_frame_size(ByteSpan input) {
  if (input.size() < kLengthPrefixSize) return 0;
  const std::size_t size = kLengthPrefixSize + load_field<std::uint16_t>(input.data());
  return size <= input.size() ? size : 0;
}

// Both padding functions use the first kSize bytes of `text`.
template <std::size_t kSize>
constexpr Text<kSize> pad_right(std::string_view text) {
  Text<kSize> field;
  field.fill(' ');
  text.copy(field.data(), kSize);
  return field;
}

template <std::size_t kSize>
constexpr Text<kSize> pad_left(std::string_view text, char padding = ' ') {
  Text<kSize> field;
  field.fill(padding);
  const std::size_t size = std::min(text.size(), kSize);
  text.copy(field.data() + (kSize - size), size);
  return field;
}

// Removes spaces from both ends, because implementations disagree on the padding side.
std::string_view trim_padding(std::string_view field);

// Parses a padded decimal field; a blank one is 0. Throws an Error that names field_name on any other content.
std::uint64_t parse_number(std::string_view field, std::string_view field_name);

}  // namespace lomond::wire
