// Merges per-instrument event arrays into tape order. It reads no event, so each is loaded only when it is delivered.
// See journal/decisions/event-delivery.md.
#pragma once

#include "runtime/delivery/key_merger.h"
#include "runtime/delivery/rank_merger.h"

namespace lomond {

// This many valid or null pointers follow a batch, so that its consumer can prefetch without a bounds check.
inline constexpr std::size_t kEventPrefetchDistance = 16;

class EventMerger {
 public:
  EventMerger() = default;
  EventMerger(const EventMerger&) = delete;
  EventMerger& operator=(const EventMerger&) = delete;

  // Each stream keeps its own order, even if its keys decrease.
  void reset_streams(std::span<const EventStream> streams);

  // The next events; empty only if none remains. It is valid until skip_events.
  std::span<const MarketEvent* const> get_batch() const { return batch_; }
  // Requires count <= get_batch().size().
  void skip_events(std::size_t count) {
    batch_ = batch_.subspan(count);
    if (batch_.empty()) [[unlikely]] {
      merge_batch();
    }
  }

  [[gnu::always_inline]] void prefetch_first_events() const {
    for (const MarketEvent* event : batch_.first(std::min(batch_.size(), kEventPrefetchDistance))) {
      __builtin_prefetch(event);
    }
  }

 private:
  void merge_batch();
  const MarketEvent** allocate_batch(std::size_t size);

  std::span<const MarketEvent* const> batch_;
  std::vector<const MarketEvent*> buffer_;
  bool uses_ranks_ = false;
  RankMerger rank_merger_;
  KeyMerger key_merger_;
  std::vector<const MarketEvent*> next_events_;  // Of each stream of key_merger_.
};

}  // namespace lomond
