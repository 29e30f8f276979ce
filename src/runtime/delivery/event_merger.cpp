#include "runtime/delivery/event_merger.h"

namespace lomond {

void EventMerger::reset_streams(std::span<const EventStream> streams) {
  uses_ranks_ = streams.size() > 1 && rank_merger_.reset_streams(streams);
  if (!uses_ranks_) {
    key_merger_.reset_streams(streams);
    next_events_.resize(streams.size());
    std::ranges::transform(streams, next_events_.begin(), &EventStream::events);
  }
  merge_batch();
}

void EventMerger::merge_batch() {
  if (uses_ranks_) {
    rank_merger_.write_batch(allocate_batch(rank_merger_.select_batch()));
  } else {
    const std::span entries = key_merger_.merge_batch();
    const MarketEvent** events = allocate_batch(entries.size());
    const MarketEvent** next_events = next_events_.data();
#pragma GCC unroll 4
    for (const std::uint64_t entry : entries) *events++ = next_events[KeyMerger::get_stream_index(entry)]++;
  }
  prefetch_first_events();
}

const MarketEvent** EventMerger::allocate_batch(std::size_t size) {
  buffer_.resize(std::max(buffer_.size(), size + kEventPrefetchDistance));
  batch_ = {buffer_.data(), size};
  return buffer_.data();
}

}  // namespace lomond
