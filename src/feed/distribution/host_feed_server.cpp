#include "feed/distribution/host_feed_server.h"

#include "feed/feed_intervals.h"
#include "io/network/server_key.h"

namespace lomond {

// A frame handler's Error would only close its channel, so the reply is decoded later, where an Error stops the node.
HostFeedServer::Subscriber::Subscriber(HostFeedServer& server, SubscriberId subscriber_id)
    : publisher(server.config_.run_tag, subscriber_id, server),
      cache(server.loop_, server.config_.resolve_cache,
            derive_server_key(server.config_.key, ServerKind::kPublisherCache, server.config_.publisher_index),
            [this](ByteSpan frame) {
              reply_frame.assign(frame.begin(), frame.end());
              send_timer.schedule_once(0);
            }),
      send_timer(server.loop_, [this, &server] { server.update_subscriber(*this); }) {}

HostFeedServer::HostFeedServer(EventLoop& loop, FileDescriptor control_socket, FileDescriptor rerequest_socket,
                               HostFeedServerConfig config)
    : loop_(loop),
      config_(std::move(config)),
      socket_(std::move(rerequest_socket)),
      channels_(loop, std::move(control_socket),
                derive_server_key(config_.key, ServerKind::kPublisherFeed, config_.publisher_index),
                std::bind_front(&HostFeedServer::handle_frame, this),
                [this](SubscriberId subscriber_id) { subscribers_.erase(subscriber_id); }) {
  socket_.enable_local_segmentation();
  loop_.watch_descriptor(socket_.get_descriptor(), EPOLLIN, [this](std::uint32_t) { answer_rerequests(); });
}

void HostFeedServer::handle_frame(SubscriberId subscriber_id, ByteSpan frame) {
  Subscriber& subscriber = subscribers_.try_emplace(subscriber_id, *this, subscriber_id).first->second;
  subscriber.publisher.handle_message(decode_value<FeedHostMessage>(frame));
  subscriber.send_timer.schedule_once(0);
}

void HostFeedServer::update_subscriber(Subscriber& subscriber) {
  if (!subscriber.reply_frame.empty()) {
    subscriber.publisher.handle_chunks(decode_value<ChunkReply>(subscriber.reply_frame), config_.thread_count);
    subscriber.reply_frame.clear();
  }
  const std::optional<ChunkRequest> request = subscriber.publisher.get_chunk_request();
  if (request && !subscriber.cache.has_request()) subscriber.cache.send_request(*request);
  const Timestamp deadline = subscriber.publisher.send_packets(get_monotonic_time());
  socket_.flush_packets();
  subscriber.send_timer.schedule_once(std::max(kMinSendDelay, deadline - get_monotonic_time()));
}

void HostFeedServer::answer_rerequests() {
  const Timestamp now = get_monotonic_time();
  socket_.receive_packets([&](Endpoint source, ByteSpan datagram) {
    for (auto& [subscriber_id, subscriber] : subscribers_) subscriber.publisher.handle_rerequest(source, datagram, now);
  });
  socket_.flush_packets();
}

void HostFeedServer::send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) {
  socket_.queue_packet(destination, header, blocks);
  ++packets_sent_;
}

void HostFeedServer::send_message(SubscriberId subscriber_id, const FeedEngineMessage& message) {
  channels_.find_channel(subscriber_id)->send_message(message);
}

}  // namespace lomond
