#include "protocol/ouch.h"

#include "base/text/digits.h"
#include "protocol/ouch_fields.h"

namespace lomond::ouch {
namespace {

constexpr std::size_t kEnterOrderSize = 49;  // The last field, customer_type, is optional.

// Values of the wire fields that OrderMessage and Report lack.
constexpr std::uint32_t kNoMinimumQuantity = 0;
constexpr char kNotRetail = 'N';
constexpr char kUnspecifiedBboWeight = ' ';

class DecimalTokenMap final : public TokenMap {
 public:
  Token decode_new_token(const WireToken& token) override { return decode_existing_token(token); }
  Token decode_existing_token(const WireToken& token) const override {
    const auto* text = reinterpret_cast<const std::uint8_t*>(token.data());
    std::array<std::uint64_t, 2> words{};
    std::memcpy(&words[0], text, 8);
    std::memcpy(&words[1], text + 6, 8);
    const std::uint64_t high_digits = (words[0] - kZeroDigits) << 16;
    if (!are_digits(words[0]) || !are_digits(words[1]))
      return wire::parse_number({token.data(), token.size()}, "OUCH token");
    return combine_digits(high_digits) * kDigitWordBase + combine_digits(words[1] - kZeroDigits);
  }
  WireToken encode_token(Token token) const override {
    LOMOND_CHECK(token <= kMaxDecimalToken, "token {} has more than 14 digits", token);
    const std::uint64_t high_digits = (split_digits(token / kDigitWordBase) + kZeroDigits) >> 16;
    const std::uint64_t low_digits = split_digits(token % kDigitWordBase) + kZeroDigits;
    WireToken text;
    std::memcpy(text.data(), &high_digits, 6);
    std::memcpy(text.data() + 6, &low_digits, 8);
    return text;
  }
};

constinit DecimalTokenMap decimal_token_map;

TimeInForce encode_time_in_force(TimeInForce time_in_force) {
  return is_cross_only(time_in_force) ? kImmediateOrCancel : time_in_force;
}

TimeInForce decode_time_in_force(std::uint32_t value, char cross_type) {
  if (value == kImmediateOrCancel && cross_type == kOpeningCrossType) return kOnOpen;
  if (value == kImmediateOrCancel && cross_type == kClosingCrossType) return kOnClose;
  // On the wire, every value from kSystemHours on means system hours.
  return is_cross_only(value) ? kSystemHours : value;
}

// Requires an Enter Order or a Replace Order of a valid length.
std::optional<UnsupportedOption> find_unsupported_field(ByteSpan message) {
  const FieldReader fields(message, message.size());
  const bool is_enter = fields.get_code(0) == 'O';
  if (fields.get_uint32(43) != kNoMinimumQuantity) return {{kMinimumQuantityReason, "minimum quantity"}};
  if (is_enter && fields.is_option_set(47) &&
      !is_cross_only(decode_time_in_force(fields.get_uint32(32), fields.get_code(47)))) {
    return {{kCrossReason, "cross type"}};
  }
  if (fields.is_option_set(42)) return {{kSweepReason, "intermarket sweep"}};
  if (message.size() == kEnterOrderSize && fields.is_option_set(48)) return {{kOtherReason, "customer type"}};
  return std::nullopt;
}

OrderMessage parse_enter_order(ByteSpan message, TokenMap& tokens) {
  const bool has_customer_type = message.size() != kEnterOrderSize - 1;
  const FieldReader fields(message, has_customer_type ? kEnterOrderSize : kEnterOrderSize - 1);
  OrderMessage order;
  order.token = tokens.decode_new_token(fields.get_token(1));
  order.side = fields.get_code(15);
  order.shares = fields.get_uint32(16);
  order.symbol = fields.get_symbol(20);
  order.price = fields.get_uint32(28);
  order.time_in_force = decode_time_in_force(fields.get_uint32(32), fields.get_code(47));
  order.display = fields.get_code(40);
  if (const auto option = find_unsupported_field(message)) order.display = encode_reason_as_display(option->reason);
  return order;
}

OrderMessage parse_replace_order(ByteSpan message, TokenMap& tokens) {
  const FieldReader fields(message, 47);
  OrderMessage order;
  order.action = OrderAction::kReplace;
  order.existing_token = tokens.decode_existing_token(fields.get_token(1));
  order.token = tokens.decode_new_token(fields.get_token(15));
  order.shares = fields.get_uint32(29);
  order.price = fields.get_uint32(33);
  order.time_in_force = decode_time_in_force(fields.get_uint32(37), kNoCross);
  order.display = fields.get_code(41);
  if (const auto option = find_unsupported_field(message)) order.display = encode_reason_as_display(option->reason);
  return order;
}

OrderMessage parse_cancel_order(const FieldReader& fields, const TokenMap& tokens) {
  OrderMessage order;
  order.action = OrderAction::kCancel;
  order.token = tokens.decode_existing_token(fields.get_token(1));
  order.shares = fields.get_uint32(15);
  return order;
}

OrderMessage parse_modify_order(const FieldReader& fields, const TokenMap& tokens) {
  return {.action = OrderAction::kModify,
          .token = tokens.decode_existing_token(fields.get_token(1)),
          .side = fields.get_code(15),
          .shares = fields.get_uint32(16)};
}

Report parse_order_modified(const FieldReader& fields, const TokenMap& tokens) {
  const Token token = tokens.decode_existing_token(fields.get_token(9));
  return {.type = ReportType::kReplaced,
          .timestamp = static_cast<Timestamp>(fields.get_uint64(1)),
          .token = token,
          .previous_token = token,
          .side = fields.get_code(23),
          .shares = fields.get_uint32(24)};
}

Report parse_report_fields(ReportType type, const FieldReader& fields, const TokenMap& tokens) {
  Report report;
  report.type = type;
  report.timestamp = static_cast<Timestamp>(fields.get_uint64(1));
  if (type != ReportType::kSystem) report.token = tokens.decode_existing_token(fields.get_token(9));
  switch (type) {
    case ReportType::kReplaced:
      report.previous_token = tokens.decode_existing_token(fields.get_token(65));
      if (report.is_order_modified()) throw Error("OUCH Replaced has token {} twice", report.token);
      [[fallthrough]];
    case ReportType::kAccepted:
      report.side = fields.get_code(23);
      report.shares = fields.get_uint32(24);
      report.symbol = fields.get_symbol(28);
      report.price = fields.get_uint32(36);
      report.time_in_force = decode_time_in_force(fields.get_uint32(40), fields.get_code(63));
      report.display = fields.get_code(48);
      report.reference = fields.get_uint64(49);
      report.code = fields.get_code(64);
      break;
    case ReportType::kRejected:
      report.code = fields.get_code(23);
      break;
    case ReportType::kFilled:
      report.shares = fields.get_uint32(23);
      report.price = fields.get_uint32(27);
      report.code = fields.get_code(31);
      report.reference = fields.get_uint64(32);
      break;
    case ReportType::kCanceled:
      report.shares = fields.get_uint32(23);
      report.code = fields.get_code(27);
      break;
    case ReportType::kSystem:
      report.code = fields.get_code(9);
      break;
  }
  return report;
}

}  // namespace

TokenMap& get_decimal_token_map() { return decimal_token_map; }

void append_order(Bytes& output, const OrderMessage& order, const TokenMap& tokens) {
  const WireToken token = tokens.encode_token(order.token);
  const auto [firm, capacity, label] = tokens.get_attribution(order.token);
  switch (order.action) {
    case OrderAction::kEnter:
      wire::append_fields(output, 'O', token, order.side, order.shares, order.symbol, order.price,
                          encode_time_in_force(order.time_in_force), firm, order.display, capacity, kNoSweep,
                          kNoMinimumQuantity, get_cross_type(order.time_in_force), kNotRetail);
      break;
    case OrderAction::kReplace:
      wire::append_fields(output, 'U', tokens.encode_token(order.existing_token), token, order.shares, order.price,
                          order.time_in_force, order.display, kNoSweep, kNoMinimumQuantity);
      break;
    case OrderAction::kCancel:
      wire::append_fields(output, 'X', token, order.shares);
      break;
    case OrderAction::kModify:
      wire::append_fields(output, 'M', token, order.side, order.shares);
      break;
  }
}

void append_report(Bytes& output, const Report& report, const TokenMap& tokens) {
  const auto timestamp = static_cast<std::uint64_t>(report.timestamp);
  const auto append_order_report = [&](char type, auto... fields) {
    wire::append_fields(output, type, timestamp, tokens.encode_token(report.token), fields...);
  };
  const auto append_acknowledgement = [&](char type, auto... fields) {
    const auto [firm, capacity, label] = tokens.get_attribution(report.token);
    append_order_report(type, report.side, report.shares, report.symbol, report.price,
                        encode_time_in_force(report.time_in_force), firm, report.display, report.reference, capacity,
                        kNoSweep, kNoMinimumQuantity, get_cross_type(report.time_in_force), report.code, fields...,
                        kUnspecifiedBboWeight);
  };
  switch (report.type) {
    case ReportType::kAccepted:
      append_acknowledgement('A');
      break;
    case ReportType::kReplaced:
      if (report.is_order_modified()) return append_order_report('M', report.side, report.shares);
      append_acknowledgement('U', tokens.encode_token(report.previous_token));
      break;
    case ReportType::kRejected:
      append_order_report('J', report.code);
      break;
    case ReportType::kFilled:
      append_order_report('E', report.shares, report.price, report.code, report.reference);
      break;
    case ReportType::kCanceled:
      append_order_report('C', report.shares, report.code);
      break;
    case ReportType::kSystem:
      wire::append_fields(output, 'S', timestamp, report.code);
      break;
  }
}

OrderMessage parse_order(ByteSpan message, TokenMap& tokens) {
  switch (get_message_type(message)) {
    case 'O':
      return parse_enter_order(message, tokens);
    case 'U':
      return parse_replace_order(message, tokens);
    case 'X':
      return parse_cancel_order({message, 19}, tokens);
    case 'M':
      return parse_modify_order({message, 20}, tokens);
    default:
      throw Error("unsupported inbound OUCH message type {:#04x}; expected O, U, X, M or N", message[0]);
  }
}

bool is_trade_now(ByteSpan message) {
  if (get_message_type(message) != 'N') return false;
  check_size(message, 15);
  return true;
}

Attribution parse_attribution(ByteSpan message) {
  if (message[0] != 'O') return {};
  return {wire::load_field<wire::Text<4>>(&message[36]), normalize_capacity(wire::load_field<char>(&message[41]))};
}

std::optional<UnsupportedOption> find_unsupported_option(ByteSpan message) {
  if (const auto option = find_unsupported_field(message)) return option;
  if (is_supported_display(static_cast<char>(message[message[0] == 'O' ? 40 : 41]))) return std::nullopt;
  return {{kDisplayReason, "display"}};
}

Report parse_report(ByteSpan message, const TokenMap& tokens) {
  switch (get_message_type(message)) {
    case 'A':
      return parse_report_fields(ReportType::kAccepted, {message, 66}, tokens);
    case 'U':
      return parse_report_fields(ReportType::kReplaced, {message, 80}, tokens);
    case 'M':
      return parse_order_modified({message, 28}, tokens);
    case 'J':
      return parse_report_fields(ReportType::kRejected, {message, 24}, tokens);
    case 'E':
      return parse_report_fields(ReportType::kFilled, {message, 40}, tokens);
    case 'C':
      return parse_report_fields(ReportType::kCanceled, {message, 28}, tokens);
    case 'S':
      return parse_report_fields(ReportType::kSystem, {message, 10}, tokens);
    default:
      throw Error("unsupported outbound OUCH message type {:#04x}; expected A, U, M, J, E, C or S", message[0]);
  }
}

void mark_as_overload(OrderMessage& order) { order.display = encode_reason_as_display(kOverloadReason); }

std::optional<char> get_unsupported_option_reason(const OrderMessage& order) {
  const char display = order.display;
  if (!order.has_new_token() || is_supported_display(display)) return std::nullopt;
  for (const char reason : {kMinimumQuantityReason, kCrossReason, kSweepReason, kOtherReason, kOverloadReason}) {
    if (display == encode_reason_as_display(reason)) return reason;
  }
  return kDisplayReason;
}

}  // namespace lomond::ouch
