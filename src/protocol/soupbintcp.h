// SoupBinTCP 3.00 and 4.x packets.
#pragma once

#include <optional>
#include <string>

#include "protocol/wire.h"

namespace lomond::soupbintcp {

enum class PacketType : char {
  kDebug = '+',
  kLoginAccepted = 'A',
  kLoginRejected = 'J',  // The payload is one reason byte.
  kSequencedData = 'S',
  kServerHeartbeat = 'H',
  kEndOfSession = 'Z',
  kLoginRequest = 'L',
  kUnsequencedData = 'U',
  kClientHeartbeat = 'R',
  kLogoutRequest = 'O',
};

inline constexpr std::size_t kMaxPayloadSize = 0xFFFE;

// Login reject reasons.
inline constexpr char kNotAuthorized = 'A';
inline constexpr char kSessionUnavailable = 'S';

struct Packet {
  PacketType type = PacketType::kDebug;
  ByteSpan payload;  // Points into the input.
};

// Text fields exclude their padding.
struct LoginRequest {
  std::string username;        // At most 6 bytes, case-insensitive.
  std::string password;        // At most 10 bytes, case-insensitive.
  std::string session;         // At most 10 bytes; empty selects the current session.
  std::uint64_t sequence = 0;  // The first message to send; 0 selects new messages only.
  std::optional<std::uint32_t> heartbeat_timeout_ms = std::nullopt;  // Version 4.10 only; at most 99,999.

  bool operator==(const LoginRequest&) const = default;
};

struct LoginAccepted {
  std::string session;
  std::uint64_t sequence = 0;  // Of the next sequenced packet.

  bool operator==(const LoginAccepted&) const = default;
};

// Removes the first packet from `input` and returns it, or returns nullopt if it is incomplete.
// Throws Error as soon as `input` shows an unknown type or a length that is invalid for the type.
std::optional<Packet> take_packet(ByteSpan& input);

// Both accept padding on either side of a field, and throw Error on a malformed payload.
LoginRequest parse_login_request(ByteSpan payload);
LoginAccepted parse_login_accepted(ByteSpan payload);

// Requires payload.size() <= kMaxPayloadSize.
void append_packet(Bytes& output, PacketType type, ByteSpan payload = {});
void append_login_request(Bytes& output, const LoginRequest& request);
void append_login_accepted(Bytes& output, const LoginAccepted& reply);
void append_login_rejected(Bytes& output, char reason);

}  // namespace lomond::soupbintcp
