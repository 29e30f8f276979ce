// A publisher's copy of the feed's manifests. They reach the publishers along a tree, so that the journal's replicas
// have one reader of them however large the cluster is.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "feed/distribution/cache_client.h"
#include "feed/feed_intervals.h"
#include "journal/store.h"

namespace lomond {

struct ManifestCacheConfig {
  EndpointResolver resolve_parent;  // Empty for the root.
  SecretKey parent_key{};
  Duration silence_timeout = kManifestParentSilenceTimeout;
  Duration progress_timeout = kManifestParentProgressTimeout;
};

// It also follows the journal while its parent is silent for silence_timeout, or sends no manifest for
// progress_timeout.
class ManifestCache {
 public:
  using RequesterId = ChannelServer::ChannelId;

  // on_manifest gets each manifest once, in order.
  ManifestCache(EventLoop& loop, ManifestCacheConfig config, std::function<void(const SliceManifest&)> on_manifest,
                std::function<void(RequesterId, const ManifestReply&)> send_reply);

  void handle_request(RequesterId requester_id, const ManifestRequest& request);
  void remove_requester(RequesterId requester_id) { requests_.erase(requester_id); }
  // Needs a thread of its own, and returns after the last manifest. It has a store only while it reads.
  void serve_journal_reads(const std::function<std::unique_ptr<JournalStore>()>& open_store);

 private:
  SliceIndex get_end_index() const { return first_index_ + records_.size(); }
  void handle_parent_reply(const ManifestReply& reply);
  void add_record(SliceIndex index, ByteSpan record);
  void answer_requests(bool sends_notices);
  void handle_tick();
  void update_journal_start();

  EventLoop& loop_;
  const ManifestCacheConfig config_;
  const std::function<void(const SliceManifest&)> on_manifest_;
  const std::function<void(RequesterId, const ManifestReply&)> send_reply_;
  std::deque<Bytes> records_;  // The latest ones.
  SliceIndex first_index_ = 0;
  std::size_t size_ = 0;
  std::map<RequesterId, ManifestRequest> requests_;
  std::optional<CacheClient> parent_;
  SliceIndex requested_index_ = 0;
  Timestamp last_reply_time_ = get_monotonic_time();
  Timestamp last_records_time_ = last_reply_time_;
  Timer tick_timer_;

  std::mutex mutex_;  // Only the loop's thread changes the members below.
  std::condition_variable journal_needed_;
  std::optional<SliceIndex> journal_start_;  // Set while the journal is needed.
  bool is_complete_ = false;
};

}  // namespace lomond
