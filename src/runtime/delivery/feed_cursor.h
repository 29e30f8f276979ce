// A strategy's feed: the events of its instruments in tape order, after a snapshot if it joins late.
#pragma once

#include "runtime/delivery/event_merger.h"
#include "runtime/delivery/listing_filter.h"
#include "runtime/stream/session_config.h"

namespace lomond {

class FeedCursor {
 public:
  // Starts at the first event with a key >= next_key.
  FeedCursor(const StrategyConfig& strategy, SliceSource& source, TapeKey next_key);

  bool has_event() const { return !merger_.get_batch().empty(); }
  // The timestamp of the next event if the loaded slice has one; otherwise a lower bound, or kNever at the end.
  Timestamp get_next_time() const { return has_event() ? get_key_time(get_batch().front()->key) : next_slice_time_; }

  // Requires has_event. The event is valid until load_next_slice. Throws HaltError unless keys strictly increase.
  const MarketEvent* take_event() {
    __builtin_prefetch(*(get_batch().data() + kEventPrefetchDistance));
    const MarketEvent* event = get_batch().front();
    if (event->key < next_key_) [[unlikely]] {
      throw_key_order_error(event->key);
    }
    skip_events(1);
    return event;
  }

  // A faster take_event. The caller checks that the keys of the `count` > 0 events increase from get_next_key() on.
  std::span<const MarketEvent* const> get_batch() const { return merger_.get_batch(); }
  void skip_events(std::size_t count) {
    next_key_ = get_batch()[count - 1]->key + 1;
    merger_.skip_events(count);
  }

  [[gnu::always_inline]] void prefetch_events() const { merger_.prefetch_first_events(); }
  // Whether the loaded events are a late joiner's snapshot.
  bool is_in_snapshot() const { return !snapshot_events_.empty(); }

  // Requires !has_event and a next time below kNever. It may block.
  void load_next_slice();
  // Keeps the slices from `index` on in the source, for the venue.
  void retain_slices(SliceIndex index);
  // Continues at the same key from a source with other slice boundaries.
  void switch_source(SliceSource& source);

  SliceIndex get_slice_index() const { return needed_slice_; }
  TapeKey get_next_key() const { return next_key_; }
  Symbol get_symbol(Locate locate) const;

 private:
  [[noreturn]] void throw_key_order_error(TapeKey key) const;
  void load_snapshot();
  void select_listings(std::span<const Listing> listings);
  void merge_streams(std::vector<EventStream> streams);
  void release_slices();

  SliceSource* source_ = nullptr;
  Timestamp start_time_;
  SymbolSelection selection_;
  ListingFilter listing_filter_;
  std::vector<Listing> instruments_{Listing{}};  // Starts with the market-wide locate.
  std::vector<MarketEvent> snapshot_events_;
  std::vector<TapeKey> snapshot_keys_;
  EventMerger merger_;
  TapeKey next_key_;
  Timestamp next_slice_time_ = 0;
  SliceIndex needed_slice_ = 0;
  SliceIndex next_slice_ = 0;
  SliceIndex retained_slice_ = UINT64_MAX;
  bool is_snapshot_needed_ = false;
};

}  // namespace lomond
