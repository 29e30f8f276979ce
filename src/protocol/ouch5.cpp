#include "protocol/ouch5.h"

#include <charconv>

#include "protocol/ouch_fields.h"

namespace lomond::ouch5 {
namespace {

using ouch::FieldReader;
using ouch::TokenMap;
using ouch::UnsupportedOption;

constexpr std::size_t kEnterSize = 45;
constexpr std::size_t kReplaceSize = 38;

// Option tags.
constexpr std::uint8_t kFirmTag = 2;
constexpr std::uint8_t kMinimumQuantityTag = 3;
constexpr std::uint8_t kPriceTypeTag = 6;
constexpr std::uint8_t kPostOnlyTag = 12;
constexpr std::uint8_t kExpireTimeTag = 15;
constexpr std::uint8_t kUserReferenceIndexTag = 28;
// Besides those: GroupID, SharesLocated and LocateBroker, which have no effect on matching.
constexpr auto kSupportedTags =
    std::to_array<std::uint8_t>({kFirmTag, kPostOnlyTag, kExpireTimeTag, kUserReferenceIndexTag, 24, 25, 26});

constexpr std::pair<std::uint8_t, std::string_view> kOptionNames[] = {{kMinimumQuantityTag, "minimum quantity"},
                                                                      {4, "customer type"},
                                                                      {5, "max floor"},
                                                                      {kPriceTypeTag, "price type"},
                                                                      {7, "peg offset"},
                                                                      {9, "discretion"},
                                                                      {10, "discretion"},
                                                                      {11, "discretion"},
                                                                      {13, "random reserves"},
                                                                      {14, "route"},
                                                                      {16, "trade now"},
                                                                      {17, "handling instruction"}};

// Time in force.
constexpr char kDayCode = '0';
constexpr char kImmediateOrCancelCode = '3';
constexpr char kExtendedHoursCode = '5';
constexpr char kGoodTillTimeCode = '6';

constexpr std::uint16_t kOtherRejectCode = 0x0F;
constexpr std::pair<char, std::uint16_t> kRejectCodes[] = {{'C', 0x02}, {'D', 0x03}, {'H', 0x07}, {'d', 0x08},
                                                           {'a', 0x0A}, {'N', 0x0D}, {'q', 0x12}, {'Z', 0x13},
                                                           {'R', 0x14}, {'S', 0x17}, {'X', 0x1D}, {'t', 0x29}};

std::uint16_t encode_reject_reason(char reason) {
  const auto* entry = std::ranges::find(kRejectCodes, reason, &std::pair<char, std::uint16_t>::first);
  return entry == std::end(kRejectCodes) ? kOtherRejectCode : entry->second;
}

char decode_reject_reason(std::uint16_t code) {
  const auto* entry = std::ranges::find(kRejectCodes, code, &std::pair<char, std::uint16_t>::second);
  return entry == std::end(kRejectCodes) ? ouch::kOtherReason : entry->first;
}

FieldReader read_fields(const Message& message) {
  return {message.get_fixed_fields(), message.get_fixed_fields().size()};
}

// A price that does not fit is invalid, and stays so.
std::uint32_t narrow_price(std::uint64_t price) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(price, UINT32_MAX));
}

// Returns nullopt for one that the venue does not model.
std::optional<TimeInForce> decode_time_in_force(const Message& message, char code, char cross_type) {
  if (code == kImmediateOrCancelCode && cross_type == ouch::kOpeningCrossType) return kOnOpen;
  // A day ends with the closing cross.
  if ((code == kImmediateOrCancelCode || code == kDayCode) && cross_type == ouch::kClosingCrossType) return kOnClose;
  if (code == kImmediateOrCancelCode) return kImmediateOrCancel;
  if (code == kDayCode) return kDay;
  if (code == kExtendedHoursCode) return kSystemHours;
  const auto seconds = message.get_option<std::uint32_t>(kExpireTimeTag, 0);
  if (code == kGoodTillTimeCode && seconds > 0 && seconds < kDay) return seconds;
  return std::nullopt;
}

char encode_time_in_force(TimeInForce time_in_force) {
  if (time_in_force == kImmediateOrCancel || is_cross_only(time_in_force)) return kImmediateOrCancelCode;
  if (time_in_force == kDay) return kDayCode;
  return time_in_force >= kSystemHours ? kExtendedHoursCode : kGoodTillTimeCode;
}

char decode_display(const Message& message, char display) {
  if (message.get_option(kPostOnlyTag, 'N') != 'P') return display;
  if (display == 'Y') return 'P';
  return display == 'A' ? 'L' : display;
}

char encode_display(char display) {
  if (display == 'P') return 'Y';
  return display == 'L' ? 'A' : display;
}

// An option with its default value is as good as absent.
bool has_default_value(std::uint8_t tag, ByteSpan value) {
  if (tag == kPriceTypeTag) return to_text(value) == "L";
  return (value.size() == 1 && value[0] == 'N') || to_text(value).find_first_not_of(' ') == std::string_view::npos ||
         std::ranges::count(value, 0) == std::ssize(value);
}

// The offsets of the fields that Enter Order and Replace Order share.
struct OrderLayout {
  std::size_t size;
  std::size_t time_in_force;
  std::size_t sweep;
  std::size_t label;

  std::size_t get_display_offset() const { return time_in_force + 1; }
};

OrderLayout get_order_layout(ByteSpan message) {
  return message[0] == 'O' ? OrderLayout{kEnterSize, 26, 29, 31} : OrderLayout{kReplaceSize, 21, 23, 24};
}

char get_cross_field(const FieldReader& fields) { return fields.get_code(0) == 'O' ? fields.get_code(30) : 'N'; }

OrderMessage parse_priced_order(ByteSpan bytes, TokenMap& tokens) {
  const OrderLayout layout = get_order_layout(bytes);
  const Message message(bytes, layout.size);
  const FieldReader fields = read_fields(message);
  OrderMessage order;
  if (bytes[0] == 'O') {
    order = {.token = tokens.decode_new_token(message.get_token(1)),
             .symbol = fields.get_symbol(10),
             .side = fields.get_code(5),
             .shares = fields.get_uint32(6),
             .price = narrow_price(fields.get_uint64(18))};
  } else {
    order = {.action = OrderAction::kReplace,
             .existing_token = tokens.decode_existing_token(message.get_token(1)),
             .shares = fields.get_uint32(9),
             .price = narrow_price(fields.get_uint64(13))};
    order.token = tokens.decode_new_token(message.get_token(5));
  }
  order.time_in_force =
      decode_time_in_force(message, fields.get_code(layout.time_in_force), get_cross_field(fields)).value_or(kDay);
  const std::optional<UnsupportedOption> option = find_unsupported_option(bytes);
  order.display = option ? ouch::encode_reason_as_display(option->reason)
                         : decode_display(message, fields.get_code(layout.get_display_offset()));
  // Whoever accepts the order also reads its firm.
  parse_attribution(bytes);
  return order;
}

// `offset` is that of the new UserRefNum, from which Accepted and Replaced have the same layout.
Report parse_acknowledgement(ReportType type, const Message& message, std::size_t offset, const TokenMap& tokens) {
  const FieldReader fields = read_fields(message);
  const char time_in_force = fields.get_code(offset + 25);
  return {.type = type,
          .token = tokens.decode_existing_token(message.get_token(offset)),
          .previous_token = type == ReportType::kReplaced ? tokens.decode_existing_token(message.get_token(9)) : 0,
          .symbol = fields.get_symbol(offset + 9),
          .side = fields.get_code(offset + 4),
          .shares = fields.get_uint32(offset + 5),
          .price = narrow_price(fields.get_uint64(offset + 17)),
          .time_in_force = decode_time_in_force(message, time_in_force, fields.get_code(offset + 37)).value_or(kDay),
          .display = decode_display(message, fields.get_code(offset + 26)),
          .code = fields.get_code(offset + 38),
          .reference = fields.get_uint64(offset + 27)};
}

Report parse_untimed_report(const Message& message, const TokenMap& tokens) {
  const FieldReader fields = read_fields(message);
  const char type = fields.get_code(0);
  if (type == 'S') return {.code = fields.get_code(9)};
  if (type == 'A') return parse_acknowledgement(ReportType::kAccepted, message, 9, tokens);
  if (type == 'U') return parse_acknowledgement(ReportType::kReplaced, message, 13, tokens);
  const Token token = tokens.decode_existing_token(message.get_token(9));
  switch (type) {
    case 'M':
      return {.type = ReportType::kReplaced,
              .token = token,
              .previous_token = token,
              .side = fields.get_code(13),
              .shares = fields.get_uint32(14)};
    case 'J':
      return {.type = ReportType::kRejected, .token = token, .code = decode_reject_reason(fields.get_uint16(13))};
    case 'E':
      return {.type = ReportType::kFilled,
              .token = token,
              .shares = fields.get_uint32(13),
              .price = narrow_price(fields.get_uint64(17)),
              .code = fields.get_code(25),
              .reference = fields.get_uint64(26)};
    default:
      return {
          .type = ReportType::kCanceled, .token = token, .shares = fields.get_uint32(13), .code = fields.get_code(17)};
  }
}

class AppendageWriter {
 public:
  explicit AppendageWriter(UserReference reference) {
    if (reference.index != 0) add_option(kUserReferenceIndexTag, reference.index);
  }

  void add_terms(const ouch::Attribution& attribution, char display, TimeInForce time_in_force) {
    if (attribution.firm != ouch::Attribution().firm) add_option(kFirmTag, attribution.firm);
    if (encode_display(display) != display) add_option(kPostOnlyTag, 'P');
    if (encode_time_in_force(time_in_force) == kGoodTillTimeCode) add_option(kExpireTimeTag, time_in_force);
  }

  void append_appendage(Bytes& output) const { wire::append_frame(output, options_); }
  // For the messages whose appendage length is optional.
  void append_unless_empty(Bytes& output) const {
    if (!options_.empty()) append_appendage(output);
  }

 private:
  void add_option(std::uint8_t tag, auto value) {
    wire::append_fields(options_, std::uint8_t{1 + sizeof(value)}, tag, value);
  }

  Bytes options_;
};

}  // namespace

Message::Message(ByteSpan bytes, std::size_t fixed_size) {
  const std::size_t appendage_offset = fixed_size + wire::kLengthPrefixSize;
  if (bytes.size() < appendage_offset) {
    ouch::check_size(bytes, fixed_size);
  } else {
    ouch::check_size(bytes, appendage_offset + wire::load_field<std::uint16_t>(&bytes[fixed_size]));
    appendage_ = bytes.subspan(appendage_offset);
  }
  fixed_fields_ = bytes.first(fixed_size);
  for (ByteSpan rest = appendage_; !rest.empty(); rest = rest.subspan(1 + rest[0])) {
    if (rest[0] != 0 && rest[0] < rest.size()) continue;
    throw Error("OUCH message of type {} has an option of length {} in the last {} bytes of its appendage",
                to_text(bytes)[0], rest[0], rest.size());
  }
}

ouch::WireToken Message::get_token(std::size_t offset) const {
  return format_token({read_fields(*this).get_uint32(offset), get_option<std::uint8_t>(kUserReferenceIndexTag, 0)});
}

ByteSpan Message::find_option(std::uint8_t tag) const {
  ByteSpan result;
  visit_options([&](std::uint8_t other_tag, ByteSpan value) { result = other_tag == tag ? value : result; });
  return result;
}

void Message::check_option_size(std::uint8_t tag, ByteSpan value, std::size_t expected_size) {
  if (value.size() == expected_size) return;
  throw Error("OUCH option {} has {} bytes; expected {}", tag, value.size(), expected_size);
}

ouch::WireToken format_token(UserReference reference) {
  ouch::WireToken token = wire::pad_right<sizeof(ouch::WireToken)>("");
  char* end = std::to_chars(token.begin(), token.end(), reference.number).ptr;
  if (reference.index != 0) fmt::format_to(end, "/{}", reference.index);
  return token;
}

UserReference parse_token(const ouch::WireToken& token) {
  UserReference reference;
  const char* end = std::from_chars(token.begin(), token.end(), reference.number).ptr;
  if (end != token.end() && *end == '/') std::from_chars(end + 1, token.end(), reference.index);
  return reference;
}

void append_order(Bytes& output, const OrderMessage& order, const TokenMap& tokens) {
  const UserReference reference = parse_token(tokens.encode_token(order.token));
  AppendageWriter appendage(reference);
  if (!order.has_new_token()) {
    if (order.action == OrderAction::kCancel) wire::append_fields(output, 'X', reference.number, order.shares);
    if (order.action == OrderAction::kModify)
      wire::append_fields(output, 'M', reference.number, order.side, order.shares);
    return appendage.append_unless_empty(output);
  }
  const ouch::Attribution attribution = tokens.get_attribution(order.token);
  const char time_in_force = encode_time_in_force(order.time_in_force);
  const bool is_enter = order.action == OrderAction::kEnter;
  if (is_enter) {
    wire::append_fields(output, 'O', reference.number, order.side, order.shares, order.symbol,
                        std::uint64_t{order.price}, time_in_force, encode_display(order.display), attribution.capacity,
                        ouch::kNoSweep, ouch::get_cross_type(order.time_in_force), attribution.label);
  } else {
    wire::append_fields(output, 'U', parse_token(tokens.encode_token(order.existing_token)).number, reference.number,
                        order.shares, std::uint64_t{order.price}, time_in_force, encode_display(order.display),
                        ouch::kNoSweep, attribution.label);
  }
  appendage.add_terms(is_enter ? attribution : ouch::Attribution(), order.display, order.time_in_force);
  appendage.append_appendage(output);
}

void append_report(Bytes& output, const Report& report, const TokenMap& tokens) {
  const auto timestamp = static_cast<std::uint64_t>(report.timestamp);
  if (report.type == ReportType::kSystem) return wire::append_fields(output, 'S', timestamp, report.code);
  const UserReference reference = parse_token(tokens.encode_token(report.token));
  AppendageWriter appendage(reference);
  if (report.type == ReportType::kFilled) {
    wire::append_fields(output, 'E', timestamp, reference.number, report.shares, std::uint64_t{report.price},
                        report.code, report.reference);
    return appendage.append_appendage(output);
  }
  const ouch::Attribution attribution = tokens.get_attribution(report.token);
  if (report.type == ReportType::kCanceled) {
    wire::append_fields(output, 'C', timestamp, reference.number, report.shares, report.code);
  } else if (report.type == ReportType::kRejected) {
    wire::append_fields(output, 'J', timestamp, reference.number, encode_reject_reason(report.code), attribution.label);
  } else if (report.is_order_modified()) {
    wire::append_fields(output, 'M', timestamp, reference.number, report.side, report.shares);
  } else {
    const bool is_replaced = report.type == ReportType::kReplaced;
    wire::append_fields(output, is_replaced ? 'U' : 'A', timestamp);
    if (is_replaced) wire::append_fields(output, parse_token(tokens.encode_token(report.previous_token)).number);
    wire::append_fields(output, reference.number, report.side, report.shares, report.symbol,
                        std::uint64_t{report.price}, encode_time_in_force(report.time_in_force),
                        encode_display(report.display), report.reference, attribution.capacity, ouch::kNoSweep,
                        ouch::get_cross_type(report.time_in_force), report.code, attribution.label);
    appendage.add_terms(attribution, report.display, report.time_in_force);
    return appendage.append_appendage(output);
  }
  appendage.append_unless_empty(output);
}

OrderMessage parse_order(ByteSpan message, TokenMap& tokens) {
  const std::uint8_t type = ouch::get_message_type(message);
  if (type == 'O' || type == 'U') return parse_priced_order(message, tokens);
  if (type != 'X' && type != 'M')
    throw Error("unsupported inbound OUCH 5.0 message type {:#04x}; expected O, U, X, M or Q", type);
  const Message amendment(message, type == 'X' ? 9 : 10);
  const FieldReader fields = read_fields(amendment);
  const Token token = tokens.decode_existing_token(amendment.get_token(1));
  if (type == 'X') return {.action = OrderAction::kCancel, .token = token, .shares = fields.get_uint32(5)};
  return {.action = OrderAction::kModify, .token = token, .side = fields.get_code(5), .shares = fields.get_uint32(6)};
}

Report parse_report(ByteSpan message, const TokenMap& tokens) {
  constexpr std::string_view kTypes = "AUMJECS";
  constexpr auto kSizes = std::to_array<std::size_t>({62, 66, 18, 29, 34, 18, 10});
  const std::size_t index = kTypes.find(static_cast<char>(ouch::get_message_type(message)));
  if (index == std::string_view::npos)
    throw Error("unsupported outbound OUCH 5.0 message type {:#04x}; expected A, U, M, J, E, C or S", message[0]);
  const Message parts(message, kSizes[index]);
  Report report = parse_untimed_report(parts, tokens);
  report.timestamp = static_cast<Timestamp>(read_fields(parts).get_uint64(1));
  return report;
}

ouch::Attribution parse_attribution(ByteSpan message) {
  const OrderLayout layout = get_order_layout(message);
  const Message parts(message, layout.size);
  ouch::Attribution attribution{.label = read_fields(parts).get_token(layout.label)};
  attribution.firm = parts.get_option(kFirmTag, attribution.firm);
  if (message[0] == 'O') attribution.capacity = ouch::normalize_capacity(read_fields(parts).get_code(28));
  return attribution;
}

std::optional<UnsupportedOption> find_unsupported_option(ByteSpan message) {
  const OrderLayout layout = get_order_layout(message);
  const Message parts(message, layout.size);
  const FieldReader fields = read_fields(parts);
  std::optional<UnsupportedOption> option;
  parts.visit_options([&](std::uint8_t tag, ByteSpan value) {
    if (option || std::ranges::count(kSupportedTags, tag) > 0 || has_default_value(tag, value)) return;
    const auto* entry = std::ranges::find(kOptionNames, tag, [](const auto& name) { return name.first; });
    option = {tag == kMinimumQuantityTag ? ouch::kMinimumQuantityReason : ouch::kOtherReason,
              entry == std::end(kOptionNames) ? "unknown option" : entry->second};
  });
  if (option) return option;
  const char cross_type = get_cross_field(fields);
  const auto time_in_force = decode_time_in_force(parts, fields.get_code(layout.time_in_force), cross_type);
  if (!time_in_force) return {{ouch::kOtherReason, "time in force"}};
  if (cross_type != ' ' && cross_type != ouch::get_cross_type(*time_in_force))
    return {{ouch::kCrossReason, "cross type"}};
  if (fields.is_option_set(layout.sweep)) return {{ouch::kSweepReason, "intermarket sweep"}};
  if (ouch::is_supported_display(fields.get_code(layout.get_display_offset()))) return std::nullopt;
  return {{ouch::kDisplayReason, "display"}};
}

std::optional<std::uint8_t> parse_account_query(ByteSpan message) {
  if (ouch::get_message_type(message) != 'Q') return std::nullopt;
  return Message(message, 1).get_option<std::uint8_t>(kUserReferenceIndexTag, 0);
}

void append_account_query_response(Bytes& output, Timestamp time, UserReference next_reference) {
  wire::append_fields(output, 'Q', static_cast<std::uint64_t>(time), next_reference.number);
  AppendageWriter(next_reference).append_unless_empty(output);
}

}  // namespace lomond::ouch5
