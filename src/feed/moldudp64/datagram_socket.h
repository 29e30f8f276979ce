// Batched UDP for MoldUDP64 packets. It honours the node's injected partitions.
#pragma once

#include "feed/moldudp64/feed_messages.h"

namespace lomond {

class DatagramSocket {
 public:
  using Handler = std::function<void(Endpoint source, ByteSpan datagram)>;

  // Enlarges the buffers of a bound socket as far as the kernel allows.
  explicit DatagramSocket(FileDescriptor socket);

  int get_descriptor() const { return socket_.get(); }
  // Returns the number of full packets that the receive buffer holds with room to spare.
  std::uint32_t get_packet_capacity() const;
  void join_group(std::uint32_t group_address, std::uint32_t interface_address);
  void configure_multicast_output(std::uint32_t interface_address, int ttl);
  // Makes consecutive packets to the socket's own address cross the kernel together (UDP_SEGMENT). That requires equal
  // sizes, so they are padded with zeros, which only a FeedReceiver accepts.
  void enable_local_segmentation();
  // Lets the kernel pass such packets together (UDP_GRO). A handler still gets them one by one.
  void enable_coalescing();

  void queue_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks);
  // Sends the queued packets. Those that the kernel rejects are lost.
  void flush_packets();
  // Passes the waiting datagrams to `handler`. Under a flood it stops after several times the packet capacity.
  void receive_packets(const Handler& handler);

 private:
  struct QueuedPacket {  // Or several segments.
    sockaddr_in destination;
    std::size_t size;
  };

  FileDescriptor socket_;
  std::vector<QueuedPacket> queued_packets_;
  Bytes queued_bytes_;
  std::optional<std::uint32_t> segmented_address_;
  bool is_coalescing_ = false;
};

}  // namespace lomond
