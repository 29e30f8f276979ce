#include "roles/host/reload_client.h"

#include "io/network/server_key.h"

namespace lomond {

ChunkArray ReloadClient::fetch_chunks(const std::vector<FeedReloadRequest>& requests) {
  pending_requests_ = requests;
  for (const FeedReloadRequest& request : requests)
    get_engine(request.partition).send_message(FeedHostMessage(request));
  while (!pending_requests_.empty()) loop_.run_once();
  return std::exchange(chunks_, {});
}

ChannelClient& ReloadClient::get_engine(PartitionId partition) {
  const std::uint32_t index = partition % engines_.size();
  if (engines_[index]) return *engines_[index];
  const auto resend_requests = [this, index] {
    for (const FeedReloadRequest& request : pending_requests_) {
      if (request.partition % engines_.size() == index) engines_[index]->send_message(FeedHostMessage(request));
    }
  };
  const auto handle_reply = [this](ByteSpan frame) {
    auto reply = decode_value<FeedReloadReply>(frame);
    chunks_.at(reply.partition) = std::move(reply.chunk);
    std::erase_if(pending_requests_, [&](const auto& request) { return request.partition == reply.partition; });
  };
  engines_[index] = std::make_unique<ChannelClient>(
      loop_, directory_.get_resolver(Role::kEngine, index, Service::kFeed),
      derive_server_key(directory_.get_key(), ServerKind::kEngineFeed, index), resend_requests, handle_reply);
  return *engines_[index];
}

SliceChunks ReloadedChunkSource::read_chunks(const ChunkSelection& selection) {
  const std::vector<ChunkInfo> infos = manifest_->select_chunks(selection.get_partitions());
  std::vector<FeedReloadRequest> requests;
  for (const ChunkInfo& info : infos) requests.push_back({info.partition, manifest_->info.index});
  SliceChunks slice{client_.fetch_chunks(requests)};
  for (const ChunkInfo& info : infos) {
    if (info.matches_bytes(slice.chunks[info.partition])) continue;
    slice.chunks[info.partition].clear();
    slice.failures.push_back(
        {info.partition, fmt::format("the reloaded messages {} to {} of partition {} do not match their committed hash",
                                     info.first_sequence, info.get_end_sequence() - 1, info.partition)});
  }
  return slice;
}

}  // namespace lomond
