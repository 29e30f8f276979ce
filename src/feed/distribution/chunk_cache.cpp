#include "feed/distribution/chunk_cache.h"

#include "base/planted_bug.h"
#include "feed/feed_intervals.h"
#include "feed/storage/chunk_codec.h"

namespace lomond {
namespace {
// What the allocator and the map add to a record.
constexpr std::size_t kCachedRecordOverhead = 96;
}  // namespace

ChunkCache::CachedSlice& ChunkCache::require_selection(SliceIndex index, const ChunkSelection& selection,
                                                       const PartitionSet& nonempty_partitions) {
  const auto [entry, is_new] = slices_.try_emplace(index, CachedSlice{nonempty_partitions});
  CachedSlice& slice = entry->second;
  if (is_new) {
    size_ += slice.size = sizeof(CachedSlice);
    const SliceTree tree(config_.publisher_counts, index);
    slice.parent = tree.find_parent(config_.publisher_index);
    slice.alternate_parent = tree.find_alternate_parent(config_.publisher_index);
    slice.is_led = tree.has_children(config_.publisher_index) && index >= evicted_end_;
    if (slice.is_led) slice.needed = nonempty_partitions;
    if (!slice.is_led) private_slices_.insert(index);
  }
  slice.needed.add_selection(selection.restrict_to(nonempty_partitions));
  if (slice.needed.find_uncovered_partitions(slice.held).any()) incomplete_slices_.insert(index);
  return slice;
}

void ChunkCache::handle_request(RequesterId requester_id, const ChunkRequest& request) {
  const SliceIndex index = request.slice_index;
  if (request.kind != ChunkRequestKind::kForwarding) {
    update_consumer(requester_id, request);
  } else if (index < evicted_end_) {
    return output_.send_reply(requester_id, {index});
  }
  CachedSlice& slice = require_selection(index, request.selection, request.nonempty_partitions);
  slice.waiting_requests.emplace_back(requester_id, request);
  answer_requests(index, slice);
}

void ChunkCache::update_consumer(RequesterId requester_id, const ChunkRequest& request) {
  Consumer& consumer = consumers_[requester_id];
  const bool continues = request.selection.find_uncovered_partitions(consumer.selection).none();
  consumer = {request.slice_index, request.selection,
              std::max(request.slice_index, continues ? consumer.next_prefetch_index : 0)};
}

void ChunkCache::handle_parent_connect(PublisherIndex parent) {
  unresponsive_parents_.erase(parent);
  for (const SliceIndex index : incomplete_slices_) {
    const CachedSlice& slice = slices_.at(index);
    if (slice.parent == parent && slice.parent_request) send_parent_request(index, slice);
  }
}

void ChunkCache::handle_parent_reply(PublisherIndex parent, const ChunkReply& reply) {
  unresponsive_parents_.erase(parent);
  if (!incomplete_slices_.contains(reply.slice_index)) return;
  CachedSlice& slice = slices_.at(reply.slice_index);
  if (reply.is_pending) {
    if (slice.parent == parent) slice.parent_notice_time.reset();
    return;
  }
  if (reply.checksum == reply.compute_checksum() || is_bug_planted("cache_damaged_record")) {
    // The reply may precede an eviction of the slice. No later record would replace one with more than is needed.
    slice.needed.add_selection(reply.selection);
    store_records(reply.slice_index, slice, reply.records, reply.selection);
  }
  if (slice.parent != parent) return;
  const std::optional<ChunkSelection> request = std::exchange(slice.parent_request, std::nullopt);
  if (!request || request->find_uncovered_partitions(slice.held).none()) return;
  slice.parent.reset();
  ++parent_failures_;
}

void ChunkCache::handle_journal_reply(const ChunkReply& reply) {
  const auto entry = slices_.find(reply.slice_index);
  if (entry == slices_.end()) return;
  CachedSlice& slice = entry->second;
  for (const ChunkRecord& record : reply.records) slice.journal_partitions.reset(record.partition);
  store_records(reply.slice_index, slice, reply.records, slice.needed);
}

// Each of `records` has at least `selection`. It replaces the partition's previous record, unless that has more.
void ChunkCache::store_records(SliceIndex index, CachedSlice& slice, std::span<const ChunkRecord> records,
                               const ChunkSelection& selection) {
  const PartitionSet useful_partitions =
      selection.find_uncovered_partitions(slice.held) & ~slice.held.find_uncovered_partitions(selection);
  PartitionSet stored_partitions;
  size_ -= slice.size;
  for (const auto& [partition, bytes] : records) {
    if (partition >= kPartitionCount || !useful_partitions[partition]) continue;
    Bytes record = filter_record(bytes, partition, selection);
    const auto [entry, is_new] = slice.records.try_emplace(partition);
    slice.size += record.size() - entry->second.size() + (is_new ? kCachedRecordOverhead : 0);
    entry->second = std::move(record);
    stored_partitions.set(partition);
  }
  size_ += slice.size;
  slice.held.add_selection(selection.restrict_to(stored_partitions));
  if (slice.needed.find_uncovered_partitions(slice.held).none()) incomplete_slices_.erase(index);
  answer_requests(index, slice);
}

void ChunkCache::answer_requests(SliceIndex index, CachedSlice& slice) {
  std::erase_if(slice.waiting_requests, [&](const auto& entry) {
    const auto& [requester_id, request] = entry;
    const ChunkSelection selection = request.selection.restrict_to(slice.nonempty_partitions);
    if (selection.find_uncovered_partitions(slice.held).any()) return false;
    const PartitionSet partitions = selection.get_partitions();
    const bool keeps_messages = request.kind != ChunkRequestKind::kHashes;
    const PartitionSet larger_partitions = slice.held.find_uncovered_partitions(selection);
    ChunkReply reply{index};
    std::vector<Bytes> records;
    for (const auto& [partition, record] : slice.records) {
      if (!partitions[partition]) continue;
      const bool needs_filter = larger_partitions[partition] || !keeps_messages;
      if (needs_filter) records.push_back(filter_record(record, partition, selection, keeps_messages));
      reply.records.push_back({partition, needs_filter ? records.back() : record});
    }
    if (request.kind == ChunkRequestKind::kForwarding) {
      for (const ChunkRecord& record : reply.records) forwarded_bytes_ += record.bytes.size();
      reply.selection = selection;
      reply.checksum = reply.compute_checksum();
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
    CachedSlice& slice = slices_.at(index);
    deadline = std::min({deadline, request_records(index, slice, now), send_notices(index, slice, now)});
  }
  return deadline;
}

// The consumer with the fewest prefetched slices goes first. A slice is fetched for all consumers that have not passed
// it, so that it takes one message; for those far behind, only while half of the cache is free for the slices to lead.
void ChunkCache::start_prefetches() {
  const auto get_prefetched_count = [this](const auto& entry) {
    const Consumer& consumer = entry.second;
    const bool is_committed = consumer.next_prefetch_index < committed_slices_.size();
    return is_committed ? consumer.next_prefetch_index - consumer.slice_index : kPrefetchedSlices;
  };
  while (!consumers_.empty()) {
    const auto least_prefetched = std::ranges::min_element(consumers_, {}, get_prefetched_count);
    if (get_prefetched_count(*least_prefetched) >= kPrefetchedSlices) return;
    const SliceIndex index = least_prefetched->second.next_prefetch_index;
    if (incomplete_slices_.size() >= kMaxIncompleteSlices && !incomplete_slices_.contains(index)) return;
    ChunkSelection selection;
    for (const auto& [id, consumer] : consumers_) {
      const bool can_keep = consumer.slice_index <= index && size_ < config_.max_size / 2;
      if (can_keep || consumer.needs_soon(index)) selection.add_selection(consumer.selection);
    }
    if (selection.get_partitions().any()) require_selection(index, selection, committed_slices_[index]);
    ++least_prefetched->second.next_prefetch_index;
  }
}

// Returns the deadline of the parent's reply, or kNever.
Timestamp ChunkCache::request_records(SliceIndex index, CachedSlice& slice, Timestamp now) {
  const PartitionSet missing_partitions = slice.needed.find_uncovered_partitions(slice.held);
  if (slice.parent && !unresponsive_parents_.contains(*slice.parent)) {
    if (!slice.parent_request) {
      slice.parent_request = slice.needed.restrict_to(missing_partitions);
      slice.parent_notice_time = slice.request_time = now;
      send_parent_request(index, slice);
    }
    const Timestamp notice_time = *(slice.parent_notice_time = slice.parent_notice_time.value_or(now));
    const bool is_consumer_waiting = std::ranges::any_of(
        slice.waiting_requests, [](const auto& entry) { return entry.second.kind != ChunkRequestKind::kForwarding; });
    const Timestamp deadline = std::min(slice.request_time + kParentPrefetchTimeout,
                                        is_consumer_waiting ? notice_time + kParentDemandTimeout : kNever);
    if (now < deadline) return deadline;
    unresponsive_parents_.insert(*slice.parent);
  }
  if (slice.parent && slice.alternate_parent) {
    slice.parent = std::exchange(slice.alternate_parent, std::nullopt);
    slice.parent_request.reset();
    return request_records(index, slice, now);
  }
  if (std::exchange(slice.parent, std::nullopt)) ++parent_failures_;
  if (const PartitionSet unread_partitions = missing_partitions & ~slice.journal_partitions; unread_partitions.any()) {
    slice.journal_partitions |= unread_partitions;
    output_.read_journal(index, unread_partitions);
  }
  return kNever;
}

// Returns the time of the next notices, or kNever.
Timestamp ChunkCache::send_notices(SliceIndex index, CachedSlice& slice, Timestamp now) {
  const bool is_due = now >= slice.next_notice_time;
  bool has_waiting_publisher = false;
  for (const auto& [requester_id, request] : slice.waiting_requests) {
    if (request.kind != ChunkRequestKind::kForwarding) continue;
    has_waiting_publisher = true;
    if (is_due) output_.send_reply(requester_id, {.slice_index = index, .is_pending = true});
  }
  if (!has_waiting_publisher) return slice.next_notice_time = kNever;
  if (is_due || slice.next_notice_time == kNever) slice.next_notice_time = now + kParentNoticePeriod;
  return slice.next_notice_time;
}

void ChunkCache::send_parent_request(SliceIndex index, const CachedSlice& slice) {
  output_.send_request(slice.parent.value(),
                       {index, slice.parent_request.value(), slice.nonempty_partitions, ChunkRequestKind::kForwarding});
}

// A private slice goes once all consumers have passed it. Other machines may be any distance behind, so a led slice
// stays while there is room, and outlasts the private slices that are furthest from their use.
void ChunkCache::evict_slices() {
  const auto evict_slice = [this](SliceIndex index) {
    if (incomplete_slices_.contains(index)) return;
    const auto entry = slices_.extract(index);
    if (private_slices_.erase(index) == 0) evicted_end_ = std::max(evicted_end_, index + 1);
    size_ -= entry.mapped().size;
  };
  SliceIndex first_needed_index = committed_slices_.size();
  for (const auto& [id, consumer] : consumers_) first_needed_index = std::min(first_needed_index, consumer.slice_index);
  for (auto index = private_slices_.begin(); index != private_slices_.end() && *index < first_needed_index;) {
    evict_slice(*index++);
  }
  for (auto end = private_slices_.end(); size_ > config_.max_size && end != private_slices_.begin();) {
    const SliceIndex index = *std::prev(end);
    const auto needs_slice = [index](const auto& entry) { return entry.second.needs_soon(index); };
    if (std::ranges::none_of(consumers_, needs_slice)) evict_slice(index);
    end = private_slices_.lower_bound(index);
  }
  for (auto entry = slices_.begin(); size_ > config_.max_size && entry != slices_.end();) evict_slice(entry++->first);
}

}  // namespace lomond
