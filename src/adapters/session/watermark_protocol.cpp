#include "adapters/session/watermark_protocol.h"

#include <charconv>
#include <utility>

#include "base/codec.h"
#include "base/text/digits.h"
#include "protocol/ouch.h"
#include "runtime/delivery/input.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

// The first byte of a debug packet.
constexpr char kRestoreTag = 'R';     // slice_index, watermark
constexpr char kStateTag = 'B';       // A part of a checkpoint's state, in hexadecimal.
constexpr char kArrivalTag = 'T';     // arrival_time of the following orders
constexpr char kWatermarkTag = 'P';   // watermark, ForecastLimits; ends a request
constexpr char kForecastTag = 'F';    // A forecast report's OUCH message, in hexadecimal.
constexpr char kNextReportTag = 'N';  // watermark, next_report_time, slice_index, digest, forecast end; ends a reply
constexpr char kRefusalTag = 'X';     // The reason why the request is invalid; replaces the reply.

constexpr char kPredictionTag = 'E';         // prediction_end_time
constexpr char kPredictedOrderTag = 'O';     // A predicted order's OUCH message, in hexadecimal.
constexpr char kMatchedPredictionTag = 'M';  // A part of an encoded MatchedPrediction, in hexadecimal.

constexpr std::size_t kHexadecimalPartSize = 16 << 10;

// Writes a space and `number`, and returns their end.
template <typename Number>
char* write_number(char* text, Number number) {
  *text++ = ' ';
  const auto bits = static_cast<std::uint64_t>(number);
  if (std::cmp_greater_equal(number, 0)) return write_decimal(text, bits);
  *text++ = '-';
  return write_decimal(text, -bits);
}

template <typename... Numbers>
void append_numbers(Bytes& output, char tag, Numbers... numbers) {
  std::array<char, 1 + (2 + kMaxDecimalSize) * sizeof...(numbers)> text;
  text[0] = tag;
  char* end = text.data() + 1;
  ((end = write_number(end, numbers)), ...);
  append_packet(output, PacketType::kDebug, to_bytes({text.data(), end}));
}

// The inverse of write_number. Returns false if `text` does not start with a number in the range of Number.
template <typename Number>
bool take_number(std::string_view& text, Number& number) {
  if (!text.starts_with(' ')) return false;
  const bool is_negative = text.starts_with(" -");
  text.remove_prefix(is_negative ? 2 : 1);
  const std::optional<std::uint64_t> magnitude = take_decimal(text);
  return magnitude && !__builtin_mul_overflow(*magnitude, is_negative ? -1 : 1, &number);
}

void parse_numbers(ByteSpan payload, auto&... numbers) {
  std::string_view text = to_text(payload).substr(1);
  if (!(take_number(text, numbers) && ...))
    throw Error("debug packet '{}' lacks a number", static_cast<char>(payload[0]));
}

// append_payload appends the payload in place.
void append_packet_with(Bytes& output, PacketType type, const auto& append_payload) {
  const std::size_t offset = output.size();
  wire::append_fields(output, std::uint16_t{0}, type);
  append_payload();
  wire::store_fields(&output[offset], static_cast<std::uint16_t>(output.size() - offset - wire::kLengthPrefixSize));
}

// Converts the bytes that append_binary appends.
void append_hexadecimal(Bytes& output, char tag, const auto& append_binary) {
  append_packet_with(output, PacketType::kDebug, [&] {
    output.push_back(tag);
    const std::size_t offset = output.size();
    append_binary();
    convert_to_hexadecimal(output, offset);
  });
}

void append_parts(Bytes& output, char tag, ByteSpan bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kHexadecimalPartSize) {
    const ByteSpan part = bytes.subspan(offset, std::min(kHexadecimalPartSize, bytes.size() - offset));
    append_hexadecimal(output, tag, [&] { append_bytes(output, part); });
  }
}

// Returns the used part of `buffer`.
ByteSpan parse_payload(ByteSpan payload, std::span<std::uint8_t> buffer) {
  const std::size_t size = std::min(payload.size() / 2, buffer.size());
  if (size == 0 || !parse_hexadecimal(payload.subspan(1), buffer.first(size)))
    throw Error("debug packet '{}' is not hexadecimal, or too long", static_cast<char>(payload[0]));
  return buffer.first(size);
}

void parse_part(ByteSpan payload, Bytes& bytes) {
  bytes.resize(bytes.size() + payload.size() / 2);
  parse_payload(payload, std::span(bytes).last(payload.size() / 2));
}

using MessageBuffer = std::array<std::uint8_t, 80>;  // Holds any OUCH message.

bool has_tag(const soupbintcp::Packet& packet, char tag) {
  return packet.type == PacketType::kDebug && to_text(packet.payload).starts_with(tag);
}

}  // namespace

soupbintcp::LoginRequest make_strategy_login(const SecretKey& key, std::uint32_t strategy_index) {
  constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
  soupbintcp::LoginRequest login{fmt::format("S{:05}", strategy_index), std::string(10, ' ')};
  const SecretKey bits = derive_key(key, to_bytes(login.username));
  for (std::size_t index = 0; index < login.password.size(); ++index)
    login.password[index] = kAlphabet[bits[index] % 32];
  return login;
}

std::optional<std::uint32_t> authenticate_strategy(const SecretKey& key, const soupbintcp::LoginRequest& login) {
  std::uint32_t index = 0;
  if (login.username.empty()) return std::nullopt;
  std::from_chars(login.username.data() + 1, login.username.data() + login.username.size(), index);
  const auto expected = make_strategy_login(key, index);
  // Comparing keyed hashes takes a time that reveals nothing about the password.
  const bool is_valid = login.username == expected.username &&
                        derive_key(key, to_bytes(login.password)) == derive_key(key, to_bytes(expected.password));
  return is_valid ? std::optional(index) : std::nullopt;
}

std::uint64_t digest_orders(std::span<const TimedOrder> orders) {
  std::uint64_t digest = 0;
  for (const TimedOrder& order : orders) digest = extend_digest(digest, order);
  return digest;
}

std::uint64_t digest_reports(std::uint64_t digest, std::span<const Report> reports) {
  for (const Report& report : reports) digest = extend_digest(digest, report);
  return digest;
}

std::uint64_t digest_reply(std::uint64_t order_digest, const ExchangeReply& reply) {
  std::uint64_t digest = digest_reports(mix_bits(digest_reports(order_digest, reply.reports)), reply.forecast.reports);
  if (!reply.prediction) return digest;
  for (const std::uint64_t count : reply.prediction->preceding_counts) digest = mix_bits(digest ^ count);
  return digest_reports(mix_bits(digest ^ reply.prediction->next_report_time), reply.prediction->reports);
}

void append_request(Bytes& output, const ExchangeRequest& request) {
  if (request.checkpoint != nullptr) {
    append_numbers(output, kRestoreTag, request.checkpoint->slice_index, request.checkpoint->watermark);
    append_parts(output, kStateTag, request.checkpoint->state);
  }
  Timestamp arrival_time = -1;
  const auto append_arrival_time = [&](const TimedOrder& order) {
    if (order.arrival_time != arrival_time) append_numbers(output, kArrivalTag, order.arrival_time);
    arrival_time = order.arrival_time;
  };
  for (const TimedOrder& order : request.orders) {
    append_arrival_time(order);
    append_packet_with(output, PacketType::kUnsequencedData, [&] { ouch::append_order(output, order.message); });
  }
  for (const TimedOrder& order : request.predicted_orders) {
    append_arrival_time(order);
    append_hexadecimal(output, kPredictedOrderTag, [&] { ouch::append_order(output, order.message); });
  }
  if (request.has_prediction()) append_numbers(output, kPredictionTag, request.prediction_end_time);
  append_numbers(output, kWatermarkTag, request.watermark, request.forecast_limits.duration,
                 request.forecast_limits.report_count);
}

void append_reports(Bytes& output, std::span<const Report> reports) {
  for (const Report& report : reports)
    append_packet_with(output, PacketType::kSequencedData, [&] { ouch::append_report(output, report); });
}

void append_refusal(Bytes& output, std::string_view reason) {
  append_packet(output, PacketType::kDebug, to_bytes(fmt::format("{}{:.1000}", kRefusalTag, reason)));
}

void append_reply_end(Bytes& output, const ExchangeReply& reply, std::uint64_t digest) {
  for (const Report& report : reply.forecast.reports)
    append_hexadecimal(output, kForecastTag, [&] { ouch::append_report(output, report); });
  append_parts(output, kStateTag, reply.state);
  if (reply.prediction) append_parts(output, kMatchedPredictionTag, encode_value(*reply.prediction));
  append_numbers(output, kNextReportTag, reply.watermark, reply.next_report_time, reply.slice_index, digest,
                 reply.forecast.end_time);
}

bool RequestParser::parse_packet(const soupbintcp::Packet& packet) {
  if (packet.type == PacketType::kUnsequencedData) {
    orders.push_back({arrival_time, ouch::parse_order(packet.payload)});
  } else if (has_tag(packet, kArrivalTag)) {
    parse_numbers(packet.payload, arrival_time);
  } else if (has_tag(packet, kRestoreTag)) {
    checkpoint.emplace();
    parse_numbers(packet.payload, checkpoint->slice_index, checkpoint->watermark);
  } else if (has_tag(packet, kStateTag) && checkpoint) {
    parse_part(packet.payload, checkpoint->state);
  } else if (has_tag(packet, kWatermarkTag)) {
    parse_numbers(packet.payload, watermark, forecast_limits.duration, forecast_limits.report_count);
    return true;
  } else if (has_tag(packet, kPredictedOrderTag)) {
    MessageBuffer buffer;
    predicted_orders.push_back({arrival_time, ouch::parse_order(parse_payload(packet.payload, buffer))});
  } else if (has_tag(packet, kPredictionTag)) {
    parse_numbers(packet.payload, prediction_end_time);
  }
  return false;
}

void RequestParser::clear_request() {
  checkpoint.reset();
  orders.clear();
  predicted_orders.clear();
  prediction_end_time = 0;
}

bool ReplyParser::parse_packet(const soupbintcp::Packet& packet) {
  if (packet.type == PacketType::kSequencedData) {
    reply.reports.push_back(ouch::parse_report(packet.payload));
  } else if (has_tag(packet, kStateTag)) {
    parse_part(packet.payload, reply.state);
  } else if (has_tag(packet, kForecastTag)) {
    MessageBuffer buffer;
    reply.forecast.reports.push_back(ouch::parse_report(parse_payload(packet.payload, buffer)));
  } else if (has_tag(packet, kRefusalTag)) {
    refusal = to_text(packet.payload).substr(1);
    return true;
  } else if (has_tag(packet, kNextReportTag)) {
    parse_numbers(packet.payload, reply.watermark, reply.next_report_time, reply.slice_index, digest,
                  reply.forecast.end_time);
    if (!prediction_encoding.empty())
      reply.prediction = decode_value<MatchedPrediction>(std::exchange(prediction_encoding, {}));
    return true;
  } else if (has_tag(packet, kMatchedPredictionTag)) {
    parse_part(packet.payload, prediction_encoding);
  }
  return false;
}

bool ReplyParser::matches_request(const ExchangeRequest& request) const {
  return digest == digest_reply(digest_orders(request.orders), reply);
}

void ReplyParser::clear_reply() {
  reply.reports.clear();
  reply.forecast.reports.clear();
  reply.state.clear();
  reply.prediction.reset();
  prediction_encoding.clear();
}

}  // namespace lomond
