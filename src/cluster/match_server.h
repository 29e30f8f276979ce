// Answers gateways' match requests from an engine's slices.
#pragma once

#include "cluster/match_protocol.h"
#include "io/channel.h"

namespace lomond {

class MatchServer {
 public:
  // request_slice is called for a slice that has not been added yet.
  MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key,
              std::function<void(SliceIndex)> request_slice);

  void add_slice(std::shared_ptr<const SliceView> slice);
  void release_slices(SliceIndex index);

 private:
  struct WaitingRequest {
    ChannelServer::ChannelId channel_id;
    Bytes frame;
  };

  void handle_request(ChannelServer::ChannelId channel_id, ByteSpan frame);
  void retry_requests();

  std::function<void(SliceIndex)> request_slice_;
  ChannelServer server_;
  std::map<SliceIndex, std::shared_ptr<const SliceView>> slices_;
  SliceIndex first_slice_ = 0;
  std::vector<WaitingRequest> waiting_requests_;  // At most one exchange of each session.
  MatchRequest request_;
  MatchResult result_;
};

}  // namespace lomond
