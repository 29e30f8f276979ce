#include "cluster/nodes/match_server.h"

#include "cluster/nodes/match_protocol.h"

namespace lomond {

MatchServer::MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key,
                         std::function<void(SliceIndex)> request_slice)
    : channels_(loop, std::move(socket), key, std::bind_front(&MatchServer::handle_request, this)),
      request_slice_(std::move(request_slice)) {}

void MatchServer::add_slice(const std::shared_ptr<const SliceView>& slice) {
  if (slice->info.index >= first_slice_) slices_[slice->info.index] = slice;
  retry_requests();
}

void MatchServer::release_slices(SliceIndex index) {
  if (index == first_slice_) return;
  first_slice_ = index;
  slices_.erase(slices_.begin(), slices_.lower_bound(index));
  retry_requests();
}

void MatchServer::handle_request(ChannelId channel_id, ByteSpan frame) {
  Channel* channel = channels_.find_channel(channel_id);
  if (channel == nullptr) return;
  MatchAddress address;
  Decoder(frame).read_into(address, request_);
  if (const auto slice = slices_.find(request_.slice_index); slice != slices_.end()) {
    match_orders(slice->second->partitions[get_partition(request_.locate)], request_, result_);
    channel->send_message(address, true, result_);
  } else if (request_.slice_index < first_slice_) {
    channel->send_message(address, false);
  } else {
    waiting_requests_.push_back({channel_id, {frame.begin(), frame.end()}});
    request_slice_(request_.slice_index);
  }
}

void MatchServer::retry_requests() {
  for (const auto& [channel_id, frame] : std::exchange(waiting_requests_, {})) handle_request(channel_id, frame);
}

}  // namespace lomond
