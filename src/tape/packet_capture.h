// Reads the UDP datagrams or the TCP segments of a packet capture.
#pragma once

#include "tape/capture_file.h"

namespace lomond {

struct CapturedEndpoint {
  bool is_ipv6 = false;
  std::array<std::uint8_t, 16> address{};  // In network byte order.
  std::uint16_t port = 0;

  bool is_multicast() const { return is_ipv6 ? address[0] == 0xFF : address[0] >> 4 == 0xE; }
  std::string format_text() const;
  auto operator<=>(const CapturedEndpoint&) const = default;
};

struct CapturedDatagram {
  CapturedEndpoint source;
  CapturedEndpoint destination;
  ByteSpan payload;               // Its captured part.
  std::size_t original_size = 0;  // Of the payload. SIZE_MAX, with zero endpoints, if the UDP length is not captured.
};

struct CapturedSegment {
  CapturedEndpoint source;
  CapturedEndpoint destination;
  std::int64_t time_ns = 0;  // See CapturedFrame.
  std::uint32_t sequence = 0;
  std::uint32_t acknowledgement = 0;
  std::uint8_t flags = 0;         // TH_SYN and the others of netinet/tcp.h.
  ByteSpan payload;               // Its captured part.
  std::size_t original_size = 0;  // Of the payload.
};

// Failures throw Error.
class PacketCapture {
 public:
  explicit PacketCapture(std::unique_ptr<ByteSource> file) : file_(std::move(file)) {}

  // Returns the next datagram, which is valid until the next call, or nullopt at the end.
  std::optional<CapturedDatagram> read_datagram();
  // Likewise. It omits a segment whose fixed header is not captured.
  std::optional<CapturedSegment> read_segment();
  // Returns clauses such as "; its snapshot length has truncated packets", for what could not be read so far.
  std::string describe_omissions() const;

 private:
  std::optional<ByteSpan> find_ip_packet(const CapturedFrame& frame);

  CaptureFile file_;
  bool has_truncated_packet_ = false;
  std::optional<std::uint16_t> unsupported_link_type_;
};

}  // namespace lomond
