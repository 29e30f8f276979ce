#include "feed/distribution/chunk_cache.h"

#include "base/hash.h"
#include "base/planted_bug.h"
#include "feed/feed_intervals.h"

namespace lomond {
namespace {
// What the allocator and the map add to a record.
constexpr std::size_t kCachedRecordOverhead = 96;
}  // namespace

ChunkCache::CachedSlice& ChunkCache::require_partitions(SliceIndex index, const PartitionSet& partitions,
                                                        const PartitionSet& nonempty_partitions) {
  const auto [entry, is_new] = slices_.try_emplace(index, CachedSlice{nonempty_partitions});
  CachedSlice& slice = entry->second;
  if (is_new) size_ += slice.size = sizeof(CachedSlice);
  if (is_new && index >= evicted_end_) {
    const SliceTree tree(config_.publisher_count, index);
    slice.parent = tree.find_parent(config_.publisher_index);
    if (tree.has_children(config_.publisher_index)) slice.needed_partitions = nonempty_partitions;
  }
  slice.needed_partitions |= partitions & nonempty_partitions;
  if (slice.needed_partitions != slice.held_partitions) incomplete_slices_.insert(index);
  return slice;
}

void ChunkCache::handle_request(RequesterId requester_id, const ChunkRequest& request) {
  const SliceIndex index = request.slice_index;
  if (request.is_from_publisher && index < evicted_end_) return output_.send_reply(requester_id, {index});
  if (!request.is_from_publisher) update_consumer(requester_id, request);
  CachedSlice& slice = require_partitions(index, request.partitions, request.nonempty_partitions);
  slice.waiting_requests.emplace_back(requester_id, request);
  answer_requests(index, slice);
}

void ChunkCache::update_consumer(RequesterId requester_id, const ChunkRequest& request) {
  const ChunkRequest previous = std::exchange(consumers_[requester_id], request);
  if ((request.partitions & ~previous.partitions).any()) {
    next_prefetch_index_ = std::min(next_prefetch_index_, request.slice_index);
  }
}

void ChunkCache::handle_parent_connect(PublisherIndex parent) {
  unresponsive_parents_.erase(parent);
  for (const SliceIndex index : incomplete_slices_) {
    const CachedSlice& slice = slices_.at(index);
    if (slice.parent == parent && slice.parent_partitions.any()) send_parent_request(index, slice);
  }
}

void ChunkCache::handle_parent_reply(PublisherIndex parent, const ChunkReply& reply) {
  unresponsive_parents_.erase(parent);
  store_records(reply);
  const auto entry = slices_.find(reply.slice_index);
  if (entry == slices_.end() || !entry->second.parent) return;
  CachedSlice& slice = entry->second;
  if ((std::exchange(slice.parent_partitions, {}) & ~slice.held_partitions).none()) return;
  slice.parent.reset();
  ++parent_failures_;
}

void ChunkCache::store_records(const ChunkReply& reply) {
  if (!incomplete_slices_.contains(reply.slice_index)) return;
  CachedSlice& slice = slices_.at(reply.slice_index);
  for (const auto& [partition, checksum, bytes] : reply.records) {
    if (partition >= kPartitionCount || !slice.needed_partitions[partition] || slice.held_partitions[partition])
      continue;
    if (hash_bytes(bytes) != checksum && !is_bug_planted("cache_damaged_record")) continue;
    slice.held_partitions.set(partition);
    slice.records[partition] = {checksum, {bytes.begin(), bytes.end()}};
    slice.size += bytes.size() + kCachedRecordOverhead;
    size_ += bytes.size() + kCachedRecordOverhead;
  }
  if (slice.needed_partitions == slice.held_partitions) incomplete_slices_.erase(reply.slice_index);
  answer_requests(reply.slice_index, slice);
}

void ChunkCache::answer_requests(SliceIndex index, CachedSlice& slice) {
  std::erase_if(slice.waiting_requests, [&](const auto& entry) {
    const auto& [requester_id, request] = entry;
    const PartitionSet partitions = request.partitions & slice.nonempty_partitions;
    if ((partitions & ~slice.held_partitions).any()) return false;
    ChunkReply reply{index};
    for (const auto& [partition, record] : slice.records) {
      if (!partitions[partition]) continue;
      reply.records.push_back({partition, record.checksum, record.bytes});
      if (request.is_from_publisher) forwarded_bytes_ += record.bytes.size();
    }
    output_.send_reply(requester_id, reply);
    return true;
  });
}

Timestamp ChunkCache::send_messages(Timestamp now) {
  evict_slices();
  start_prefetches();
  Timestamp deadline = kNever;
  for (const SliceIndex index : incomplete_slices_) {
    deadline = std::min(deadline, request_records(index, slices_.at(index), now));
  }
  return deadline;
}

// A slice is fetched for all consumers that have not passed it, so that it takes one message.
void ChunkCache::start_prefetches() {
  SliceIndex end_index = 0;
  for (const auto& [id, request] : consumers_) end_index = std::max(end_index, request.slice_index + kPrefetchedSlices);
  end_index = std::min<SliceIndex>(end_index, committed_slices_.size());
  SliceIndex& index = next_prefetch_index_;
  for (index = std::max(index, evicted_end_); index < end_index; ++index) {
    if (incomplete_slices_.size() >= kMaxIncompleteSlices && !incomplete_slices_.contains(index)) break;
    PartitionSet partitions;
    for (const auto& [id, request] : consumers_) {
      if (request.slice_index <= index) partitions |= request.partitions;
    }
    if (partitions.any()) require_partitions(index, partitions, committed_slices_[index]);
  }
}

// Returns the deadline of the parent's reply, or kNever.
Timestamp ChunkCache::request_records(SliceIndex index, CachedSlice& slice, Timestamp now) {
  const PartitionSet missing_partitions = slice.needed_partitions & ~slice.held_partitions;
  if (slice.parent && !unresponsive_parents_.contains(*slice.parent)) {
    if (slice.parent_partitions.none()) {
      slice.parent_partitions = missing_partitions;
      slice.request_time = now;
      send_parent_request(index, slice);
    }
    const bool is_consumer_waiting =
        std::ranges::any_of(slice.waiting_requests, [](const auto& entry) { return !entry.second.is_from_publisher; });
    const Timestamp deadline =
        slice.request_time + (is_consumer_waiting ? kParentDemandTimeout : kParentPrefetchTimeout);
    if (now < deadline) return deadline;
    unresponsive_parents_.insert(*slice.parent);
  }
  if (std::exchange(slice.parent, std::nullopt)) ++parent_failures_;
  if (const PartitionSet unread_partitions = missing_partitions & ~slice.journal_partitions; unread_partitions.any()) {
    slice.journal_partitions |= unread_partitions;
    output_.read_journal(index, unread_partitions);
  }
  return kNever;
}

void ChunkCache::send_parent_request(SliceIndex index, const CachedSlice& slice) {
  output_.send_request(slice.parent.value(), {index, slice.parent_partitions, slice.nonempty_partitions, true});
}

void ChunkCache::evict_slices() {
  for (auto entry = slices_.begin(); size_ > config_.max_size && entry != slices_.end();) {
    if (incomplete_slices_.contains(entry->first)) {
      ++entry;
      continue;
    }
    evicted_end_ = std::max(evicted_end_, entry->first + 1);
    size_ -= entry->second.size;
    entry = slices_.erase(entry);
  }
}

}  // namespace lomond
