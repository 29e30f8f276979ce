#include "parity/source/cell.h"

#include <charconv>
#include <cmath>

#include "base/codec.h"
#include "base/text/units.h"

namespace lomond {
namespace {

template <typename Number>
void append_number(std::string& output, Number number) {
  std::array<char, 32> digits;
  output.append(digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr - digits.data());
}

// Returns the size of the multi-byte UTF-8 sequence that starts `text`, or 0 if it is malformed.
std::size_t measure_utf8_sequence(ByteSpan text) {
  const auto size = static_cast<std::size_t>(std::countl_one(text[0]));
  if (size < 2 || size > 4 || size > text.size()) return 0;
  std::uint32_t code_point = text[0] & 0x7FU >> size;
  for (const std::uint8_t byte : text.subspan(1, size - 1)) {
    if (byte >> 6 != 2) return 0;
    code_point = code_point << 6 | (byte & 0x3FU);
  }
  constexpr std::array<std::uint32_t, 5> kMinCodePoints{0, 0, 0x80, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xD800 && code_point <= 0xDFFF;
  return code_point < kMinCodePoints[size] || code_point > 0x10FFFF || is_surrogate ? 0 : size;
}

// Passes ASCII characters to append_ascii, and replaces malformed UTF-8 with U+FFFD.
void append_utf8(std::string& output, std::string_view text, auto append_ascii) {
  while (!text.empty()) {
    std::size_t size = 1;
    if (static_cast<std::uint8_t>(text[0]) < 0x80) {
      append_ascii(text[0]);
    } else {
      size = measure_utf8_sequence(to_bytes(text));
      output += size == 0 ? "\uFFFD" : text.substr(0, size);
    }
    text.remove_prefix(std::max<std::size_t>(size, 1));
  }
}

// Such a text needs no escape in either format.
bool is_plain_word(std::string_view text) {
  return std::ranges::all_of(text, [](char character) {
    return (character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z') ||
           (character >= 'a' && character <= 'z') || character == '_';
  });
}

void append_json_text(std::string& output, std::string_view text) {
  output += '"';
  if (is_plain_word(text)) return output.append(text).push_back('"');
  append_utf8(output, text, [&](char character) {
    if (character < ' ' || character == '<') {
      output += fmt::format("\\u{:04x}", static_cast<int>(character));
      return;
    }
    if (character == '"' || character == '\\') output += '\\';
    output += character;
  });
  output += '"';
}

void append_csv_text(std::string& output, std::string_view text) {
  if (is_plain_word(text)) {
    output += text;
    return;
  }
  const bool is_quoted = text.find_first_of("\",;\t\r\n") != std::string_view::npos;
  const std::size_t formula_offset = text.find_first_of("=+-@\t\r\n");
  if (is_quoted) output += '"';
  if (formula_offset != std::string_view::npos && formula_offset == text.find_first_not_of(' ')) output += '\'';
  append_utf8(output, text, [&](char character) {
    if (character == '"') output += '"';
    output += character == '\0' ? '?' : character;
  });
  if (is_quoted) output += '"';
}

void append_cell(std::string& output, const Cell& cell, std::string_view null_text, auto append_text) {
  std::visit(
      Overloaded{[&](std::monostate) { output += null_text; }, [&](bool value) { output += value ? "true" : "false"; },
                 [&](Dollars value) { output += format_price(value.amount); },
                 [&](DoubleBits value) {
                   // JSON has no nan or inf. pandas converts these strings to numbers.
                   const auto number = std::bit_cast<double>(value.bits);
                   const std::string_view quote = std::isfinite(number) ? "" : "\"";
                   append_number(output += quote, number);
                   output += quote;
                 },
                 [&](std::string_view text) { append_text(output, text); },
                 [&](auto integer) { append_number(output, integer); }},
      cell);
}

}  // namespace

void append_json_cell(std::string& output, const Cell& cell) { append_cell(output, cell, "null", append_json_text); }

void append_csv_cell(std::string& output, const Cell& cell) { append_cell(output, cell, "", append_csv_text); }

}  // namespace lomond
