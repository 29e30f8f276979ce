// Reads the feed events of a session's strategy from the journal, in tape order.
#pragma once

#include "parity/source/session_scan.h"
#include "runtime/delivery/feed_cursor.h"

namespace lomond {

class FeedReader {
 public:
  explicit FeedReader(const SessionScan& session, TapeKey first_key = 0)
      : slices_(session.run->open_slices(session.get_config().strategy.symbols)),
        cursor_(session.get_config().strategy, *slices_, first_key) {}

  // Returns nullptr at the end.
  const MarketEvent* read_event() {
    while (!cursor_.has_event() && cursor_.get_next_time() != kNever) cursor_.load_next_slice();
    return cursor_.has_event() ? cursor_.take_event() : nullptr;
  }

  Symbol get_symbol(const MarketEvent& event) const { return cursor_.get_symbol(event.instrument_id); }

 private:
  std::unique_ptr<SliceSource> slices_;
  FeedCursor cursor_;
};

}  // namespace lomond
