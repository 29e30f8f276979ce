#include "base/text/digits.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace lomond {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);
constexpr char kLetterOffset = 'a' - '0' - 10;

char* write_digit_word(char* text, std::uint64_t digits, std::size_t skipped_count = 0) {
  digits = (digits + kZeroDigits) >> 8 * skipped_count;
  std::memcpy(text, &digits, kWordSize);
  return text + kWordSize - skipped_count;
}

// Reads kWordSize bytes before it writes twice as many.
void encode_hexadecimal_word(const std::uint8_t* bytes, std::uint8_t* text) {
  const __m128i word = _mm_loadu_si64(bytes);
  const __m128i values = _mm_unpacklo_epi8(_mm_srli_epi16(word, 4), word) & _mm_set1_epi8(15);
  const __m128i offsets = _mm_cmpgt_epi8(values, _mm_set1_epi8(9)) & _mm_set1_epi8(kLetterOffset);
  _mm_storeu_si128(reinterpret_cast<__m128i*>(text), _mm_adds_epu8(values | _mm_set1_epi8('0'), offsets));
}

bool parse_hexadecimal_word(const std::uint8_t* text, std::uint8_t* bytes) {
  const __m128i digits = _mm_loadu_si128(reinterpret_cast<const __m128i*>(text));
  const auto select_range = [&](char first, char last) {
    return _mm_cmpgt_epi8(digits, _mm_set1_epi8(static_cast<char>(first - 1))) &
           _mm_cmplt_epi8(digits, _mm_set1_epi8(static_cast<char>(last + 1)));
  };
  const __m128i letters = select_range('a', 'f');
  const __m128i values = _mm_subs_epu8(digits, letters & _mm_set1_epi8(kLetterOffset)) & _mm_set1_epi8(15);
  const __m128i pairs = (_mm_slli_epi16(values, 4) | _mm_srli_epi16(values, 8)) & _mm_set1_epi16(0xFF);
  _mm_storeu_si64(bytes, _mm_packus_epi16(pairs, pairs));
  return _mm_movemask_epi8(letters | select_range('0', '9')) == 0xFFFF;
}

}  // namespace

char* write_decimal(char* text, std::uint64_t value) {
  if (value >= kDigitWordBase)
    return write_digit_word(write_decimal(text, value / kDigitWordBase), split_digits(value % kDigitWordBase));
  const std::uint64_t digits = split_digits(value);
  return write_digit_word(text, digits, std::countr_zero(digits | std::uint64_t{1} << 63) / 8);
}

std::optional<std::uint64_t> take_decimal(std::string_view& text) {
  std::uint64_t value = 0;
  std::size_t size = 0;
  for (std::uint64_t word = 0; size < 2 * kWordSize && size + kWordSize <= text.size(); size += kWordSize) {
    std::memcpy(&word, &text[size], kWordSize);
    if (!are_digits(word)) break;
    value = value * kDigitWordBase + combine_digits(word - kZeroDigits);
  }
  for (; size < text.size() && text[size] >= '0' && text[size] <= '9'; ++size) {
    if (__builtin_mul_overflow(value, 10, &value) || __builtin_add_overflow(value, text[size] - '0', &value))
      return std::nullopt;
  }
  if (size == 0) return std::nullopt;
  text.remove_prefix(size);
  return value;
}

void convert_to_hexadecimal(Bytes& bytes, std::size_t offset) {
  const std::size_t size = bytes.size() - offset;
  const std::size_t word_count = (size + kWordSize - 1) / kWordSize;
  bytes.resize(offset + 2 * kWordSize * word_count);
  std::uint8_t* start = bytes.data() + offset;
  for (std::size_t index = word_count; index-- > 0;)
    encode_hexadecimal_word(start + index * kWordSize, start + 2 * index * kWordSize);
  bytes.resize(offset + 2 * size);
}

bool parse_hexadecimal(ByteSpan text, std::span<std::uint8_t> bytes) {
  if (text.size() != 2 * bytes.size()) return false;
  bool is_valid = true;
  if (bytes.size() < kWordSize) {
    std::array<std::uint8_t, 2 * kWordSize> word;
    word.fill('0');
    std::ranges::copy(text, word.begin());
    is_valid = parse_hexadecimal_word(word.data(), word.data());
    std::copy_n(word.begin(), bytes.size(), bytes.begin());
    return is_valid;
  }
  for (std::size_t offset = 0; offset < bytes.size(); offset += kWordSize) {
    const std::size_t start = std::min(offset, bytes.size() - kWordSize);  // The last word may overlap.
    is_valid &= parse_hexadecimal_word(&text[2 * start], &bytes[start]);
  }
  return is_valid;
}

}  // namespace lomond
