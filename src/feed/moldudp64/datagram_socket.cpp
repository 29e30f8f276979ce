#include "feed/moldudp64/datagram_socket.h"

#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/error.h"
#include "base/profiling/send_timer.h"
#include "io/injected_faults.h"

namespace lomond {
namespace {

constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kMaxDatagramSize = moldudp64::kHeaderSize + kMaxBlocksSize;
constexpr std::size_t kMaxUdpPayloadSize = 65'507;
constexpr int kSocketBufferSize = 2 << 20;
// The kernel charges about 2,300 bytes for a full packet. The rest is for retransmissions and heartbeats.
constexpr int kBufferBytesPerPacket = 4096;
constexpr int kMaxReceivedBatches = 64;
constexpr int kSendTimeoutMs = 10;

// The arguments of sendmmsg and recvmmsg.
struct Batch {
  std::array<mmsghdr, kBatchSize> headers;
  std::array<iovec, kBatchSize> buffers;
  alignas(cmsghdr) std::array<std::array<std::uint8_t, CMSG_SPACE(sizeof(int))>, kBatchSize> controls;

  void set_entry(std::size_t index, sockaddr_in& address, std::uint8_t* data, std::size_t size) {
    buffers[index] = {data, size};
    headers[index] = {
        {.msg_name = &address, .msg_namelen = sizeof(address), .msg_iov = &buffers[index], .msg_iovlen = 1}};
  }

  cmsghdr* add_control(std::size_t index) {
    msghdr& header = headers[index].msg_hdr;
    header.msg_control = controls[index].data();
    header.msg_controllen = controls[index].size();
    return CMSG_FIRSTHDR(&header);
  }

  void set_segment_size(std::size_t index, std::uint16_t size) {
    controls[index] = {};
    cmsghdr* control = add_control(index);
    control->cmsg_len = CMSG_LEN(sizeof(size));
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(control), &size, sizeof(size));
  }

  // UDP_GRO is the only control message that the socket has enabled.
  std::size_t get_segment_size(std::size_t index) const {
    auto size = static_cast<int>(headers[index].msg_len);
    if (const cmsghdr* control = CMSG_FIRSTHDR(&headers[index].msg_hdr))
      std::memcpy(&size, CMSG_DATA(control), sizeof(size));
    return size;
  }
};

}  // namespace

DatagramSocket::DatagramSocket(FileDescriptor socket) : socket_(std::move(socket)) {
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
  set_socket_option(socket_.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
}

std::uint32_t DatagramSocket::get_packet_capacity() const {
  int buffer_size = 0;
  socklen_t option_size = sizeof(buffer_size);
  check_system_call(getsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, &option_size), "getsockopt");
  return buffer_size / kBufferBytesPerPacket;
}

void DatagramSocket::join_group(std::uint32_t group_address, std::uint32_t interface_address) {
  const ip_mreq membership{{htonl(group_address)}, {htonl(interface_address)}};
  check_system_call(setsockopt(socket_.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership, sizeof(membership)),
                    "cannot join the feed's multicast group");
}

void DatagramSocket::configure_multicast_output(std::uint32_t interface_address, int ttl) {
  const in_addr address{htonl(interface_address)};
  check_system_call(setsockopt(socket_.get(), IPPROTO_IP, IP_MULTICAST_IF, &address, sizeof(address)),
                    "cannot select the feed's multicast interface");
  set_socket_option(socket_.get(), IPPROTO_IP, IP_MULTICAST_TTL, ttl);
}

void DatagramSocket::enable_local_segmentation() { segmented_address_ = get_local_endpoint(socket_.get()).address; }

void DatagramSocket::enable_coalescing() {
  set_socket_option(socket_.get(), SOL_UDP, UDP_GRO, 1);
  is_coalescing_ = true;
}

void DatagramSocket::queue_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) {
  if (get_injected_faults().is_send_blocked) return;
  const bool is_next_segment = destination.address == segmented_address_ && !queued_packets_.empty() &&
                               to_endpoint(queued_packets_.back().destination) == destination &&
                               queued_packets_.back().size + 2 * kMaxDatagramSize <= kMaxUdpPayloadSize;
  std::size_t& size =
      (is_next_segment ? queued_packets_.back() : queued_packets_.emplace_back(to_socket_address(destination), 0)).size;
  const std::size_t padding_size = (kMaxDatagramSize - size % kMaxDatagramSize) % kMaxDatagramSize;
  queued_bytes_.resize(queued_bytes_.size() + padding_size);
  moldudp64::append_header(queued_bytes_, header);
  append_bytes(queued_bytes_, blocks);
  size += padding_size + moldudp64::kHeaderSize + blocks.size();
  if (queued_packets_.size() == kBatchSize) flush_packets();
}

void DatagramSocket::flush_packets() {
  Batch batch;
  const std::size_t count = queued_packets_.size();
  for (std::size_t index = 0, offset = 0; index < count; offset += queued_packets_[index++].size) {
    batch.set_entry(index, queued_packets_[index].destination, &queued_bytes_[offset], queued_packets_[index].size);
    if (queued_packets_[index].size > kMaxDatagramSize) batch.set_segment_size(index, kMaxDatagramSize);
  }
  for (std::size_t index = 0; index < count;) {
    const int sent_count =
        time_send([&] { return sendmmsg(socket_.get(), &batch.headers[index], count - index, MSG_DONTWAIT); });
    // The send buffer fills when a burst outruns the network interface, and drains at line rate.
    pollfd writability{socket_.get(), POLLOUT};
    if (sent_count < 0 && errno == EAGAIN && poll(&writability, 1, kSendTimeoutMs) > 0) continue;
    index += std::max(sent_count, 1);
  }
  queued_packets_.clear();
  queued_bytes_.clear();
}

void DatagramSocket::receive_packets(const Handler& handler) {
  Batch batch;
  std::array<sockaddr_in, kBatchSize> sources;
  std::array<std::uint8_t, 2 * kMaxUdpPayloadSize> buffer;
  const std::size_t entry_size = is_coalescing_ ? kMaxUdpPayloadSize : kMaxDatagramSize;
  const auto entry_count = static_cast<int>(std::min(kBatchSize, buffer.size() / entry_size));
  int count = entry_count;
  for (int batch_count = 0; count == entry_count && batch_count < kMaxReceivedBatches; ++batch_count) {
    for (int index = 0; index < entry_count; ++index) {
      batch.set_entry(index, sources[index], &buffer[index * entry_size], entry_size);
      if (is_coalescing_) batch.add_control(index);
    }
    count = recvmmsg(socket_.get(), batch.headers.data(), entry_count, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count && !get_injected_faults().is_receive_blocked; ++index) {
      for (ByteSpan segments(&buffer[index * entry_size], batch.headers[index].msg_len); !segments.empty();) {
        const ByteSpan datagram = segments.first(std::min(segments.size(), batch.get_segment_size(index)));
        handler(to_endpoint(sources[index]), datagram);
        segments = segments.subspan(datagram.size());
      }
    }
  }
}

}  // namespace lomond
