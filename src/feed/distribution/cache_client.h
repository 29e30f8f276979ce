// A consumer's connection to a CacheServer.
#pragma once

#include "feed/distribution/chunk_messages.h"
#include "io/network/channel.h"
#include "io/network/wait_monitor.h"

namespace lomond {

// It has one request at a time, which it repeats on each new connection.
class CacheClient {
 public:
  // on_reply gets an encoded ChunkReply or ManifestReply, and may send the next request.
  CacheClient(EventLoop& loop, const EndpointResolver& resolve_cache, const SecretKey& key,
              Channel::FrameHandler on_reply)
      : wait_monitor_(resolve_cache),
        channel_(
            loop, resolve_cache, key,
            [this] {
              if (request_) channel_.send_message(*request_);
            },
            [this, on_reply = std::move(on_reply)](ByteSpan frame) {
              request_.reset();
              wait_monitor_.end_wait();
              on_reply(frame);
            }) {}

  bool has_request() const { return request_.has_value(); }

  void send_request(const CacheRequest& request) {
    request_ = request;
    // A manifest may not exist yet.
    if (std::holds_alternative<ChunkRequest>(request)) wait_monitor_.begin_wait();
    channel_.send_message(request);
  }

 private:
  std::optional<CacheRequest> request_;
  WaitMonitor wait_monitor_;
  ChannelClient channel_;
};

}  // namespace lomond
