#include "feed/distribution/cache_server.h"

#include <sys/socket.h>

#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"
#include "io/network/server_key.h"

namespace lomond {
namespace {

// Ten days of default slices.
constexpr std::size_t kMaxManifestsSize = 64 << 20;
constexpr std::size_t kMaxManifestsPerReply = 64;
// Bounds the feed that is queued in the network ahead of a step. With a round trip of 2 ms it allows 100 MB/s per
// child.
constexpr int kCacheSendBufferSize = 128 << 10;

FileDescriptor limit_send_buffer(FileDescriptor listening_socket) {
  set_socket_option(listening_socket.get(), SOL_SOCKET, SO_SNDBUF, kCacheSendBufferSize);
  return listening_socket;
}

}  // namespace

CacheServer::CacheServer(EventLoop& loop, FileDescriptor listening_socket, CacheServerConfig config)
    : loop_(loop),
      config_(std::move(config)),
      cache_(config_.cache, *this),
      send_timer_(loop,
                  [this] {
                    const Timestamp now = get_monotonic_time();
                    const Timestamp deadline = cache_.send_messages(now);
                    if (deadline != kNever) send_timer_.schedule_once(deadline - now);
                  }),
      requesters_(loop, limit_send_buffer(std::move(listening_socket)),
                  derive_server_key(config_.key, ServerKind::kPublisherCache, config_.cache.publisher_index),
                  std::bind_front(&CacheServer::handle_frame, this), [this](RequesterId requester_id) {
                    cache_.remove_requester(requester_id);
                    manifest_requests_.erase(requester_id);
                  }) {}

ChunkCache& CacheServer::modify_cache() {
  send_timer_.schedule_once(0);
  return cache_;
}

void CacheServer::handle_frame(RequesterId requester_id, ByteSpan frame) {
  const auto request = decode_value<CacheRequest>(frame);
  if (const auto* chunk_request = std::get_if<ChunkRequest>(&request)) {
    return modify_cache().handle_request(requester_id, *chunk_request);
  }
  manifest_requests_[requester_id] = std::get<ManifestRequest>(request);
  answer_manifest_requests();
}

void CacheServer::send_reply(RequesterId requester_id, const ChunkReply& reply) {
  if (Channel* channel = requesters_.find_channel(requester_id)) channel->send_message(reply);
}

void CacheServer::send_request(PublisherIndex parent, const ChunkRequest& request) {
  const auto entry = parents_.try_emplace(
      parent, loop_, config_.get_publisher_resolver(parent),
      derive_server_key(config_.key, ServerKind::kPublisherCache, parent),
      [this, parent] { modify_cache().handle_parent_connect(parent); },
      [this, parent](ByteSpan frame) { modify_cache().handle_parent_reply(parent, decode_value<ChunkReply>(frame)); },
      [this, parent] { modify_cache().handle_parent_disconnect(parent); });
  entry.first->second.send_message(CacheRequest(request));
}

void CacheServer::serve_journal_reads(JournalStore& store) {
  journal_store_ = &store;
  journal_loop_.run_forever();
}

void CacheServer::read_journal(SliceIndex slice_index, const PartitionSet& partitions) {
  ChunkReply reply{slice_index};
  std::vector<std::string> streams;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!partitions[partition]) continue;
    reply.records.push_back({partition});
    streams.push_back(get_chunk_stream(partition));
  }
  journal_loop_.post_callback([this, reply, streams]() mutable {
    const auto records = std::make_shared<std::vector<Bytes>>(journal_store_->read_records(streams, reply.slice_index));
    for (std::size_t index = 0; index < records->size(); ++index) reply.records[index].bytes = (*records)[index];
    loop_.post_callback([this, reply, records] { modify_cache().handle_journal_reply(reply); });
  });
}

void CacheServer::follow_manifests(JournalStore& store) {
  const auto source = store.open_source(kManifestStream, 0, ReadMode::kFollowInBatches);
  while (const std::optional<ByteSpan> record = source->read_record()) {
    loop_.post_callback([this, copy = Bytes(record->begin(), record->end())] { add_manifest(copy); });
  }
}

void CacheServer::add_manifest(Bytes record) {
  modify_cache().add_committed_slice(get_partitions(decode_manifest(record).chunks));
  manifests_size_ += manifests_.emplace_back(std::move(record)).size();
  answer_manifest_requests();
  for (; manifests_size_ > kMaxManifestsSize; manifests_.pop_front()) {
    manifests_size_ -= manifests_.front().size();
    ++first_manifest_index_;
  }
}

void CacheServer::answer_manifest_requests() {
  std::erase_if(manifest_requests_, [this](const auto& entry) {
    const SliceIndex first_index = entry.second.first_slice;
    const SliceIndex end_index =
        std::min(first_manifest_index_ + manifests_.size(), first_index + kMaxManifestsPerReply);
    if (first_index >= end_index) return false;
    ManifestReply reply;
    for (SliceIndex index = first_index; index < end_index && index >= first_manifest_index_; ++index) {
      reply.records.emplace_back(manifests_[index - first_manifest_index_]);
    }
    requesters_.find_channel(entry.first)->send_message(reply);
    return true;
  });
}

}  // namespace lomond
