#include "venue/cross_queue.h"

namespace lomond {
namespace {

Priority get_execution_priority(const CrossExecution& execution) {
  return get_priority(static_cast<Side>(execution.side_index), execution.order_price,
                      get_key_time(execution.order_key));
}

}  // namespace

CrossQueue::CrossQueue(const BookHistory& history, std::uint32_t cross_index, Side side)
    : history_(history),
      version_(cross_index),
      side_(side),
      next_order_(history.get_order(history.get_order(get_side_index(side), version_).next, version_)),
      best_price_(next_order_.price),
      executions_(history.find_cross_executions(cross_index, side)) {
  std::ranges::sort(executions_, {}, get_execution_priority);
  if (executions_.empty()) return;
  const std::uint32_t price = executions_.back().order_price;
  if (best_price_ == 0 || get_price_rank(side, price) > get_price_rank(side, best_price_)) best_price_ = price;
}

Quantity CrossQueue::take_shares_ahead(Priority priority) {
  Quantity shares = 0;
  for (; !executions_.empty() && get_execution_priority(executions_.back()) >= priority; executions_.pop_back()) {
    shares += executions_.back().shares;
  }
  while (next_order_.shares != 0 && get_priority(side_, next_order_.price, get_key_time(next_order_.key)) >= priority) {
    shares += next_order_.shares;
    next_order_ = history_.get_order(next_order_.next, version_);
  }
  return shares;
}

}  // namespace lomond
