#include "feed/distribution/host_publisher.h"

#include "feed/distribution/cached_chunk_source.h"

namespace lomond {

void HostPublisher::handle_message(const FeedHostMessage& message) {
  if (const auto* request = std::get_if<FeedSliceRequest>(&message)) {
    unpublished_request_ = *request;
    return;
  }
  if (const auto* subscription = std::get_if<FeedSubscription>(&message)) subscriber_endpoint_ = subscription->endpoint;
  publisher_.handle_message(subscriber_id_, message);
}

void HostPublisher::handle_rerequest(Endpoint source, ByteSpan datagram, Timestamp now) {
  if (source == subscriber_endpoint_) publisher_.handle_rerequest(source, datagram, now);
}

std::optional<ChunkRequest> HostPublisher::get_chunk_request() const {
  if (!unpublished_request_) return std::nullopt;
  const FeedSliceRequest& request = *unpublished_request_;
  return ChunkRequest{request.info.index, request.selection, request.nonempty_partitions};
}

void HostPublisher::handle_chunks(const ChunkReply& reply, std::size_t thread_count) {
  if (!unpublished_request_ || unpublished_request_->info.index != reply.slice_index) return;
  const FeedSliceRequest request = *std::exchange(unpublished_request_, std::nullopt);
  const SliceManifest manifest{.info = request.info, .chunks = request.chunks};
  log_.skip_to_slice(manifest);
  log_.add_slice(manifest, std::make_shared<ChunkArray>(
                               decode_chunk_reply(reply, request.chunks, request.selection, thread_count)));
  log_.advance_time(kNever);
}

}  // namespace lomond
