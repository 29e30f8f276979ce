// Answers gateways' match requests for an engine's partitions. It belongs to its loop's thread.
#pragma once

#include "io/network/channel.h"
#include "roles/engine/match_protocol.h"
#include "roles/engine/slice_reloader.h"
#include "venue/matcher.h"

namespace lomond {

class MatchServer {
 public:
  // Calls request_slice for a slice of home_partitions that has not been added yet.
  MatchServer(EventLoop& loop, FileDescriptor socket, const ClusterDirectory& directory, std::uint32_t engine_index,
              const PartitionSet& home_partitions, std::function<void(SliceIndex)> request_slice,
              SliceReloader& reloader);

  void add_slice(const std::shared_ptr<const SliceView>& slice);
  void set_window(SliceIndex base, SliceIndex end);

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct QueuedRequest {
    ChannelId channel_id;
    MatchHeader header;
    Bytes body;
  };

  void handle_frame(ChannelId channel_id, ByteSpan frame);
  void handle_request(ChannelId channel_id, MatchHeader header, ByteSpan body);
  // These two serve request_.
  void request_image(ChannelId channel_id, MatchHeader header, ByteSpan body);
  void send_result(ChannelId channel_id, MatchRequestId request_id, ByteSpan image);
  void send_reply(ChannelId channel_id, MatchFrameType type, MatchRequestId request_id, const auto&... body);
  void serve_bulk_requests();
  void retry_requests();

  EventLoop& loop_;
  ChannelServer channels_;
  const PartitionSet home_partitions_;
  const std::function<void(SliceIndex)> request_slice_;
  SliceReloader& reloader_;
  std::map<SliceIndex, std::shared_ptr<const SliceView>> slices_;
  SliceIndex window_base_ = 0;
  SliceIndex window_end_ = 0;  // 0 until the first window.
  MatchRequest request_;
  MatchResult result_;
  // Both hold at most one round of each session.
  std::vector<QueuedRequest> waiting_requests_;
  std::deque<QueuedRequest> bulk_requests_;
  Timer bulk_timer_;
};

}  // namespace lomond
