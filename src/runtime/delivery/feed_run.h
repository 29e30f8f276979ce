// The inner loop of delivery: consecutive inputs that are all feed events, and no part of a snapshot.
#pragma once

#include "runtime/delivery/event_digest.h"
#include "runtime/delivery/event_merger.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// Valid until the next input is taken from its queue.
struct FeedRun {
  std::span<const MarketEvent* const> events;  // Of an EventMerger's batch.
  const Duration* delays = nullptr;
  Timestamp end_time = 0;  // The run ends before the first event with a later delivery time or a key out of order.

  // After the events that have been consumed.
  Timestamp time = 0;
  TapeKey next_key = 0;
  std::uint64_t digest = 0;
  std::size_t count = 0;
  FeedChecksum checksum;

  Timestamp get_next_time() const { return std::max(time, get_key_time(events[count]->key) + delays[count]); }

  // Calls consume(event, delivery_time) until it returns false or the run ends. An event for which it throws does not
  // count as consumed.
  template <typename Consumer>
  [[gnu::always_inline]] void consume_events(Consumer consume) {
    for (std::size_t index = count; index < events.size();) {
      __builtin_prefetch(*(events.data() + index + kEventPrefetchDistance));
      const MarketEvent& event = *events[index];
      const Timestamp next_time = std::max(time, get_key_time(event.key) + delays[index]);
      if (next_time > end_time || event.key < next_key) return;
      const EventHash hash = hash_event(event);
      const std::uint64_t next_digest = chain_event_hash(digest, hash, next_time);
      next_key = event.key + 1;
      const bool can_continue = consume(event, next_time);
      time = next_time;
      digest = next_digest;
      checksum.add_event(event.key, fold_event_hash(hash));
      count = ++index;
      if (!can_continue) return;
    }
  }
};

}  // namespace lomond
