#include "cluster/nodes/match_server.h"

namespace lomond {
namespace {
constexpr SliceIndex kMaxExtraSliceCount = 4;
}

MatchServer::MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key,
                         std::function<void(SliceIndex)> request_slice, SliceReloader* reloader)
    : loop_(loop),
      channels_(loop, std::move(socket), key, std::bind_front(&MatchServer::handle_request, this)),
      request_slice_(std::move(request_slice)),
      reloader_(reloader) {}

void MatchServer::add_slice(const std::shared_ptr<const SliceView>& slice) {
  if (slice->info.index >= window_.base) slices_[slice->info.index] = slice;
  retry_requests();
}

void MatchServer::set_window(const FlowWindow& window) {
  window_ = window;
  slices_.erase(slices_.begin(), slices_.lower_bound(window.base));
  retry_requests();
}

void MatchServer::handle_request(ChannelId channel_id, ByteSpan frame) {
  Channel* channel = channels_.find_channel(channel_id);
  if (channel == nullptr) return;
  MatchAddress address;
  Decoder(frame).read_into(address, request_);
  const SliceIndex index = request_.slice_index;
  const PartitionId partition = get_partition(request_.locate);
  const bool has_window = window_.end > 0;
  // A trailing window can overtake the engines' window, which must not then grow to reach it.
  const bool is_far_ahead = has_window && index > window_.end + kMaxExtraSliceCount;
  if (const auto slice = slices_.find(index); slice != slices_.end()) {
    send_result(channel_id, address, slice->second->partitions[partition]);
  } else if (reloader_ != nullptr && (index < window_.base || is_far_ahead)) {
    const SliceReloader::PartPointer part = reloader_->find_part(partition, index);
    if (!part) return reload_slice(channel_id, address);
    send_result(channel_id, address, part->image.get_bytes());
  } else if (index < window_.base) {
    channel->send_message(address, false);
  } else {
    waiting_requests_.push_back({channel_id, {frame.begin(), frame.end()}});
    if (has_window) request_slice_(index);
  }
}

void MatchServer::reload_slice(ChannelId channel_id, MatchAddress address) {
  reloader_->load_part(get_partition(request_.locate), request_.slice_index, loop_,
                       [=, this, request = request_](const SliceReloader::Part& part) {
                         request_ = request;
                         send_result(channel_id, address, part.image.get_bytes());
                       });
}

void MatchServer::send_result(ChannelId channel_id, MatchAddress address, ByteSpan image) {
  match_orders(image, request_, result_);
  if (Channel* channel = channels_.find_channel(channel_id)) channel->send_message(address, true, result_);
}

void MatchServer::retry_requests() {
  for (const auto& [channel_id, frame] : std::exchange(waiting_requests_, {})) handle_request(channel_id, frame);
}

}  // namespace lomond
