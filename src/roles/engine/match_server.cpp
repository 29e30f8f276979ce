#include "roles/engine/match_server.h"

#include "io/server_key.h"

namespace lomond {
namespace {

constexpr SliceIndex kMaxExtraSliceCount = 4;
// The loop polls its sockets again after this many bytes of bulk requests, which take about 100 us.
constexpr std::size_t kBulkTurnSize = 8 << 10;

}  // namespace

MatchServer::MatchServer(EventLoop& loop, FileDescriptor socket, const ClusterDirectory& directory,
                         std::uint32_t engine_index, const PartitionSet& home_partitions,
                         std::function<void(SliceIndex)> request_slice, SliceReloader& reloader)
    : loop_(loop),
      channels_(loop, std::move(socket), derive_server_key(directory.get_key(), ServerKind::kMatcher, engine_index),
                std::bind_front(&MatchServer::handle_frame, this)),
      home_partitions_(home_partitions),
      request_slice_(std::move(request_slice)),
      reloader_(reloader),
      bulk_timer_(loop, [this] { serve_bulk_requests(); }),
      copy_builder_(directory, [this](const std::shared_ptr<const CopiedSlice>& slice) {
        loop_.post_callback([this, slice] { add_copied_slice(slice); });
      }) {}

void MatchServer::send_reply(ChannelId channel_id, MatchFrameType type, MatchRequestId request_id,
                             const auto&... body) {
  Channel* channel = channels_.find_channel(channel_id);
  if (channel != nullptr) channel->send_message(MatchHeader{.type = type, .request_id = request_id}, body...);
}

void MatchServer::add_slice(const std::shared_ptr<const SliceView>& slice, std::span<const ChunkInfo> chunks) {
  if (slice->info.index < window_base_) return;
  HeldSlice& held_slice = slices_[slice->info.index];
  held_slice.owners.push_back(slice);
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (home_partitions_[partition]) held_slice.images[partition] = slice->partitions[partition];
  }
  copy_policy_.add_slice(chunks);
  update_copy_target(slice->info.index + 1);
  retry_requests();
}

void MatchServer::add_copied_slice(const std::shared_ptr<const CopiedSlice>& slice) {
  if (slice->index < window_base_) return;
  HeldSlice& held_slice = slices_[slice->index];
  held_slice.owners.push_back(slice);
  for (const auto& [partition, image] : slice->images) {
    held_slice.images[partition] = image.get_bytes();
    if (slice->is_current) current_copies_[partition] = copy_target_.partitions[partition];
  }
  retry_requests();
}

void MatchServer::set_window(SliceIndex base, SliceIndex end) {
  window_base_ = base;
  window_end_ = end;
  slices_.erase(slices_.begin(), slices_.lower_bound(base));
  retry_requests();
}

// The target includes only slices that are known to be in the journal, so the builder never waits for the sequencer.
void MatchServer::update_copy_target(SliceIndex min_end_slice) {
  const SliceIndex end_slice = std::max(copy_target_.end_slice, min_end_slice);
  if (end_slice <= window_base_) return;
  const CopyBuilder::Target target{copy_policy_.get_partitions(), window_base_, end_slice};
  current_copies_ &= target.partitions;
  if (std::exchange(copy_target_, target) != target) copy_builder_.set_target(target);
}

void MatchServer::handle_frame(ChannelId channel_id, ByteSpan frame) {
  Decoder decoder(frame);
  const auto header = decoder.read<MatchHeader>();
  const ByteSpan body = decoder.get_remainder();
  if (header.type == MatchFrameType::kProbe) return handle_probe(channel_id, body);
  if (!header.is_bulk) return handle_request(channel_id, header, body);
  bulk_requests_.push_back({channel_id, header, {body.begin(), body.end()}});
  if (!bulk_timer_.is_scheduled()) bulk_timer_.schedule_after_poll();
}

void MatchServer::handle_probe(ChannelId channel_id, ByteSpan body) {
  for (const PartitionDemand& demand : decode_value<std::vector<PartitionDemand>>(body))
    copy_policy_.add_demand(demand);
  update_copy_target();
  std::vector<PartitionId> partitions;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (current_copies_[partition]) partitions.push_back(partition);
  }
  send_reply(channel_id, MatchFrameType::kStatus, 0, partitions);
}

void MatchServer::serve_bulk_requests() {
  for (std::size_t size = 0; size < kBulkTurnSize && !bulk_requests_.empty(); bulk_requests_.pop_front()) {
    const auto& [channel_id, header, body] = bulk_requests_.front();
    handle_request(channel_id, header, body);
    size += body.size();
  }
  if (!bulk_requests_.empty()) bulk_timer_.schedule_after_poll();
}

void MatchServer::handle_request(ChannelId channel_id, MatchHeader header, ByteSpan body) {
  try {
    request_.read_encoding(body);
    validate_request(request_);
  } catch (const Error& error) {
    return send_reply(channel_id, MatchFrameType::kError, header.request_id, std::string(error.what()));
  }
  const PartitionId partition = get_partition(request_.locate);
  if (header.type == MatchFrameType::kFailoverRequest) copy_policy_.require_partition(partition);
  const auto slice = slices_.find(request_.slice_index);
  if (slice == slices_.end() || !slice->second.images[partition]) return request_image(channel_id, header, body);
  send_result(channel_id, header.request_id, *slice->second.images[partition]);
}

void MatchServer::request_image(ChannelId channel_id, MatchHeader header, ByteSpan body) {
  const SliceIndex index = request_.slice_index;
  const PartitionId partition = get_partition(request_.locate);
  const bool has_window = window_end_ > 0;
  // A trailing window can overtake the engines' window, which must not then grow to reach it.
  if (index < window_base_ || (has_window && index > window_end_ + kMaxExtraSliceCount)) {
    if (const SliceReloader::PartPointer part = reloader_.find_part(partition, index))
      return send_result(channel_id, header.request_id, part->image.get_bytes());
    return reloader_.load_part(partition, index, loop_, [=, this, request = request_](const SliceReloader::Part& part) {
      request_ = request;
      send_result(channel_id, header.request_id, part.image.get_bytes());
    });
  }
  if (!home_partitions_[partition] && !copy_policy_.get_partitions()[partition])
    return send_reply(channel_id, MatchFrameType::kNotHeld, header.request_id);
  waiting_requests_.push_back({channel_id, header, {body.begin(), body.end()}});
  if (!has_window) return;
  if (home_partitions_[partition]) return request_slice_(index);
  update_copy_target(index + 1);
}

void MatchServer::send_result(ChannelId channel_id, MatchRequestId request_id, ByteSpan image) {
  try {
    match_orders(image, request_, result_);
  } catch (const Error& error) {
    return send_reply(channel_id, MatchFrameType::kError, request_id, std::string(error.what()));
  }
  send_reply(channel_id, MatchFrameType::kResult, request_id, result_);
}

void MatchServer::retry_requests() {
  for (const auto& [channel_id, header, body] : std::exchange(waiting_requests_, {}))
    handle_request(channel_id, header, body);
}

}  // namespace lomond
