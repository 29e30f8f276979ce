#include "runtime/event_merger.h"

#include <numeric>

namespace lomond {
namespace {

// A batch stays in the cache until it is delivered, and is large enough to repay the visit to each stream.
constexpr std::size_t kMinMergeBatchSize = 1024;
constexpr std::size_t kMergeEventsPerStream = 16;
constexpr int kIndexBits = 8 * sizeof(Locate);
constexpr std::size_t kStreamLookahead = 8;
constexpr std::size_t kKeysPerCacheLine = 8;
constexpr std::size_t kKeyPrefetchDistance = 6 * kKeysPerCacheLine;

// Merges the sorted runs [left, right) and [right, right_end) without a branch on their values. It works from both
// ends, which makes two independent dependency chains.
void merge_two_runs(const std::uint64_t* left, const std::uint64_t* right, const std::uint64_t* right_end,
                    std::uint64_t* output) {
  const std::uint64_t* left_end = right;
  std::uint64_t* output_end = output + (right_end - left);
  // Neither end can pass the end of a run within step_count steps.
  while (const std::ptrdiff_t step_count = std::min(left_end - left, right_end - right)) {
    for (const std::uint64_t* last_output = output + step_count; output != last_output;) {
      const std::uint64_t first_left = *left, first_right = *right;
      const bool is_right_first = first_right < first_left;
      *output++ = is_right_first ? first_right : first_left;
      right += is_right_first;
      left += !is_right_first;
      const std::uint64_t last_left = left_end[-1], last_right = right_end[-1];
      const bool is_left_last = last_right < last_left;
      *--output_end = is_left_last ? last_left : last_right;
      left_end -= is_left_last;
      right_end -= !is_left_last;
    }
  }
  std::copy(right, right_end, std::copy(left, left_end, output));
}

// Merges the runs of `entries` between successive `bounds` into the same range of `target`, and overwrites that range
// of `scratch`. One of those two is `entries`. It splits by size, so a long run takes part in few merges.
void merge_runs(std::span<const std::uint32_t> bounds, const std::uint64_t* entries, std::uint64_t* target,
                std::uint64_t* scratch) {
  const std::uint32_t begin = bounds.front(), end = bounds.back();
  if (bounds.size() == 2) {
    if (target != entries) std::copy(entries + begin, entries + end, target + begin);
    return;
  }
  auto split = std::lower_bound(bounds.begin() + 1, bounds.end() - 2, std::midpoint(begin, end));
  if (split != bounds.begin() + 1 && split[-1] - begin > end - *split) --split;
  merge_runs({bounds.begin(), split + 1}, entries, scratch, target);
  merge_runs({split, bounds.end()}, entries, scratch, target);
  merge_two_runs(scratch + begin, scratch + *split, scratch + end, target + begin);
}

}  // namespace

void EventMerger::reset_streams(std::span<const EventStream> streams) {
  streams_.clear();
  for (const auto& [keys, events] : streams) {
    if (!keys.empty()) streams_.push_back({keys.front(), keys.data(), keys.data() + keys.size(), events});
  }
  std::ranges::sort(streams_, std::greater(), &Stream::get_size);
  merge_batch();
}

void EventMerger::merge_batch() {
  batch_ = {};
  std::erase_if(streams_, [](const Stream& stream) { return stream.next_key == kMaxTapeKey; });
  if (streams_.empty()) return;
  const auto [first_key, end_key] = select_key_range();
  gather_runs(first_key, end_key);
  scratch_.resize(entries_.size());
  events_.resize(entries_.size() + EventBatch::kPrefetchDistance);
  merge_runs(run_bounds_, entries_.data(), entries_.data(), scratch_.data());

  const std::span entries(entries_.data(), run_bounds_.back());
  const MarketEvent** events = events_.data();
  Stream* streams = streams_.data();
#pragma GCC unroll 4
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint64_t entry = entries[index];
    events[index] = streams[static_cast<Locate>(entry)].events++;
    entries[index] = first_key + (entry >> kIndexBits);
  }
  for (std::size_t index = 0; index < EventBatch::kPrefetchDistance; ++index) __builtin_prefetch(events[index]);
  batch_ = {entries.data(), events, entries.size()};
}

// Assumes that the longest stream has its average share of the batch.
std::pair<TapeKey, TapeKey> EventMerger::select_key_range() const {
  const std::size_t batch_size = std::max(kMinMergeBatchSize, kMergeEventsPerStream * streams_.size());
  std::size_t total_size = 0;
  TapeKey first_key = kMaxTapeKey;
  const Stream* longest = streams_.data();
  for (const Stream& stream : streams_) {
    total_size += stream.get_size();
    first_key = std::min(first_key, stream.next_key);
    if (stream.get_size() > longest->get_size()) longest = &stream;
  }
  const TapeKey last_key = total_size <= batch_size
                               ? kMaxTapeKey
                               : std::max(first_key, longest->keys[longest->get_size() * batch_size / total_size]);
  const TapeKey max_offset = std::min(kMaxTapeKey - first_key, kMaxTapeKey >> kIndexBits) - 1;
  return {first_key, first_key + std::min(last_key - first_key, max_offset) + 1};
}

// Takes each stream's keys below end_key.
void EventMerger::gather_runs(TapeKey first_key, TapeKey end_key) {
  run_bounds_.assign(1, 0);
  std::uint64_t* entry = entries_.data();
  const std::uint64_t* entries_end = entry + entries_.size();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const TapeKey* later_keys = streams_[std::min(index + kStreamLookahead, streams_.size() - 1)].keys;
    __builtin_prefetch(later_keys);
    __builtin_prefetch(later_keys + kKeysPerCacheLine);
    auto [key, keys, keys_end, events] = streams_[index];
    if (key >= end_key) continue;
    for (const std::uint64_t base = index - (first_key << kIndexBits); key < end_key;) {
      if (entry == entries_end) [[unlikely]] {
        const std::size_t count = entries_.size();
        entries_.resize(count + std::max(count / 2, kKeysPerCacheLine));
        entry = &entries_[count];
        entries_end = entries_.data() + entries_.size();
      }
      *entry++ = (key << kIndexBits) + base;
      __builtin_prefetch(keys + kKeyPrefetchDistance);
      key = ++keys == keys_end ? kMaxTapeKey : std::max(key, *keys);
    }
    streams_[index].next_key = key;
    streams_[index].keys = keys;
    run_bounds_.push_back(static_cast<std::uint32_t>(entry - entries_.data()));
  }
}

}  // namespace lomond
