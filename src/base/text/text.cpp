#include "base/text/text.h"

#include <boost/locale/encoding_utf.hpp>

#include "base/error.h"

namespace lomond {
namespace {

std::string convert_utf16(std::string_view content, bool is_big_endian) {
  std::u16string code_units;
  for (; content.size() >= 2; content.remove_prefix(2)) {
    const auto first = static_cast<std::uint8_t>(content[0]);
    const auto second = static_cast<std::uint8_t>(content[1]);
    code_units += static_cast<char16_t>(is_big_endian ? first << 8 | second : second << 8 | first);
  }
  return boost::locale::conv::utf_to_utf<char>(code_units);
}

std::string shift_letters(std::string_view text, char from, char to) {
  std::string result(text);
  for (char& character : result) {
    if (character >= from && character < from + 26) character = static_cast<char>(character - from + to);
  }
  return result;
}

}  // namespace

std::string decode_text_file(std::string_view content) {
  std::string converted;
  if (content.starts_with("\xFF\xFE") || content.starts_with("\xFE\xFF")) {
    content = converted = convert_utf16(content, content[0] == '\xFE');
  }
  if (content.starts_with("\xEF\xBB\xBF")) content.remove_prefix(3);
  if (content.find('\0') != content.npos) throw InputError("the file contains NUL bytes; save it as UTF-8 text");
  std::string text;
  text.reserve(content.size());
  char previous = 0;
  for (const char character : content) {
    if (character != '\n' || previous != '\r') text += character == '\r' ? '\n' : character;
    previous = character;
  }
  return text;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text = text.substr(0, text.find_last_not_of(kWhitespace) + 1);
  return text.empty() ? text : text.substr(text.find_first_not_of(kWhitespace));
}

std::string to_lowercase(std::string_view text) { return shift_letters(text, 'A', 'a'); }

std::string to_uppercase(std::string_view text) { return shift_letters(text, 'a', 'A'); }

std::string quote_text(std::string_view text) {
  std::string quoted = "'";
  for (const char character : text) {
    const auto byte = static_cast<std::uint8_t>(character);
    const bool is_continuation_byte = (byte & 0xC0) == 0x80;
    if (quoted.size() > (is_continuation_byte ? 84 : 80)) return quoted + "...'";
    quoted += byte < ' ' ? fmt::format("\\x{:02X}", byte) : std::string(1, character);
  }
  return quoted + "'";
}

}  // namespace lomond
