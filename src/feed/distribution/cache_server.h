// Connects a ChunkCache to its consumers, the other publishers and the journal, and passes on the manifests.
#pragma once

#include "feed/distribution/chunk_cache.h"
#include "feed/distribution/manifest_cache.h"
#include "io/network/channel.h"
#include "journal/store.h"

namespace lomond {

struct CacheServerConfig {
  ChunkCacheConfig cache;
  SecretKey key{};
  std::function<EndpointResolver(PublisherIndex)> get_publisher_resolver;
};

class CacheServer final : CacheOutput {
 public:
  CacheServer(EventLoop& loop, FileDescriptor listening_socket, CacheServerConfig config);

  // Each needs a thread of its own.
  void follow_manifests(const std::function<std::unique_ptr<JournalStore>()>& open_store) {
    manifests_.serve_journal_reads(open_store);
  }
  [[noreturn]] void serve_journal_reads(JournalStore& store);

 private:
  void send_request(PublisherIndex parent, const ChunkRequest& request) override;
  void read_journal(SliceIndex slice_index, const PartitionSet& partitions) override;
  void send_reply(RequesterId requester_id, const ChunkReply& reply) override;

  ChunkCache& modify_cache();
  void handle_frame(RequesterId requester_id, ByteSpan frame);

  EventLoop& loop_;
  const CacheServerConfig config_;
  ChunkCache cache_;
  Timer send_timer_;
  ChannelServer requesters_;
  std::map<PublisherIndex, ChannelClient> parents_;  // Connected on first use.
  ManifestCache manifests_;
  EventLoop journal_loop_;
  JournalStore* journal_store_ = nullptr;  // Belongs to the thread of journal_loop_.
};

}  // namespace lomond
