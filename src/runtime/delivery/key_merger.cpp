#include "runtime/delivery/key_merger.h"

#include <utility>

namespace lomond {
namespace {

constexpr int kIndexBits = 8 * sizeof(Locate);
constexpr int kDigitBits = 10;
constexpr std::size_t kMinRadixSortSize = 64;
constexpr std::size_t kStreamLookahead = 8;
constexpr std::size_t kKeysPerCacheLine = 8;
constexpr std::size_t kKeyPrefetchDistance = 6 * kKeysPerCacheLine;

}  // namespace

void KeyMerger::reset_streams(std::span<const EventStream> streams) {
  streams_.clear();
  for (std::size_t index = 0; index < streams.size(); ++index) {
    const std::span keys = streams[index].keys;
    if (!keys.empty()) streams_.push_back({keys.front(), keys.data(), keys.data() + keys.size(), index});
  }
}

std::span<const std::uint64_t> KeyMerger::merge_batch() {
  std::erase_if(streams_, [](const Stream& stream) { return stream.next_key == kMaxTapeKey; });
  if (streams_.empty()) return {};
  const auto [first_key, end_key] = select_key_range();
  const std::uint64_t scale = std::uint64_t{1} << std::countl_zero(end_key - first_key);
  const std::span entries = gather_entries(first_key, end_key, scale);
  if (streams_.size() > 1) sort_entries(entries);
  return entries;
}

// Assumes that the longest stream has its average share of the batch.
std::pair<TapeKey, TapeKey> KeyMerger::select_key_range() const {
  const std::size_t batch_size = get_merge_batch_size(streams_.size());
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
std::span<std::uint64_t> KeyMerger::gather_entries(TapeKey first_key, TapeKey end_key, std::uint64_t scale) {
  std::uint64_t* entry = entries_.data();
  const std::uint64_t* entries_end = entry + entries_.size();
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const TapeKey* later_keys = streams_[std::min(index + kStreamLookahead, streams_.size() - 1)].keys;
    __builtin_prefetch(later_keys);
    __builtin_prefetch(later_keys + kKeysPerCacheLine);
    TapeKey key = streams_[index].next_key;
    const TapeKey* keys = streams_[index].keys;
    const TapeKey* keys_end = streams_[index].keys_end;
    for (const std::uint64_t base = streams_[index].index - first_key * scale; key < end_key;) {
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
void KeyMerger::sort_entries(std::span<std::uint64_t> entries) {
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
