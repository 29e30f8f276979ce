// The tape's displayed orders on one side of a cross.
#pragma once

#include "book/book_history.h"

namespace lomond {

// Combines the book at the cross with the shares that the cross's own executions have already removed from it.
class CrossQueue {
 public:
  CrossQueue(const BookHistory& history, std::uint32_t cross_index, Side side);

  // Returns the best price before the cross's executions, or 0 if the side was empty.
  std::uint32_t get_best_price() const { return best_price_; }
  // Returns the shares that are ahead of `priority` and were not ahead in an earlier call.
  Quantity take_shares_ahead(Priority priority);

 private:
  const BookHistory& history_;
  BookVersion version_;
  Side side_;
  BookOrder next_order_;
  std::uint32_t best_price_;
  std::vector<CrossExecution> executions_;  // The front of the queue is last.
};

}  // namespace lomond
