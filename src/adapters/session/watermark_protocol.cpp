#include "adapters/session/watermark_protocol.h"

#include <sodium.h>

#include <charconv>

#include "protocol/ouch.h"
#include "runtime/input.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

// The first byte of a debug packet.
constexpr char kRestoreTag = 'R';     // slice_index, watermark
constexpr char kStateTag = 'B';       // A part of a checkpoint's state, in hexadecimal.
constexpr char kArrivalTag = 'T';     // arrival_time of the following orders
constexpr char kWatermarkTag = 'P';   // watermark, forecast_duration; ends a request
constexpr char kForecastTag = 'F';    // A forecast report's OUCH message, in hexadecimal.
constexpr char kNextReportTag = 'N';  // watermark, next_report_time, slice_index, digest, forecast end; ends a reply

constexpr char kPredictionTag = 'E';      // prediction_end_time
constexpr char kPredictedOrderTag = 'O';  // A predicted order's OUCH message, in hexadecimal.

constexpr std::size_t kHexadecimalPartSize = 16 << 10;

template <typename... Numbers>
void append_numbers(Bytes& output, char tag, Numbers... numbers) {
  std::array<char, 1 + 24 * sizeof...(numbers)> text{tag};
  char* end = text.data() + 1;
  ((*end = ' ', end = std::to_chars(end + 1, end + 24, numbers).ptr), ...);
  append_packet(output, PacketType::kDebug, to_bytes({text.data(), end}));
}

template <typename... Numbers>
void parse_numbers(ByteSpan payload, Numbers&... numbers) {
  std::string_view text = to_text(payload).substr(1);
  const auto parse_number = [&](auto& number) {
    const auto [end, status] = std::from_chars(text.data() + (text.empty() ? 0 : 1), text.data() + text.size(), number);
    if (status != std::errc()) throw Error("debug packet '{}' lacks a number", static_cast<char>(payload[0]));
    text.remove_prefix(end - text.data());
  };
  (parse_number(numbers), ...);
}

void append_hexadecimal(Bytes& output, char tag, ByteSpan bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kHexadecimalPartSize) {
    const std::size_t size = std::min(kHexadecimalPartSize, bytes.size() - offset);
    std::string text(1 + 2 * size, tag);
    sodium_bin2hex(&text[1], text.size(), &bytes[offset], size);
    append_packet(output, PacketType::kDebug, to_bytes(text));
  }
}

void parse_hexadecimal(ByteSpan payload, Bytes& bytes) {
  const std::string_view text = to_text(payload).substr(1);
  const std::size_t offset = bytes.size();
  bytes.resize(offset + text.size() / 2);
  if (text.size() < 2 ||
      sodium_hex2bin(&bytes[offset], text.size() / 2, text.data(), text.size(), nullptr, nullptr, nullptr) != 0) {
    throw Error("debug packet '{}' is not hexadecimal", static_cast<char>(payload[0]));
  }
}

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
  return digest_reports(mix_bits(digest_reports(order_digest, reply.reports)), reply.forecast.reports);
}

void append_request(Bytes& output, const ExchangeRequest& request) {
  if (request.checkpoint != nullptr) {
    append_numbers(output, kRestoreTag, request.checkpoint->slice_index, request.checkpoint->watermark);
    append_hexadecimal(output, kStateTag, request.checkpoint->state);
  }
  Timestamp arrival_time = -1;
  Bytes message;
  const auto encode_order = [&](const TimedOrder& order) {
    if (order.arrival_time != arrival_time) append_numbers(output, kArrivalTag, order.arrival_time);
    arrival_time = order.arrival_time;
    message.clear();
    ouch::append_order(message, order.message);
  };
  for (const TimedOrder& order : request.orders) {
    encode_order(order);
    append_packet(output, PacketType::kUnsequencedData, message);
  }
  for (const TimedOrder& order : request.predicted_orders) {
    encode_order(order);
    append_hexadecimal(output, kPredictedOrderTag, message);
  }
  if (request.has_prediction()) append_numbers(output, kPredictionTag, request.prediction_end_time);
  append_numbers(output, kWatermarkTag, request.watermark, request.forecast_duration);
}

void append_reply(Bytes& output, const ExchangeReply& reply, std::uint64_t digest) {
  Bytes message;
  for (const Report& report : reply.reports) {
    message.clear();
    ouch::append_report(message, report);
    append_packet(output, PacketType::kSequencedData, message);
  }
  for (const Report& report : reply.forecast.reports) {
    message.clear();
    ouch::append_report(message, report);
    append_hexadecimal(output, kForecastTag, message);
  }
  append_hexadecimal(output, kStateTag, reply.state);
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
    parse_hexadecimal(packet.payload, checkpoint->state);
  } else if (has_tag(packet, kWatermarkTag)) {
    parse_numbers(packet.payload, watermark, forecast_duration);
    return true;
  } else if (has_tag(packet, kPredictedOrderTag)) {
    Bytes message;
    parse_hexadecimal(packet.payload, message);
    predicted_orders.push_back({arrival_time, ouch::parse_order(message)});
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
    parse_hexadecimal(packet.payload, reply.state);
  } else if (has_tag(packet, kForecastTag)) {
    Bytes message;
    parse_hexadecimal(packet.payload, message);
    reply.forecast.reports.push_back(ouch::parse_report(message));
  } else if (has_tag(packet, kNextReportTag)) {
    parse_numbers(packet.payload, reply.watermark, reply.next_report_time, reply.slice_index, digest,
                  reply.forecast.end_time);
    return true;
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
}

}  // namespace lomond
