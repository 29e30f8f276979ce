// Applies the login throttle to the input of a SoupBinTCP server.
#pragma once

#include "io/network/login_throttle.h"
#include "protocol/soupbintcp.h"

namespace lomond {

// As soupbintcp::take_packet, but leaves a login request in `input` until `login` admits it.
inline std::optional<soupbintcp::Packet> take_admitted_packet(ThrottledLogin& login, ByteSpan& input) {
  ByteSpan remainder = input;
  const auto packet = soupbintcp::take_packet(remainder);
  if (packet && packet->type == soupbintcp::PacketType::kLoginRequest &&
      !login.admit_login(soupbintcp::parse_login_request(packet->payload).username, input.size()))
    return std::nullopt;
  input = remainder;
  return packet;
}

}  // namespace lomond
