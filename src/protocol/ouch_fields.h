// What the codecs of both OUCH versions share.
#pragma once

#include "base/error.h"
#include "protocol/ouch.h"

namespace lomond::ouch {

// Values of the wire fields that OrderMessage and Report lack.
inline constexpr char kNoSweep = 'N';
inline constexpr char kNoCross = 'N';
inline constexpr char kOpeningCrossType = 'O';
inline constexpr char kClosingCrossType = 'C';

// Reject reasons.
inline constexpr char kMinimumQuantityReason = 'N';
inline constexpr char kCrossReason = 'R';
inline constexpr char kSweepReason = 'd';
inline constexpr char kOtherReason = 'O';
inline constexpr char kOverloadReason = 'a';
inline constexpr char kDisplayReason = 'D';

constexpr char encode_reason_as_display(char reason) { return static_cast<char>(0x80 | reason); }

constexpr bool is_supported_display(char display) {
  return display == 'Y' || display == 'A' || display == 'P' || display == 'L';
}

constexpr char get_cross_type(TimeInForce time_in_force) {
  if (!is_cross_only(time_in_force)) return kNoCross;
  return time_in_force == kOnOpen ? kOpeningCrossType : kClosingCrossType;
}

constexpr char normalize_capacity(char capacity) {
  return capacity == 'A' || capacity == 'P' || capacity == 'R' ? capacity : 'O';
}

inline std::uint8_t get_message_type(ByteSpan message) {
  if (message.empty()) throw Error("OUCH message has 0 bytes");
  return message[0];
}

inline void check_size(ByteSpan message, std::size_t expected_size) {
  if (message.size() == expected_size) return;
  throw Error("OUCH message of type {} has {} bytes; expected {}", to_text(message)[0], message.size(), expected_size);
}

// Reads the fields of a non-empty message by offset, after checking its length.
class FieldReader {
 public:
  FieldReader(ByteSpan message, std::size_t expected_size) : data_(message.data()) {
    check_size(message, expected_size);
  }

  char get_code(std::size_t offset) const { return wire::load_field<char>(data_ + offset); }
  std::uint16_t get_uint16(std::size_t offset) const { return wire::load_field<std::uint16_t>(data_ + offset); }
  std::uint32_t get_uint32(std::size_t offset) const { return wire::load_field<std::uint32_t>(data_ + offset); }
  std::uint64_t get_uint64(std::size_t offset) const { return wire::load_field<std::uint64_t>(data_ + offset); }
  Symbol get_symbol(std::size_t offset) const { return wire::load_field<Symbol>(data_ + offset); }
  WireToken get_token(std::size_t offset) const { return wire::load_field<WireToken>(data_ + offset); }
  bool is_option_set(std::size_t offset) const { return get_code(offset) != 'N' && get_code(offset) != ' '; }

 private:
  const std::uint8_t* data_;
};

}  // namespace lomond::ouch
