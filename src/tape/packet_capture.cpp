#include "tape/packet_capture.h"

#include <dlfcn.h>
#include <linux/if_ether.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <pcap/pcap.h>
#include <pcap/sll.h>

#include "base/error.h"
#include "protocol/wire.h"

namespace lomond {
namespace {

// Debian's static libpcap needs a shared libsystemd, so the library is loaded when a capture is first read.
struct PcapLibrary {
  template <typename Function>
  Function* find_function(const char* name) const {
    void* function = handle == nullptr ? nullptr : dlsym(handle, name);
    if (function == nullptr) throw Error("reading a packet capture needs the package libpcap0.8: {}", dlerror());
    return reinterpret_cast<Function*>(function);
  }

  void* handle = dlopen("libpcap.so.0.8", RTLD_NOW);
  decltype(pcap_fopen_offline)* open_stream = find_function<decltype(pcap_fopen_offline)>("pcap_fopen_offline");
  decltype(pcap_datalink)* get_link_type = find_function<decltype(pcap_datalink)>("pcap_datalink");
  decltype(pcap_next_ex)* read_packet = find_function<decltype(pcap_next_ex)>("pcap_next_ex");
  decltype(pcap_geterr)* get_error = find_function<decltype(pcap_geterr)>("pcap_geterr");
  decltype(pcap_close)* close_handle = find_function<decltype(pcap_close)>("pcap_close");
};

const PcapLibrary& get_pcap_library() {
  static const PcapLibrary library;
  return library;
}

// Both treat a short packet as if it had no more content.
ByteSpan skip_header(ByteSpan packet, std::size_t size) { return packet.subspan(std::min(size, packet.size())); }

template <typename Field>
Field load_header_field(ByteSpan packet, std::size_t offset) {
  return offset + sizeof(Field) <= packet.size() ? wire::load_field<Field>(&packet[offset]) : 0;
}

// Returns an empty span if the frame holds another protocol.
ByteSpan find_ip_packet(ByteSpan frame, int link_type) {
  constexpr std::size_t kVlanTagSize = 4;
  const auto remove_link_header = [&](std::size_t type_offset, std::size_t header_size) {
    auto type = load_header_field<std::uint16_t>(frame, type_offset);
    ByteSpan packet = skip_header(frame, header_size);
    for (; type == ETH_P_8021Q || type == ETH_P_8021AD; packet = skip_header(packet, kVlanTagSize)) {
      type = load_header_field<std::uint16_t>(packet, kVlanTagSize - sizeof(type));
    }
    return type == ETH_P_IP || type == ETH_P_IPV6 ? packet : ByteSpan();
  };
  switch (link_type) {
    case DLT_EN10MB:
      return remove_link_header(offsetof(ethhdr, h_proto), ETH_HLEN);
    case DLT_LINUX_SLL:
      return remove_link_header(offsetof(sll_header, sll_protocol), SLL_HDR_LEN);
    case DLT_LINUX_SLL2:
      return remove_link_header(offsetof(sll2_header, sll2_protocol), SLL2_HDR_LEN);
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return frame;
    default:
      throw Error("the capture has link type {}; expected Ethernet, Linux cooked or raw IP", link_type);
  }
}

// Returns an empty span for another protocol, or for a fragment other than the first.
ByteSpan find_udp_payload(ByteSpan packet) {
  const auto first_byte = load_header_field<std::uint8_t>(packet, 0);
  const int version = first_byte >> 4;
  ByteSpan datagram;
  if (version == 4 && load_header_field<std::uint8_t>(packet, offsetof(iphdr, protocol)) == IPPROTO_UDP &&
      (load_header_field<std::uint16_t>(packet, offsetof(iphdr, frag_off)) & IP_OFFMASK) == 0) {
    datagram = skip_header(packet, (first_byte & 15) * sizeof(std::uint32_t));
  } else if (version == 6 && load_header_field<std::uint8_t>(packet, offsetof(ip6_hdr, ip6_nxt)) == IPPROTO_UDP) {
    datagram = skip_header(packet, sizeof(ip6_hdr));
  }
  // The length excludes Ethernet padding and the trailers of capture devices.
  const std::size_t length = load_header_field<std::uint16_t>(datagram, offsetof(udphdr, len));
  return skip_header(datagram.first(std::min(length, datagram.size())), sizeof(udphdr));
}

}  // namespace

bool is_packet_capture(std::uint32_t magic_number) {
  constexpr std::uint32_t kMicrosecondPcap = 0xA1B2C3D4;
  constexpr std::uint32_t kNanosecondPcap = 0xA1B23C4D;
  constexpr std::uint32_t kPcapng = 0x0A0D0D0A;
  return std::ranges::any_of(std::array{kMicrosecondPcap, kNanosecondPcap, kPcapng}, [&](std::uint32_t expected) {
    return magic_number == expected || magic_number == __builtin_bswap32(expected);
  });
}

PacketCapture::PacketCapture(std::unique_ptr<ByteSource> file) : file_(std::move(file)) {
  const PcapLibrary& library = get_pcap_library();
  FILE* stream = fopencookie(this, "r", {.read = read_stream});
  if (stream == nullptr) throw_system_error("fopencookie");
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  handle_ = library.open_stream(stream, message.data());
  if (handle_ != nullptr) return;
  std::fclose(stream);
  throw_library_error(message.data());
}

PacketCapture::~PacketCapture() { get_pcap_library().close_handle(handle_); }

std::optional<ByteSpan> PacketCapture::read_payload() {
  const PcapLibrary& library = get_pcap_library();
  while (true) {
    pcap_pkthdr* header = nullptr;
    const std::uint8_t* frame = nullptr;
    const int status = library.read_packet(handle_, &header, &frame);
    if (status == PCAP_ERROR_BREAK) return std::nullopt;
    if (status != 1) throw_library_error(library.get_error(handle_));
    const ByteSpan payload = find_udp_payload(find_ip_packet({frame, header->caplen}, library.get_link_type(handle_)));
    if (payload.empty()) continue;
    if (header->caplen < header->len) has_truncated_packet_ = true;
    return payload;
  }
}

ssize_t PacketCapture::read_stream(void* cookie, char* buffer, std::size_t size) {
  auto& capture = *static_cast<PacketCapture*>(cookie);
  try {
    return static_cast<ssize_t>(capture.file_->read_bytes({reinterpret_cast<std::uint8_t*>(buffer), size}));
  } catch (...) {
    capture.read_error_ = std::current_exception();
    return -1;
  }
}

void PacketCapture::throw_library_error(const char* message) const {
  if (read_error_) std::rethrow_exception(read_error_);
  throw Error("the capture is damaged or unsupported: {}", message);
}

}  // namespace lomond
