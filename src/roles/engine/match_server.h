// Answers gateways' match requests from an engine's slices. It belongs to its loop's thread.
#pragma once

#include "io/channel.h"
#include "roles/engine/copy_builder.h"
#include "roles/engine/copy_policy.h"
#include "roles/engine/slice_reloader.h"
#include "venue/matcher.h"

namespace lomond {

class MatchServer {
 public:
  // Calls request_slice for a slice of home_partitions that has not been added yet.
  MatchServer(EventLoop& loop, FileDescriptor socket, const ClusterDirectory& directory, std::uint32_t engine_index,
              const PartitionSet& home_partitions, std::function<void(SliceIndex)> request_slice,
              SliceReloader& reloader);

  // The caller must start its threads.
  CopyBuilder& get_copy_builder() { return copy_builder_; }
  // `slice` has the home partitions, and `chunks` is from its manifest.
  void add_slice(const std::shared_ptr<const SliceView>& slice, std::span<const ChunkInfo> chunks);
  void set_window(SliceIndex base, SliceIndex end);

 private:
  using ChannelId = ChannelServer::ChannelId;

  struct HeldSlice {
    std::array<std::optional<ByteSpan>, kPartitionCount> images;
    std::vector<std::shared_ptr<const void>> owners;
  };

  struct QueuedRequest {
    ChannelId channel_id;
    MatchHeader header;
    Bytes body;
  };

  void handle_frame(ChannelId channel_id, ByteSpan frame);
  void handle_probe(ChannelId channel_id, ByteSpan body);
  void handle_request(ChannelId channel_id, MatchHeader header, ByteSpan body);
  // These two serve request_.
  void request_image(ChannelId channel_id, MatchHeader header, ByteSpan body);
  void send_result(ChannelId channel_id, MatchRequestId request_id, ByteSpan image);
  void send_reply(ChannelId channel_id, MatchFrameType type, MatchRequestId request_id, const auto&... body);
  void serve_bulk_requests();
  void add_copied_slice(const std::shared_ptr<const CopiedSlice>& slice);
  void update_copy_target(SliceIndex min_end_slice = 0);
  void retry_requests();

  EventLoop& loop_;
  ChannelServer channels_;
  const PartitionSet home_partitions_;
  const std::function<void(SliceIndex)> request_slice_;
  SliceReloader& reloader_;
  std::map<SliceIndex, HeldSlice> slices_;
  SliceIndex window_base_ = 0;
  SliceIndex window_end_ = 0;  // 0 until the first window.
  MatchRequest request_;
  MatchResult result_;
  // Both hold at most one round of each session.
  std::vector<QueuedRequest> waiting_requests_;
  std::deque<QueuedRequest> bulk_requests_;
  Timer bulk_timer_;

  CopyPolicy copy_policy_;
  CopyBuilder copy_builder_;
  CopyBuilder::Target copy_target_;
  PartitionSet current_copies_;
};

}  // namespace lomond
