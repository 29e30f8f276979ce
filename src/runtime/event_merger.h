// Merges per-instrument event arrays by key. It sorts a batch of keys at a time and reads no event, so each event is
// loaded only when it is delivered. See journal/event-delivery.md.
#pragma once

#include <vector>

#include "book/slice.h"

namespace lomond {

// Merged events in key order.
struct EventBatch {
  // This many valid or null pointers follow the last event, so that a consumer can prefetch without a bounds check.
  static constexpr std::size_t kPrefetchDistance = 24;

  const TapeKey* keys = nullptr;
  const MarketEvent* const* events = nullptr;
  std::size_t size = 0;

  [[gnu::always_inline]] void prefetch_first_events() const {
    __builtin_prefetch(keys);
    for (std::size_t index = 0; index < std::min(size, kPrefetchDistance); ++index) __builtin_prefetch(events[index]);
  }
};

class EventMerger {
 public:
  EventMerger() = default;
  EventMerger(const EventMerger&) = delete;
  EventMerger& operator=(const EventMerger&) = delete;

  // Each stream keeps its own order. If its keys decrease, the batch repeats its greatest key.
  void reset_streams(std::span<const EventStream> streams);

  // The next events; empty only if none remains. It is valid until skip_events.
  const EventBatch& get_batch() const { return batch_; }

  // Requires count <= get_batch().size.
  void skip_events(std::size_t count) {
    batch_ = {batch_.keys + count, batch_.events + count, batch_.size - count};
    if (batch_.size == 0) [[unlikely]] {
      merge_batch();
    }
  }

 private:
  struct Stream {
    TapeKey next_key;
    const TapeKey* keys;
    const TapeKey* keys_end;
    const MarketEvent* events;

    std::size_t get_size() const { return keys_end - keys; }
  };

  void merge_batch();
  std::pair<TapeKey, TapeKey> select_key_range() const;
  std::span<std::uint64_t> gather_entries(TapeKey first_key, TapeKey end_key, std::uint64_t scale);
  void sort_entries(std::span<std::uint64_t> entries);

  std::vector<Stream> streams_;  // Those that have events left.
  // While a batch is sorted, each entry is a key's offset from the least one, followed by the index of its stream.
  // Afterwards it is the key.
  std::vector<std::uint64_t> entries_;
  std::vector<std::uint64_t> scratch_;
  std::vector<const MarketEvent*> events_;
  EventBatch batch_;
};

}  // namespace lomond
