// A publisher's cache of compressed chunks as a state machine without I/O. It fetches each instrument once for all
// consumers on its machine, and forwards slices to other publishers.
#pragma once

#include <map>
#include <set>

#include "base/counters.h"
#include "feed/distribution/chunk_messages.h"
#include "feed/distribution/slice_tree.h"

namespace lomond {

using RequesterId = std::uint64_t;

class CacheOutput {
 public:
  virtual ~CacheOutput() = default;

  // The request is lost if there is no connection yet.
  virtual void send_request(PublisherIndex parent, const ChunkRequest& request) = 0;
  // Must lead to a call of handle_journal_reply.
  virtual void read_journal(SliceIndex slice_index, const PartitionSet& partitions) = 0;
  virtual void send_reply(RequesterId requester_id, const ChunkReply& reply) = 0;
};

struct ChunkCacheConfig {
  PublisherIndex publisher_index = 0;
  PublisherCounts publisher_counts;
  std::size_t max_size = 0;  // A member of a full group leads about 60 MB of a night's slices.
};

class ChunkCache {
 public:
  // Beyond each consumer. They hide the tree's latency and a slow leader.
  static constexpr SliceIndex kPrefetchedSlices = 16;
  // Prefetching pauses at this many incomplete slices, which bounds the bursts that share a link with steps.
  static constexpr std::size_t kMaxIncompleteSlices = 4;

  ChunkCache(const ChunkCacheConfig& config, CacheOutput& output) : config_(config), output_(output) {}

  // Requires consecutive slices from 0.
  void add_committed_slice(const PartitionSet& nonempty_partitions) {
    committed_slices_.push_back(nonempty_partitions);
  }
  void handle_request(RequesterId requester_id, const ChunkRequest& request);
  void remove_requester(RequesterId requester_id) { consumers_.erase(requester_id); }
  void handle_parent_connect(PublisherIndex parent);
  void handle_parent_disconnect(PublisherIndex parent) { unresponsive_parents_.insert(parent); }
  void handle_parent_reply(PublisherIndex parent, const ChunkReply& reply);
  void handle_journal_reply(const ChunkReply& reply);
  // Call it after the members above, and at the time that it returns.
  Timestamp send_messages(Timestamp now);

  std::size_t get_size() const { return size_; }

 private:
  struct CachedSlice {
    PartitionSet nonempty_partitions;
    bool is_led = false;                             // Other publishers request it here.
    std::optional<PublisherIndex> parent;            // Absent once only the journal can supply the slice.
    std::optional<PublisherIndex> alternate_parent;  // Replaces a parent that does not answer.
    ChunkSelection needed;
    ChunkSelection held;
    std::optional<ChunkSelection> parent_request;  // The one outstanding request, which was sent at request_time.
    Timestamp request_time = 0;
    std::optional<Timestamp> parent_notice_time;  // Of the request or the last notice; absent until send_messages.
    Timestamp next_notice_time = kNever;          // For the publishers in waiting_requests.
    PartitionSet journal_partitions;              // Of the outstanding reads.
    std::map<PartitionId, Bytes> records;
    std::size_t size = 0;
    std::vector<std::pair<RequesterId, ChunkRequest>> waiting_requests;
  };

  struct Consumer {
    SliceIndex slice_index = 0;  // This and `selection` are from its latest request.
    ChunkSelection selection;
    SliceIndex next_prefetch_index = 0;

    bool needs_soon(SliceIndex index) const { return slice_index <= index && index < slice_index + kPrefetchedSlices; }
  };

  CachedSlice& require_selection(SliceIndex index, const ChunkSelection& selection,
                                 const PartitionSet& nonempty_partitions);
  void update_consumer(RequesterId requester_id, const ChunkRequest& request);
  void store_records(SliceIndex index, CachedSlice& slice, std::span<const ChunkRecord> records,
                     const ChunkSelection& selection);
  void answer_requests(SliceIndex index, CachedSlice& slice);
  void start_prefetches();
  Timestamp request_records(SliceIndex index, CachedSlice& slice, Timestamp now);
  Timestamp send_notices(SliceIndex index, CachedSlice& slice, Timestamp now);
  void send_parent_request(SliceIndex index, const CachedSlice& slice);
  void evict_slices();

  const ChunkCacheConfig config_;
  CacheOutput& output_;
  std::vector<PartitionSet> committed_slices_;  // Their nonempty partitions.
  std::map<RequesterId, Consumer> consumers_;
  std::map<SliceIndex, CachedSlice> slices_;
  std::set<SliceIndex> incomplete_slices_;
  std::set<SliceIndex> private_slices_;            // Those that it does not lead.
  std::set<PublisherIndex> unresponsive_parents_;  // Until they connect or answer again.
  SliceIndex evicted_end_ = 0;                     // It leads no further slice below this one.
  std::size_t size_ = 0;
  Counter& forwarded_bytes_ = get_counter("feed_bytes_forwarded");
  Counter& parent_failures_ = get_counter("feed_parent_failures");
};

}  // namespace lomond
