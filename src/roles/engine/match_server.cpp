#include "roles/engine/match_server.h"

#include "io/network/server_key.h"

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
      bulk_timer_(loop, [this] { serve_bulk_requests(); }) {}

void MatchServer::send_reply(ChannelId channel_id, MatchFrameType type, MatchRequestId request_id,
                             const auto&... body) {
  Channel* channel = channels_.find_channel(channel_id);
  if (channel != nullptr) channel->send_message(MatchHeader{.type = type, .request_id = request_id}, body...);
}

void MatchServer::add_slice(const std::shared_ptr<const SliceView>& slice) {
  if (slice->info.index < window_base_) return;
  slices_[slice->info.index] = slice;
  retry_requests();
}

void MatchServer::set_window(SliceIndex base, SliceIndex end) {
  window_base_ = base;
  window_end_ = end;
  slices_.erase(slices_.begin(), slices_.lower_bound(base));
  retry_requests();
}

void MatchServer::handle_frame(ChannelId channel_id, ByteSpan frame) {
  Decoder decoder(frame);
  const auto header = decoder.read<MatchHeader>();
  const ByteSpan body = decoder.get_remainder();
  if (header.type == MatchFrameType::kProbe) return send_reply(channel_id, MatchFrameType::kProbe, 0);
  if (!header.is_bulk) return handle_request(channel_id, header, body);
  bulk_requests_.push_back({channel_id, header, {body.begin(), body.end()}});
  if (!bulk_timer_.is_scheduled()) bulk_timer_.schedule_after_poll();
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
    if (!home_partitions_[get_partition(request_.locate)])
      throw Error("stock locate {} belongs to another engine", request_.locate);
  } catch (const Error& error) {
    return send_reply(channel_id, MatchFrameType::kError, header.request_id, std::string(error.what()));
  }
  const auto slice = slices_.find(request_.slice_index);
  if (slice == slices_.end()) return request_image(channel_id, header, body);
  send_result(channel_id, header.request_id, slice->second->partitions[get_partition(request_.locate)]);
}

void MatchServer::request_image(ChannelId channel_id, MatchHeader header, ByteSpan body) {
  const SliceIndex index = request_.slice_index;
  const PartitionId partition = get_partition(request_.locate);
  const bool has_window = window_end_ > 0;
  // A trailing window can overtake the engines' window, which must not then grow to reach it.
  if (index < window_base_ || (has_window && index > window_end_ + kMaxExtraSliceCount)) {
    if (header.can_copy) return send_reply(channel_id, MatchFrameType::kNotHeld, header.request_id);
    if (const SliceReloader::PartPointer part = reloader_.find_part(partition, index))
      return send_result(channel_id, header.request_id, part->image.get_bytes());
    return reloader_.load_part(partition, index, loop_, [=, this, request = request_](const SliceReloader::Part& part) {
      request_ = request;
      send_result(channel_id, header.request_id, part.image.get_bytes());
    });
  }
  waiting_requests_.push_back({channel_id, header, {body.begin(), body.end()}});
  if (has_window) request_slice_(index);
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
