// Divides one instrument's tape among all sessions. docs/reference/portfolio-rules.md states the rules.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "book/book_history.h"
#include "portfolio/firm_event_reader.h"

namespace lomond {

// Times must not decrease. `history` is that of the slice to which the time belongs.
class SharedLiquidity {
 public:
  struct Taking {
    Quantity shares = 0;
    Quantity shares_ahead = 0;  // Those of them that came from tape orders ahead of a given priority.
  };

  // Applies the tape's messages up to `time`, and offers the shares of those at that time to resting orders.
  void advance_time(const BookHistory& history, Timestamp time);
  // Returns the shares of a resting or cross fill that remain. Call it in the price-time priority of the orders.
  Quantity allocate_resting_fill(const FirmEvent& fill);
  // Takes up to `shares` from the tape's orders at `price`, for an order on `side`.
  Taking take_shares(const BookHistory& history, Side side, std::uint32_t price, Quantity shares, Priority priority);
  // The next slice can have further messages with the timestamp end_time.
  void finish_slice(const BookHistory& history, Timestamp end_time);

 private:
  // The shares with which one tape message can fill the resting orders of one side.
  struct Supply {
    Side side = Side::kBuy;
    bool is_cross = false;
    std::uint32_t price = 0;
    Quantity shares = 0;
    Priority front_priority;  // Of the tape's first order on that side.
    TapeKey added_key = 0;    // If the message adds an order, which takers share.
  };

  void add_supplies(const BookHistory& history, std::uint32_t event_index);
  void follow_taken_order(const BookHistory& history, std::uint32_t event_index);

  Timestamp time_ = -1;
  BookVersion version_ = 0;
  std::vector<Supply> supplies_;                               // Of time_.
  boost::unordered_flat_map<TapeKey, Quantity> taken_shares_;  // By the key of a live tape order.
};

}  // namespace lomond
