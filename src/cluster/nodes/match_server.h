// Answers gateways' match requests from an engine's slices. It belongs to its loop's thread.
#pragma once

#include "cluster/nodes/flow_window.h"
#include "cluster/nodes/match_protocol.h"
#include "cluster/nodes/slice_reloader.h"
#include "io/channel.h"
#include "venue/matcher.h"

namespace lomond {

class MatchServer {
 public:
  // Calls request_slice for a slice that has not been added yet. Without a reloader, requests for released slices are
  // refused.
  MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key,
              std::function<void(SliceIndex)> request_slice, SliceReloader* reloader);

  void add_slice(const std::shared_ptr<const SliceView>& slice);
  void set_window(const FlowWindow& window);

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct WaitingRequest {
    ChannelId channel_id;
    Bytes frame;
  };

  void handle_request(ChannelId channel_id, ByteSpan frame);
  // These two answer request_.
  void reload_slice(ChannelId channel_id, MatchAddress address);
  void send_result(ChannelId channel_id, MatchAddress address, ByteSpan image);
  void retry_requests();

  EventLoop& loop_;
  ChannelServer channels_;
  std::function<void(SliceIndex)> request_slice_;
  SliceReloader* reloader_;
  std::map<SliceIndex, std::shared_ptr<const SliceView>> slices_;
  FlowWindow window_;
  std::vector<WaitingRequest> waiting_requests_;  // At most one exchange of each session.
  MatchRequest request_;
  MatchResult result_;
};

}  // namespace lomond
