#include "feed/distribution/cache_server.h"

#include <sys/socket.h>

#include "feed/storage/chunk_tasks.h"
#include "feed/storage/journal_chunk_source.h"
#include "io/network/server_key.h"

namespace lomond {
namespace {

// Bounds the feed that is queued in the network ahead of a step. With a round trip of 2 ms it allows 100 MB/s per
// child.
constexpr int kCacheSendBufferSize = 128 << 10;

FileDescriptor limit_send_buffer(FileDescriptor listening_socket) {
  set_socket_option(listening_socket.get(), SOL_SOCKET, SO_SNDBUF, kCacheSendBufferSize);
  return listening_socket;
}

ManifestCacheConfig make_manifest_config(const CacheServerConfig& config) {
  const auto parent = find_manifest_parent(config.cache.publisher_counts, config.cache.publisher_index);
  if (!parent) return {};
  return {config.get_publisher_resolver(*parent), derive_server_key(config.key, ServerKind::kPublisherCache, *parent)};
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
                  std::bind_front(&CacheServer::handle_frame, this),
                  [this](RequesterId requester_id) {
                    cache_.remove_requester(requester_id);
                    manifests_.remove_requester(requester_id);
                  }),
      manifests_(
          loop, make_manifest_config(config_),
          [this](const SliceManifest& manifest) {
            modify_cache().add_committed_slice(get_partitions(manifest.chunks));
          },
          [this](RequesterId requester_id, const ManifestReply& reply) {
            requesters_.find_channel(requester_id)->send_message(reply);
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
  manifests_.handle_request(requester_id, std::get<ManifestRequest>(request));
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

}  // namespace lomond
