// The last hop to one window of a live host, as a state machine without I/O. It publishes the slice that the host has
// requested as MoldUDP64, and holds it for gap recovery until the host requests the next.
#pragma once

#include "feed/distribution/chunk_messages.h"
#include "feed/moldudp64/feed_publisher.h"

namespace lomond {

class HostPublisher {
 public:
  HostPublisher(std::string run_tag, SubscriberId subscriber_id, PublisherOutput& output)
      : subscriber_id_(subscriber_id), publisher_(log_, {std::move(run_tag)}, output) {}

  void handle_message(const FeedHostMessage& message);
  // Ignores a source other than the subscriber.
  void handle_rerequest(Endpoint source, ByteSpan datagram, Timestamp now);
  // Returns what it needs from the cache, if anything.
  std::optional<ChunkRequest> get_chunk_request() const;
  // Ignores the reply to a superseded request. Throws Error if a chunk does not match its hash.
  void handle_chunks(const ChunkReply& reply, std::size_t thread_count);
  // Call it after the members above, and at the time that it returns.
  Timestamp send_packets(Timestamp now) { return publisher_.send_packets(now); }

 private:
  const SubscriberId subscriber_id_;
  PacketLog log_;
  FeedPublisher publisher_;
  Endpoint subscriber_endpoint_;
  std::optional<FeedSliceRequest> unpublished_request_;
};

}  // namespace lomond
