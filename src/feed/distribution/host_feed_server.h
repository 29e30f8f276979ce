// Connects a HostPublisher for each subscriber to its sockets and to the publisher's cache.
#pragma once

#include "base/counters.h"
#include "feed/distribution/cache_client.h"
#include "feed/distribution/host_publisher.h"
#include "feed/moldudp64/datagram_socket.h"

namespace lomond {

struct HostFeedServerConfig {
  std::string run_tag;
  SecretKey key{};
  std::uint32_t publisher_index = 0;
  EndpointResolver resolve_cache;
  std::size_t thread_count = 1;  // For decompression.
};

class HostFeedServer final : PublisherOutput {
 public:
  // rerequest_socket is UDP, with the address and port number of control_socket.
  HostFeedServer(EventLoop& loop, FileDescriptor control_socket, FileDescriptor rerequest_socket,
                 HostFeedServerConfig config);
  ~HostFeedServer() override { loop_.unwatch_descriptor(socket_.get_descriptor()); }

 private:
  struct Subscriber {
    Subscriber(HostFeedServer& server, SubscriberId subscriber_id);

    HostPublisher publisher;
    Bytes reply_frame;  // From the cache, until it is published.
    CacheClient cache;
    Timer send_timer;
  };

  void send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) override;
  void send_message(SubscriberId subscriber_id, const FeedEngineMessage& message) override;
  void handle_frame(SubscriberId subscriber_id, ByteSpan frame);
  void update_subscriber(Subscriber& subscriber);
  void answer_rerequests();

  EventLoop& loop_;
  const HostFeedServerConfig config_;
  DatagramSocket socket_;
  std::map<SubscriberId, Subscriber> subscribers_;
  ChannelServer channels_;
  Counter& packets_sent_ = get_counter("packets_sent");
};

}  // namespace lomond
