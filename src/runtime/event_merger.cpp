#include "runtime/event_merger.h"

#include <utility>

namespace lomond {
namespace {

// A batch stays in the cache until it is delivered, and is large enough to repay the visit to each stream.
constexpr std::size_t kMinMergeBatchSize = 1024;
constexpr std::size_t kMergeEventsPerStream = 16;
constexpr int kIndexBits = 8 * sizeof(Locate);
constexpr int kDigitBits = 10;
constexpr std::size_t kMinRadixSortSize = 64;
constexpr std::size_t kStreamLookahead = 8;
constexpr std::size_t kKeysPerCacheLine = 8;
constexpr std::size_t kKeyPrefetchDistance = 6 * kKeysPerCacheLine;

}  // namespace

void EventMerger::reset_streams(std::span<const EventStream> streams) {
  streams_.clear();
  for (const auto& [keys, events] : streams) {
    if (!keys.empty()) streams_.push_back({keys.front(), keys.data(), keys.data() + keys.size(), events});
  }
  merge_batch();
}

void EventMerger::merge_batch() {
  batch_ = {};
  std::erase_if(streams_, [](const Stream& stream) { return stream.next_key == kMaxTapeKey; });
  if (streams_.empty()) return;
  const auto [first_key, end_key] = select_key_range();
  const int shift = std::countl_zero(end_key - first_key);
  const std::span entries = gather_entries(first_key, end_key, std::uint64_t{1} << shift);
  if (streams_.size() > 1) sort_entries(entries);

  events_.resize(entries_.size() + EventBatch::kPrefetchDistance);
  const MarketEvent** events = events_.data();
  Stream* streams = streams_.data();
#pragma GCC unroll 4
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::uint64_t entry = entries[index];
    events[index] = streams[static_cast<Locate>(entry)].events++;
    entries[index] = first_key + (entry >> shift);
  }
  batch_ = {entries.data(), events, entries.size()};
  batch_.prefetch_first_events();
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
  TapeKey last_key = first_key;
  if (total_size > batch_size) {
    last_key = std::max(last_key, longest->keys[longest->get_size() * batch_size / total_size]);
  } else {
    for (const Stream& stream : streams_) last_key = std::max(last_key, stream.keys_end[-1]);
  }
  const TapeKey max_offset = std::min(kMaxTapeKey - first_key, kMaxTapeKey >> kIndexBits) - 1;
  return {first_key, first_key + std::min(last_key - first_key, max_offset) + 1};
}

// Takes each stream's keys below end_key. `scale` moves their offsets to the most significant bits.
std::span<std::uint64_t> EventMerger::gather_entries(TapeKey first_key, TapeKey end_key, std::uint64_t scale) {
  std::uint64_t* entry = entries_.data();
  const std::uint64_t* entries_end = entry + entries_.size();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const TapeKey* later_keys = streams_[std::min(index + kStreamLookahead, streams_.size() - 1)].keys;
    __builtin_prefetch(later_keys);
    __builtin_prefetch(later_keys + kKeysPerCacheLine);
    auto [key, keys, keys_end, events] = streams_[index];
    for (const std::uint64_t base = index - first_key * scale; key < end_key;) {
      if (entry == entries_end) [[unlikely]] {
        const std::size_t count = entries_.size();
        entries_.resize(count + std::max(count / 2, kMinRadixSortSize));
        entry = &entries_[count];
        entries_end = entries_.data() + entries_.size();
      }
      *entry++ = key * scale + base;
      __builtin_prefetch(keys + kKeyPrefetchDistance);
      key = ++keys == keys_end ? kMaxTapeKey : std::max(key, *keys);
    }
    streams_[index].next_key = key;
    streams_[index].keys = keys;
  }
  return {entries_.data(), entry};
}

// A radix sort on the two leading digits of each entry, and then a comparison sort of the few that tie.
void EventMerger::sort_entries(std::span<std::uint64_t> entries) {
  if (entries.size() < kMinRadixSortSize) return std::sort(entries.begin(), entries.end());
  const auto get_prefix = [](std::uint64_t entry) { return entry >> (64 - 2 * kDigitBits); };
  const auto get_low_digit = [&](std::uint64_t entry) { return get_prefix(entry) % (1 << kDigitBits); };
  const auto get_high_digit = [&](std::uint64_t entry) { return get_prefix(entry) >> kDigitBits; };
  scratch_.resize(entries_.size());
  const std::span scratch(scratch_.data(), entries.size());

  using DigitOffsets = std::array<std::uint32_t, 2>;  // Of the low and the high pass.
  std::array<DigitOffsets, 1 << kDigitBits> offsets{};
#pragma GCC unroll 4
  for (const std::uint64_t entry : entries) {
    ++offsets[get_low_digit(entry)][0];
    ++offsets[get_high_digit(entry)][1];
  }
  std::uint64_t sums = 0;  // One addition serves both passes.
#pragma GCC unroll 8
  for (DigitOffsets& digit_offsets : offsets) {
    sums += std::bit_cast<std::uint64_t>(std::exchange(digit_offsets, std::bit_cast<DigitOffsets>(sums)));
  }
#pragma GCC unroll 4
  for (const std::uint64_t entry : entries) scratch[offsets[get_low_digit(entry)][0]++] = entry;
#pragma GCC unroll 4
  for (const std::uint64_t entry : scratch) entries[offsets[get_high_digit(entry)][1]++] = entry;

  for (auto end = entries.begin(); (end = std::adjacent_find(end, entries.end(), std::greater())) != entries.end();) {
    const std::uint64_t prefix = get_prefix(*end);
    auto begin = end;
    while (begin != entries.begin() && get_prefix(begin[-1]) == prefix) --begin;
    while (end != entries.end() && get_prefix(*end) == prefix) ++end;
    std::sort(begin, end);
  }
}

}  // namespace lomond
