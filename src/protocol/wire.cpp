#include "protocol/wire.h"

#include <charconv>

#include "base/error.h"

namespace lomond::wire {

void append_frame(Bytes& output, ByteSpan body) {
  LOMOND_CHECK(body.size() <= UINT16_MAX, "a frame body has {} bytes", body.size());
  append_fields(output, static_cast<std::uint16_t>(body.size()));
  append_bytes(output, body);
}

std::string_view trim_padding(std::string_view field) {
  field.remove_prefix(std::min(field.find_first_not_of(' '), field.size()));
  return field.substr(0, field.find_last_not_of(' ') + 1);
}

std::uint64_t parse_number(std::string_view field, std::string_view field_name) {
  const std::string_view digits = trim_padding(field);
  if (digits.empty()) return 0;
  std::uint64_t value = 0;
  const char* const end = digits.data() + digits.size();
  const auto result = std::from_chars(digits.data(), end, value);
  if (result.ec != std::errc{} || result.ptr != end) throw Error("{} is not a decimal number below 2^64", field_name);
  return value;
}

}  // namespace lomond::wire
