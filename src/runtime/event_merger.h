// Merges per-instrument event arrays by key. It sorts a batch at a time, which overlaps the cache misses that a heap
// or loser tree would wait for one by one. See journal/event-delivery.md.
#pragma once

#include <span>
#include <vector>

#include "lomond/types.h"

namespace lomond {

class EventMerger {
 public:
  EventMerger() { reset_streams({}); }
  EventMerger(const EventMerger&) = delete;
  EventMerger& operator=(const EventMerger&) = delete;

  // Each stream keeps its own order, even if its keys decrease.
  void reset_streams(const std::vector<std::span<const MarketEvent>>& streams);

  // kMaxTapeKey when no event remains.
  TapeKey get_next_key() const { return next_->key; }

  const MarketEvent* take_event() {
    __builtin_prefetch(next_[kPrefetchDistance].event);
    __builtin_prefetch(*next_upcoming_event_++, 0, kLevel2Locality);
    const MarketEvent* event = next_++->event;
    if (next_->key == kMaxTapeKey) [[unlikely]] {
      merge_batch();
    }
    return event;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 16;

  static constexpr int kLevel2Locality = 2;

  struct Entry {
    TapeKey key = kMaxTapeKey;
    const MarketEvent* event = nullptr;

    auto operator<=>(const Entry&) const = default;
  };

  struct Stream {
    Entry head;
    const MarketEvent* end = nullptr;

    std::size_t get_size() const { return end - head.event; }
  };

  void merge_batch();
  TapeKey select_batch_end() const;
  std::size_t gather_events(Stream& stream, TapeKey end_key, std::size_t count);
  void sort_batch(std::size_t count, TapeKey first_key, TapeKey last_key);

  std::vector<Stream> streams_;  // Those that have events left.
  std::vector<Entry> batch_;     // Its events are followed by an empty entry and kPrefetchDistance unused ones.
  std::vector<Entry> scratch_;
  const Entry* next_ = nullptr;
  // One address per event of the batch: those that the next batch has if each stream keeps its share. Loading them
  // during delivery hides their latency.
  std::vector<const void*> upcoming_events_;
  const void* const* next_upcoming_event_ = nullptr;
};

}  // namespace lomond
