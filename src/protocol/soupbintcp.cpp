#include "protocol/soupbintcp.h"

#include "base/error.h"

namespace lomond::soupbintcp {
namespace {

constexpr std::size_t kHeaderSize = wire::kLengthPrefixSize + sizeof(PacketType);
constexpr std::size_t kLoginAcceptedSize = 30;
constexpr std::size_t kLoginRequestSize = 46;
constexpr std::size_t kHeartbeatTimeoutSize = 5;

bool is_valid_payload_size(PacketType type, std::size_t size) {
  switch (type) {
    case PacketType::kDebug:
    case PacketType::kSequencedData:
    case PacketType::kUnsequencedData:
      return true;
    case PacketType::kServerHeartbeat:
    case PacketType::kClientHeartbeat:
    case PacketType::kEndOfSession:
    case PacketType::kLogoutRequest:
      return size == 0;
    case PacketType::kLoginRejected:
      return size == 1;
    case PacketType::kLoginAccepted:
      return size == kLoginAcceptedSize;
    case PacketType::kLoginRequest:
      return size == kLoginRequestSize || size == kLoginRequestSize + kHeartbeatTimeoutSize;
  }
  return false;
}

void check_payload_size(PacketType type, std::size_t size) {
  if (is_valid_payload_size(type, size)) return;
  throw Error("SoupBinTCP has no packet of type {:#04x} with a payload of {} bytes", static_cast<std::uint8_t>(type),
              size);
}

std::string parse_text(ByteSpan field) { return std::string(wire::trim_padding(to_text(field))); }

std::uint64_t parse_sequence(ByteSpan field) {
  return wire::parse_number(to_text(field), "SoupBinTCP sequence number");
}

}  // namespace

std::optional<Packet> take_packet(ByteSpan& input) {
  if (input.size() < wire::kLengthPrefixSize) return std::nullopt;
  const std::size_t length = wire::load_field<std::uint16_t>(input.data());
  if (length == 0) throw Error("SoupBinTCP packet has length 0");
  if (input.size() < kHeaderSize) return std::nullopt;
  const auto type = wire::load_field<PacketType>(&input[wire::kLengthPrefixSize]);
  const std::size_t payload_size = length - sizeof(type);
  check_payload_size(type, payload_size);
  if (input.size() < kHeaderSize + payload_size) return std::nullopt;
  const Packet packet{type, input.subspan(kHeaderSize, payload_size)};
  input = input.subspan(kHeaderSize + payload_size);
  return packet;
}

LoginRequest parse_login_request(ByteSpan payload) {
  check_payload_size(PacketType::kLoginRequest, payload.size());
  LoginRequest request{parse_text(payload.first(6)), parse_text(payload.subspan(6, 10)),
                       parse_text(payload.subspan(16, 10)), parse_sequence(payload.subspan(26, 20))};
  if (payload.size() > kLoginRequestSize) {
    request.heartbeat_timeout_ms = static_cast<std::uint32_t>(
        wire::parse_number(to_text(payload.subspan(kLoginRequestSize)), "SoupBinTCP heartbeat timeout"));
  }
  return request;
}

LoginAccepted parse_login_accepted(ByteSpan payload) {
  check_payload_size(PacketType::kLoginAccepted, payload.size());
  return {parse_text(payload.first(10)), parse_sequence(payload.subspan(10))};
}

void append_packet(Bytes& output, PacketType type, ByteSpan payload) {
  LOMOND_CHECK(payload.size() <= kMaxPayloadSize, "a SoupBinTCP payload has {} bytes", payload.size());
  wire::append_fields(output, static_cast<std::uint16_t>(sizeof(type) + payload.size()), type);
  append_bytes(output, payload);
}

void append_login_request(Bytes& output, const LoginRequest& request) {
  Bytes payload;
  wire::append_fields(payload, wire::pad_right<6>(request.username), wire::pad_right<10>(request.password),
                      wire::pad_left<10>(request.session), wire::pad_left<20>(std::to_string(request.sequence)));
  if (request.heartbeat_timeout_ms) {
    wire::append_fields(payload, wire::pad_left<kHeartbeatTimeoutSize>(std::to_string(*request.heartbeat_timeout_ms)));
  }
  append_packet(output, PacketType::kLoginRequest, payload);
}

void append_login_accepted(Bytes& output, const LoginAccepted& reply) {
  wire::append_framed_fields(output, PacketType::kLoginAccepted, wire::pad_left<10>(reply.session),
                             wire::pad_left<20>(std::to_string(reply.sequence)));
}

void append_login_rejected(Bytes& output, char reason) {
  wire::append_framed_fields(output, PacketType::kLoginRejected, reason);
}

}  // namespace lomond::soupbintcp
