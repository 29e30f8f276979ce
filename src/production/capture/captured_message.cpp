#include "production/capture/captured_message.h"

#include "protocol/ouch_fields.h"

namespace lomond {
namespace {

// Numbers the one or two text tokens of a message.
class TokenRecorder final : public ouch::TokenMap {
 public:
  Token decode_new_token(const ouch::WireToken& token) override { return decode_existing_token(token); }
  Token decode_existing_token(const ouch::WireToken& token) const override {
    if (count_ == 0 || texts_[count_] != token) texts_.at(++count_) = token;
    return count_;
  }
  ouch::WireToken encode_token(Token token) const override { return texts_.at(token); }

 private:
  mutable std::array<ouch::WireToken, 3> texts_{};
  mutable Token count_ = 0;
};

// A message that Lomond's venue does not know.
struct ExtraType {
  char type;
  std::array<std::size_t, 2> min_sizes;  // By OuchVersion; 0 if that version lacks the type.
  std::string_view name;                 // Empty if nothing is lost without the message.
};

constexpr ExtraType kExtraInboundTypes[] = {{'N', {15, 0}, "Trade Now"},
                                            {'Q', {0, 1}, ""},
                                            {'C', {0, 5}, "Mass Cancel"},
                                            {'D', {0, 5}, "Disable Order Entry"},
                                            {'E', {0, 5}, "Enable Order Entry"}};
constexpr ExtraType kExtraOutboundTypes[] = {{'D', {37, 31}, ""},
                                             {'G', {45, 13}, ""},
                                             {'F', {41, 49}, "Trade Correction"},
                                             {'B', {32, 36}, "Broken Trade"},
                                             {'P', {23, 13}, "Cancel Pending"},
                                             {'I', {23, 13}, "Cancel Reject"},
                                             {'T', {36, 30}, "Priority Update"},
                                             {'N', {23, 0}, ""},
                                             {'R', {0, 14}, "Order Restated"},
                                             {'Q', {0, 13}, ""},
                                             {'X', {0, 13}, ""},
                                             {'K', {0, 13}, ""}};

const ExtraType* find_extra_type(std::span<const ExtraType> types, OuchVersion version, ByteSpan message) {
  const auto type = std::ranges::find(types, static_cast<char>(ouch::get_message_type(message)), &ExtraType::type);
  const std::size_t min_size = type == types.end() ? 0 : type->min_sizes[static_cast<std::size_t>(version)];
  if (min_size == 0) return nullptr;
  if (message.size() < min_size) ouch::check_size(message, min_size);
  return &*type;
}

CapturedReport decode_modelled_report(OuchVersion version, ByteSpan message) {
  const TokenRecorder tokens;
  const Report report = get_codec(version).parse_report(message, tokens);
  return {report, report.timestamp, tokens.encode_token(report.token), tokens.encode_token(report.previous_token)};
}

// Decodes the first `size` bytes as another type, with which the message begins.
CapturedReport decode_prefix(OuchVersion version, ByteSpan message, char type, std::size_t size) {
  Bytes prefix(message.begin(), message.begin() + static_cast<std::ptrdiff_t>(size));
  prefix[0] = type;
  return decode_modelled_report(version, prefix);
}

CapturedReport decode_extra_version_4_report(ByteSpan message) {
  if (message[0] == 'D') return decode_prefix(OuchVersion::kVersion4, message, 'C', 28);
  if (message[0] == 'G') return decode_prefix(OuchVersion::kVersion4, message, 'E', 40);
  const ouch::FieldReader fields(message, message.size());
  return {.token = fields.get_token(9), .new_reference = message[0] == 'T' ? fields.get_uint64(28) : 0};
}

CapturedReport decode_extra_version_5_report(ByteSpan message, std::size_t fixed_size) {
  constexpr std::uint8_t kSecondaryReferenceTag = 1;
  if (std::string_view("DTR").find(static_cast<char>(message[0])) == std::string_view::npos) return {};
  const ouch5::Message parts(message, fixed_size);
  CapturedReport result;
  if (message[0] == 'D') result = decode_prefix(OuchVersion::kVersion5, message, 'C', 18);
  if (message[0] == 'T') result.new_reference = wire::load_field<std::uint64_t>(&message[22]);
  if (message[0] == 'R') result.new_reference = parts.get_option<std::uint64_t>(kSecondaryReferenceTag, 0);
  result.token = parts.get_token(9);
  return result;
}

}  // namespace

CapturedOrder decode_order(OuchVersion version, ByteSpan message) {
  if (const ExtraType* type = find_extra_type(kExtraInboundTypes, version, message))
    return {.unmodelled_name = type->name};
  const OuchCodec& codec = get_codec(version);
  TokenRecorder tokens;
  const OrderMessage order = codec.parse_order(message, tokens);
  CapturedOrder result{order, tokens.encode_token(order.token), tokens.encode_token(order.existing_token)};
  if (order.has_new_token()) result.attribution = codec.parse_attribution(message);
  if (ouch::get_unsupported_option_reason(order)) {
    result.unmodelled_name = codec.find_unsupported_option(message).value_or(ouch::UnsupportedOption()).name;
  }
  return result;
}

CapturedReport decode_report(OuchVersion version, ByteSpan message) {
  const ExtraType* type = find_extra_type(kExtraOutboundTypes, version, message);
  if (type == nullptr) return decode_modelled_report(version, message);
  CapturedReport result = version == OuchVersion::kVersion4
                              ? decode_extra_version_4_report(message)
                              : decode_extra_version_5_report(message, type->min_sizes[1]);
  result.time = static_cast<Timestamp>(wire::load_field<std::uint64_t>(&message[1]));
  result.unmodelled_name = type->name;
  return result;
}

// In OUCH 5.0, these lengths would leave no room for the value of an option.
std::optional<OuchVersion> detect_ouch_version(ByteSpan message) {
  if (message.empty() || message[0] != 'O') return std::nullopt;
  return message.size() == 48 || message.size() == 49 ? OuchVersion::kVersion4 : OuchVersion::kVersion5;
}

bool is_ouch_message(ByteSpan message, bool is_inbound) {
  return std::ranges::any_of(std::array{OuchVersion::kVersion4, OuchVersion::kVersion5}, [&](OuchVersion version) {
    try {
      if (is_inbound) return decode_order(version, message).message.has_value();
      const std::optional<Report> report = decode_report(version, message).report;
      return report && report->type != ReportType::kSystem;
    } catch (const Error&) {
      return false;
    }
  });
}

}  // namespace lomond
