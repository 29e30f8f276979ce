#include "tape/packet_capture.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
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

// Returns nullopt for another protocol, or for a fragment other than the first.
std::optional<ByteSpan> skip_ipv6_headers(ByteSpan packet, std::uint8_t protocol) {
  constexpr std::size_t kExtensionUnitSize = 8;
  auto type = load_header_field<std::uint8_t>(packet, offsetof(ip6_hdr, ip6_nxt));
  for (packet = skip_header(packet, sizeof(ip6_hdr)); type != protocol;) {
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

int get_ip_version(ByteSpan packet) { return load_header_field<std::uint8_t>(packet, 0) >> 4; }

// Likewise, for either version.
std::optional<ByteSpan> skip_ip_headers(ByteSpan packet, std::uint8_t protocol) {
  if (packet.size() <= offsetof(iphdr, protocol)) return ByteSpan();
  if (get_ip_version(packet) == 6) return skip_ipv6_headers(packet, protocol);
  if (get_ip_version(packet) != 4 || packet[offsetof(iphdr, protocol)] != protocol ||
      (load_header_field<std::uint16_t>(packet, offsetof(iphdr, frag_off)) & IP_OFFMASK) != 0) {
    return std::nullopt;
  }
  return skip_header(packet, std::max(sizeof(iphdr), (packet[0] & 15) * sizeof(std::uint32_t)));
}

// Returns the source and the destination. `transport` is a UDP or TCP header, which both begin with the ports.
std::pair<CapturedEndpoint, CapturedEndpoint> load_endpoints(ByteSpan packet, ByteSpan transport) {
  const auto load_endpoint = [&](std::size_t ipv4_offset, std::size_t ipv6_offset, std::size_t port_offset) {
    CapturedEndpoint endpoint{.is_ipv6 = get_ip_version(packet) == 6,
                              .port = load_header_field<std::uint16_t>(transport, port_offset)};
    std::ranges::copy(
        endpoint.is_ipv6 ? packet.subspan(ipv6_offset, sizeof(in6_addr)) : packet.subspan(ipv4_offset, sizeof(in_addr)),
        endpoint.address.begin());
    return endpoint;
  };
  return {load_endpoint(offsetof(iphdr, saddr), offsetof(ip6_hdr, ip6_src), offsetof(udphdr, source)),
          load_endpoint(offsetof(iphdr, daddr), offsetof(ip6_hdr, ip6_dst), offsetof(udphdr, dest))};
}

std::optional<CapturedDatagram> find_udp_datagram(ByteSpan packet) {
  const std::optional<ByteSpan> remainder = skip_ip_headers(packet, IPPROTO_UDP);
  if (!remainder) return std::nullopt;
  const ByteSpan datagram = *remainder;
  if (datagram.size() < offsetof(udphdr, check)) return CapturedDatagram{.original_size = SIZE_MAX};
  const auto [source, destination] = load_endpoints(packet, datagram);
  // The length excludes Ethernet padding and the trailers of capture devices.
  const std::size_t length = load_header_field<std::uint16_t>(datagram, offsetof(udphdr, len));
  return CapturedDatagram{source, destination,
                          skip_header(datagram.first(std::min(length, datagram.size())), sizeof(udphdr)),
                          length - std::min(length, sizeof(udphdr))};
}

std::optional<CapturedSegment> find_tcp_segment(ByteSpan packet, std::int64_t time_ns) {
  constexpr std::size_t kDataOffsetOffset = 12;
  const std::optional<ByteSpan> segment = skip_ip_headers(packet, IPPROTO_TCP);
  if (!segment || segment->size() < sizeof(tcphdr)) return std::nullopt;
  const bool is_ipv6 = get_ip_version(packet) == 6;
  const std::size_t length =
      load_header_field<std::uint16_t>(packet, is_ipv6 ? offsetof(ip6_hdr, ip6_plen) : offsetof(iphdr, tot_len));
  // A packet that was captured before its segmentation offload may have no length.
  const std::size_t packet_size = length == 0 ? packet.size() : length + (is_ipv6 ? sizeof(ip6_hdr) : 0);
  const std::size_t header_size =
      packet.size() - segment->size() + ((*segment)[kDataOffsetOffset] >> 4) * sizeof(std::uint32_t);
  const auto [source, destination] = load_endpoints(packet, *segment);
  return CapturedSegment{source,
                         destination,
                         time_ns,
                         load_header_field<std::uint32_t>(*segment, offsetof(tcphdr, th_seq)),
                         load_header_field<std::uint32_t>(*segment, offsetof(tcphdr, th_ack)),
                         (*segment)[offsetof(tcphdr, th_flags)],
                         skip_header(packet.first(std::min(packet_size, packet.size())), header_size),
                         packet_size - std::min(packet_size, header_size)};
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

std::optional<CapturedSegment> PacketCapture::read_segment() {
  while (const std::optional<CapturedFrame> frame = file_.read_frame()) {
    has_truncated_packet_ |= frame->is_truncated;
    const std::optional<ByteSpan> packet = find_ip_packet(*frame);
    if (const auto segment = packet ? find_tcp_segment(*packet, frame->time_ns) : std::nullopt) return segment;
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
