// OUCH 4.2 wire forms of OrderMessage and Report. Messages have no framing; each is one SoupBinTCP payload.
#pragma once

#include <optional>

#include "protocol/order_messages.h"
#include "protocol/wire.h"

namespace lomond::ouch {

using WireToken = wire::Text<14>;

inline constexpr Token kMaxDecimalToken = 99'999'999'999'999;

// The fields of an Enter Order that the venue only echoes, in Accepted and Replaced messages.
struct Attribution {
  wire::Text<4> firm = wire::pad_right<4>("");
  char capacity = 'P';
  wire::Text<14> label = wire::pad_right<14>("");  // The ClOrdID of OUCH 5.0. A Replace has its own.
};

// An option of an Enter or a Replace that the venue does not model.
struct UnsupportedOption {
  char reason = ' ';  // With which the venue rejects it.
  std::string_view name;
};

// Maps a session's wire tokens to numeric tokens and back.
class TokenMap {
 public:
  virtual ~TokenMap() = default;

  // Maps the token that an Enter or a Replace introduces.
  virtual Token decode_new_token(const WireToken& token) = 0;
  // Maps a token that refers to an earlier order: in a Cancel, a report, or as the existing token of a Replace.
  virtual Token decode_existing_token(const WireToken& token) const = 0;
  virtual WireToken encode_token(Token token) const = 0;
  virtual Attribution get_attribution(Token /*token*/) const { return {}; }
};

// Returns the stateless mapping to 14 decimal digits. It throws Error on a wire token that is not a number.
TokenMap& get_decimal_token_map();

void append_order(Bytes& output, const OrderMessage& order, const TokenMap& tokens = get_decimal_token_map());
void append_report(Bytes& output, const Report& report, const TokenMap& tokens = get_decimal_token_map());

// Parses Enter (48 or 49 bytes), Replace, Cancel or Modify Order, and throws Error on any other type or length.
// OrderMessage has no field for an unsupported option, so such an order gets display = 0x80 | reject reason.
OrderMessage parse_order(ByteSpan message, TokenMap& tokens = get_decimal_token_map());

// Throws Error for an empty message, or a Trade Now of another length.
bool is_trade_now(ByteSpan message);

// Both require an Enter or a Replace that parse_order accepts. A capacity other than A, P and R becomes O.
Attribution parse_attribution(ByteSpan message);
std::optional<UnsupportedOption> find_unsupported_option(ByteSpan message);

// Parses the types S, A, U, M, C, E and J, and throws Error on any other type or length.
Report parse_report(ByteSpan message, const TokenMap& tokens = get_decimal_token_map());

// Makes get_unsupported_option_reason return `a` (reject all), so that the venue refuses the message in sequence.
void mark_as_overload(OrderMessage& order);

// Returns the reject reason of an Enter or a Replace with an unsupported option: N (minimum quantity), R (cross
// type), d (intermarket sweep), O (retail customer type) or D (a display other than Y, A, P and L).
std::optional<char> get_unsupported_option_reason(const OrderMessage& order);

}  // namespace lomond::ouch
