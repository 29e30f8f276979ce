// OUCH 5.0 wire forms of OrderMessage and Report. Functions with a namesake in ouch.h have its contract.
#pragma once

#include "protocol/ouch.h"

namespace lomond::ouch5 {

// Identifies an order message. The numbers of each index increase strictly.
struct UserReference {
  std::uint32_t number = 0;  // UserRefNum
  std::uint8_t index = 0;    // UserRefIdx
};

// A token is the decimal number, followed by "/" and the index unless that is 0.
ouch::WireToken format_token(UserReference reference);
UserReference parse_token(const ouch::WireToken& token);

void append_order(Bytes& output, const OrderMessage& order, const ouch::TokenMap& tokens);
void append_report(Bytes& output, const Report& report, const ouch::TokenMap& tokens);
OrderMessage parse_order(ByteSpan message, ouch::TokenMap& tokens);
// A reject reason without a code in OUCH 4.2 becomes O.
Report parse_report(ByteSpan message, const ouch::TokenMap& tokens);
ouch::Attribution parse_attribution(ByteSpan message);
std::optional<ouch::UnsupportedOption> find_unsupported_option(ByteSpan message);

// Returns the UserRefIdx of an Account Query, or nullopt for another type. Throws Error if it is malformed.
std::optional<std::uint8_t> parse_account_query(ByteSpan message);
void append_account_query_response(Bytes& output, Timestamp time, UserReference next_reference);

// The fixed fields of a message, and its appendage of options.
class Message {
 public:
  // fixed_size excludes the appendage length, which may be absent. Throws Error if the lengths do not agree.
  Message(ByteSpan bytes, std::size_t fixed_size);

  ByteSpan get_fixed_fields() const { return fixed_fields_; }
  // Returns the token of the UserRefNum at `offset`.
  ouch::WireToken get_token(std::size_t offset) const;
  // Returns the value, or no bytes if the option is absent.
  ByteSpan find_option(std::uint8_t tag) const;
  // Throws Error if the option has another size than Field.
  template <typename Field>
  Field get_option(std::uint8_t tag, Field default_value) const {
    const ByteSpan value = find_option(tag);
    if (value.empty()) return default_value;
    check_option_size(tag, value, sizeof(Field));
    return wire::load_field<Field>(value.data());
  }
  // Calls visit(tag, value) for each option.
  void visit_options(const auto& visit) const {
    for (ByteSpan rest = appendage_; !rest.empty(); rest = rest.subspan(1 + rest[0]))
      visit(rest[1], rest.subspan(2, rest[0] - 1));
  }

 private:
  static void check_option_size(std::uint8_t tag, ByteSpan value, std::size_t expected_size);

  ByteSpan fixed_fields_;
  ByteSpan appendage_;
};

}  // namespace lomond::ouch5
