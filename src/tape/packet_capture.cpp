#include "tape/packet_capture.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "base/error.h"
#include "protocol/wire.h"

namespace lomond {
namespace {

// The LINKTYPE_ values of tcpdump.org.
constexpr std::uint16_t kEthernetLink = 1;
constexpr std::uint16_t kLegacyRawLink = 12;
constexpr std::uint16_t kRawLink = 101;
constexpr std::uint16_t kLinuxCookedLink = 113;
constexpr std::uint16_t kIpv4Link = 228;
constexpr std::uint16_t kIpv6Link = 229;
constexpr std::uint16_t kLinuxCooked2Link = 276;

constexpr std::array kVlanTypes{ETH_P_8021Q, ETH_P_8021AD, ETH_P_QINQ1, ETH_P_QINQ2, ETH_P_QINQ3};

// Both treat a short packet as if it had no more content.
ByteSpan skip_header(ByteSpan packet, std::size_t size) { return packet.subspan(std::min(size, packet.size())); }

template <typename Field>
Field load_header_field(ByteSpan packet, std::size_t offset) {
  return offset + sizeof(Field) <= packet.size() ? wire::load_field<Field>(&packet[offset]) : 0;
}

// Returns nullopt for another protocol than UDP, or for a fragment other than the first.
std::optional<ByteSpan> skip_ipv6_headers(ByteSpan packet) {
  constexpr std::size_t kExtensionUnitSize = 8;
  auto type = load_header_field<std::uint8_t>(packet, offsetof(ip6_hdr, ip6_nxt));
  for (packet = skip_header(packet, sizeof(ip6_hdr)); type != IPPROTO_UDP;) {
    const std::size_t length = load_header_field<std::uint8_t>(packet, offsetof(ip6_ext, ip6e_len));
    std::size_t size = (length + 1) * kExtensionUnitSize;
    if (type == IPPROTO_FRAGMENT) {
      if (load_header_field<std::uint16_t>(packet, offsetof(ip6_frag, ip6f_offlg)) >= kExtensionUnitSize)
        return std::nullopt;
      size = sizeof(ip6_frag);
    } else if (type == IPPROTO_AH) {
      size = (length + 2) * sizeof(std::uint32_t);
    } else if (type != IPPROTO_HOPOPTS && type != IPPROTO_ROUTING && type != IPPROTO_DSTOPTS) {
      return std::nullopt;
    }
    if (packet.empty()) break;
    type = load_header_field<std::uint8_t>(packet, offsetof(ip6_ext, ip6e_nxt));
    packet = skip_header(packet, size);
  }
  return packet;
}

// Returns nullopt for another protocol, or for a fragment other than the first.
std::optional<CapturedDatagram> find_udp_datagram(ByteSpan packet) {
  const auto first_byte = load_header_field<std::uint8_t>(packet, 0);
  const int version = first_byte >> 4;
  std::optional<ByteSpan> remainder;
  if (packet.size() <= offsetof(iphdr, protocol)) {
    remainder = ByteSpan();
  } else if (version == 4 && load_header_field<std::uint8_t>(packet, offsetof(iphdr, protocol)) == IPPROTO_UDP &&
             (load_header_field<std::uint16_t>(packet, offsetof(iphdr, frag_off)) & IP_OFFMASK) == 0) {
    remainder = skip_header(packet, std::max(sizeof(iphdr), (first_byte & 15) * sizeof(std::uint32_t)));
  } else if (version == 6) {
    remainder = skip_ipv6_headers(packet);
  }
  if (!remainder) return std::nullopt;
  const ByteSpan datagram = *remainder;
  if (datagram.size() < offsetof(udphdr, check)) return CapturedDatagram{.original_size = SIZE_MAX};
  const auto load_endpoint = [&](std::size_t ipv4_offset, std::size_t ipv6_offset, std::size_t port_offset) {
    CapturedEndpoint endpoint{.is_ipv6 = version == 6, .port = load_header_field<std::uint16_t>(datagram, port_offset)};
    std::ranges::copy(
        endpoint.is_ipv6 ? packet.subspan(ipv6_offset, sizeof(in6_addr)) : packet.subspan(ipv4_offset, sizeof(in_addr)),
        endpoint.address.begin());
    return endpoint;
  };
  // The length excludes Ethernet padding and the trailers of capture devices.
  const std::size_t length = load_header_field<std::uint16_t>(datagram, offsetof(udphdr, len));
  return CapturedDatagram{load_endpoint(offsetof(iphdr, saddr), offsetof(ip6_hdr, ip6_src), offsetof(udphdr, source)),
                          load_endpoint(offsetof(iphdr, daddr), offsetof(ip6_hdr, ip6_dst), offsetof(udphdr, dest)),
                          skip_header(datagram.first(std::min(length, datagram.size())), sizeof(udphdr)),
                          length - std::min(length, sizeof(udphdr))};
}

}  // namespace

std::string CapturedEndpoint::format_text() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, address.data(), text.data(), text.size());
  return fmt::format("{} port {}", text.data(), port);
}

// Returns nullopt if the frame holds another protocol, or has an unsupported link type.
std::optional<ByteSpan> PacketCapture::find_ip_packet(const CapturedFrame& frame) {
  constexpr std::size_t kVlanTagSize = 4;
  const auto remove_link_header = [&](std::size_t type_offset, std::size_t header_size) {
    auto type = load_header_field<std::uint16_t>(frame.bytes, type_offset);
    ByteSpan packet = skip_header(frame.bytes, header_size);
    for (; std::ranges::count(kVlanTypes, type) > 0; packet = skip_header(packet, kVlanTagSize)) {
      type = load_header_field<std::uint16_t>(packet, kVlanTagSize - sizeof(type));
    }
    return type == ETH_P_IP || type == ETH_P_IPV6 || type == 0 ? std::optional(packet) : std::nullopt;
  };
  switch (frame.link_type) {
    case kEthernetLink:
      return remove_link_header(offsetof(ethhdr, h_proto), ETH_HLEN);
    case kLinuxCookedLink:
      return remove_link_header(14, 16);
    case kLinuxCooked2Link:
      return remove_link_header(0, 20);
    case kRawLink:
    case kLegacyRawLink:
    case kIpv4Link:
    case kIpv6Link:
      return frame.bytes;
    default:
      unsupported_link_type_ = frame.link_type;
      return std::nullopt;
  }
}

std::optional<CapturedDatagram> PacketCapture::read_datagram() {
  while (const std::optional<CapturedFrame> frame = file_.read_frame()) {
    const std::optional<ByteSpan> packet = find_ip_packet(*frame);
    const std::optional<CapturedDatagram> datagram = packet ? find_udp_datagram(*packet) : std::nullopt;
    if (!datagram || datagram->original_size == 0) continue;
    has_truncated_packet_ |= frame->is_truncated;
    return datagram;
  }
  return std::nullopt;
}

std::string PacketCapture::describe_omissions() const {
  std::string text = has_truncated_packet_ ? "; its snapshot length has truncated packets" : "";
  if (unsupported_link_type_) {
    text += fmt::format("; it has packets of link type {}, which is not Ethernet, Linux cooked or raw IP",
                        *unsupported_link_type_);
  }
  return text;
}

}  // namespace lomond
