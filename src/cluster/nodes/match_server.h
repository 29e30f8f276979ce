// Answers gateways' match requests from an engine's slices. It belongs to its loop's thread.
#pragma once

#include "io/channel.h"
#include "venue/matcher.h"

namespace lomond {

class MatchServer {
 public:
  // Calls request_slice for a slice that has not been added yet.
  MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key,
              std::function<void(SliceIndex)> request_slice);

  void add_slice(const std::shared_ptr<const SliceView>& slice);
  void release_slices(SliceIndex index);

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct WaitingRequest {
    ChannelId channel_id;
    Bytes frame;
  };

  void handle_request(ChannelId channel_id, ByteSpan frame);
  void retry_requests();

  ChannelServer channels_;
  std::function<void(SliceIndex)> request_slice_;
  std::map<SliceIndex, std::shared_ptr<const SliceView>> slices_;
  SliceIndex first_slice_ = 0;
  std::vector<WaitingRequest> waiting_requests_;  // At most one exchange of each session.
  MatchRequest request_;
  MatchResult result_;
};

}  // namespace lomond
