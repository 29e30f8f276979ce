#include "runtime/event_merger.h"

#include <utility>

#include "base/planted_bug.h"

namespace lomond {
namespace {

// A batch stays in the level 2 cache until it is delivered.
constexpr std::size_t kMinMergeBatchSize = 1024;
constexpr std::size_t kMergeEventsPerStream = 8;
constexpr int kMaxDigitBits = 10;
constexpr std::size_t kStreamLookahead = 6;
constexpr std::size_t kPrefetchedHeadEvents = 4;

}  // namespace

void EventMerger::reset_streams(const std::vector<std::span<const MarketEvent>>& streams) {
  streams_.clear();
  for (const std::span<const MarketEvent> events : streams) {
    if (!events.empty()) streams_.push_back({{events.front().key, events.data()}, events.data() + events.size()});
  }
  if (is_bug_planted("repeat_feed_event") && streams_.size() == 1) streams_.push_back(streams_.front());
  batch_.resize(std::max(batch_.size(), 2 * kPrefetchDistance));
  merge_batch();
}

void EventMerger::merge_batch() {
  std::erase_if(streams_, [](const Stream& stream) { return stream.head.key == kMaxTapeKey; });
  const TapeKey end_key = select_batch_end();
  TapeKey first_key = kMaxTapeKey;
  TapeKey last_key = 0;
  std::size_t count = 0;
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    const Entry& later_head = streams_[std::min(index + kStreamLookahead, streams_.size() - 1)].head;
    for (std::size_t offset = 1; offset <= kPrefetchedHeadEvents && later_head.key < end_key; ++offset) {
      __builtin_prefetch(later_head.event + offset);
    }
    if (streams_[index].head.key >= end_key) continue;
    first_key = std::min(first_key, streams_[index].head.key);
    count = gather_events(streams_[index], end_key, count);
    last_key = std::max(last_key, batch_[count - 1].key);
  }
  if (streams_.size() > 1) sort_batch(count, first_key, last_key);
  batch_[count] = {};
  next_ = batch_.data();
  next_upcoming_event_ = upcoming_events_.data();
}

// Assumes that the longest stream has its average share of the batch.
TapeKey EventMerger::select_batch_end() const {
  const std::size_t batch_size = std::max(kMinMergeBatchSize, kMergeEventsPerStream * streams_.size());
  std::size_t total_size = 0;
  for (const Stream& stream : streams_) total_size += stream.get_size();
  if (total_size <= batch_size) return kMaxTapeKey;
  const Stream& longest = *std::ranges::max_element(streams_, {}, &Stream::get_size);
  return std::max(longest.head.key + 1, longest.head.event[longest.get_size() * batch_size / total_size].key);
}

// Appends the stream's events below end_key to the batch's first `count` entries, and returns the new count.
std::size_t EventMerger::gather_events(Stream& stream, TapeKey end_key, std::size_t count) {
  TapeKey key = stream.head.key;
  const MarketEvent* event = stream.head.event;
  while (key < end_key) {
    if (count + kPrefetchDistance + 1 >= batch_.size()) [[unlikely]] {
      batch_.resize(2 * batch_.size());
    }
    __builtin_prefetch(event + kPrefetchDistance);
    batch_[count++] = {key, event++};
    key = event == stream.end ? kMaxTapeKey : std::max(key, event->key);
  }
  const std::size_t size = event - stream.head.event;
  upcoming_events_.resize(batch_.size());
  for (std::size_t offset = 0; offset < size; ++offset) {
    upcoming_events_[count - size + offset] = event + std::min<std::size_t>(offset, stream.end - event);
  }
  stream.head = {key, event};
  return count;
}

// A radix sort on the two leading digits of each key's offset, and then a comparison sort of the few that tie.
void EventMerger::sort_batch(std::size_t count, TapeKey first_key, TapeKey last_key) {
  const int digit_bits = std::min<int>(std::bit_width(count), kMaxDigitBits);
  const int shift = std::max<int>(std::bit_width(last_key - first_key), 2 * digit_bits) - 2 * digit_bits;
  const std::size_t digit_mask = (std::size_t{1} << digit_bits) - 1;
  const auto get_prefix = [=](const Entry& entry) { return (entry.key - first_key) >> shift; };
  const std::span entries(batch_.data(), count);
  scratch_.resize(batch_.size());

  std::array<std::array<std::uint32_t, 2>, 1 << kMaxDigitBits> offsets;  // By digit: of the low and the high pass.
  const std::span used_offsets(offsets.data(), digit_mask + 1);
  std::ranges::fill(used_offsets, std::array<std::uint32_t, 2>{});
  for (const Entry& entry : entries) {
    ++offsets[get_prefix(entry) & digit_mask][0];
    ++offsets[get_prefix(entry) >> digit_bits][1];
  }
  std::array<std::uint32_t, 2> sums{};
  for (auto& [low_offset, high_offset] : used_offsets) {
    sums[0] += std::exchange(low_offset, sums[0]);
    sums[1] += std::exchange(high_offset, sums[1]);
  }
  const std::span scratch(scratch_.data(), count);
  for (const Entry& entry : entries) scratch[offsets[get_prefix(entry) & digit_mask][0]++] = entry;
  for (const Entry& entry : scratch) entries[offsets[get_prefix(entry) >> digit_bits][1]++] = entry;

  const auto is_unordered = [](const Entry& entry, const Entry& next) { return entry.key > next.key; };
  for (auto end = entries.begin(); (end = std::adjacent_find(end, entries.end(), is_unordered)) != entries.end();) {
    const std::uint64_t prefix = get_prefix(*end);
    auto begin = end;
    while (begin != entries.begin() && get_prefix(begin[-1]) == prefix) --begin;
    while (end != entries.end() && get_prefix(*end) == prefix) ++end;
    std::sort(begin, end);
  }
}

}  // namespace lomond
