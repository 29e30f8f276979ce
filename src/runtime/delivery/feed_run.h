// The inner loop of delivery: consecutive inputs that are all feed events, and no part of a snapshot.
#pragma once

#include "runtime/delivery/environment.h"
#include "runtime/delivery/event_merger.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// Valid until the next input is taken from its queue.
struct FeedRun {
  std::span<const MarketEvent* const> events;  // Of an EventMerger's batch. At most kFeedDelayBlockSize.
  const Duration* delays = nullptr;
  Timestamp end_time = 0;  // The run ends before the first event with a later delivery time or a key out of order.

  // After the events that have been consumed.
  Timestamp time = 0;
  TapeKey next_key = 0;
  std::uint64_t digest = 0;
  std::size_t count = 0;
  FeedChecksum checksum;
  bool needs_digest = true;  // Otherwise `digest` and `checksum` stay unchanged.

  Timestamp get_next_time() const { return std::max(time, get_key_time(events[count]->key) + delays[count]); }

  // Calls consume(event, delivery_time) until it returns false or the run ends. An event for which it throws does not
  // count as consumed. Requires that none has been consumed yet.
  template <typename Consumer>
  [[gnu::always_inline]] void consume_events(Consumer consume) {
    std::array<Timestamp, kFeedDelayBlockSize> times;
    // Copies, which no call of `consume` can change.
    const FeedRun start = *this;
    Timestamp event_time = start.time;
    TapeKey min_key = start.next_key;
    std::size_t index = 0;
    try {
      for (bool can_continue = true; can_continue && index < start.events.size(); ++index) {
        __builtin_prefetch(*(start.events.data() + index + kEventPrefetchDistance));
        const MarketEvent& event = *start.events[index];
        event_time = std::max(event_time, get_key_time(event.key) + start.delays[index]);
        if (event_time > start.end_time || event.key < min_key) break;
        min_key = event.key + 1;
        times[index] = event_time;
        can_continue = consume(event, event_time);
      }
    } catch (...) {
      record_events({times.data(), index});
      throw;
    }
    record_events({times.data(), index});
  }

  // Counts and digests the first events, whose delivery times are `times`.
  void record_events(std::span<const Timestamp> times);
};

}  // namespace lomond
