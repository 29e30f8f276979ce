#include "venue/consumed_orders.h"

namespace lomond {

std::vector<ConsumedOrder>::iterator ConsumedOrders::find_lower_bound(TapeKey key) const {
  return std::ranges::lower_bound(orders_, key, {}, &ConsumedOrder::key);
}

std::uint32_t ConsumedOrders::get_available_shares(TapeKey key, std::uint32_t remaining_shares) const {
  const auto order = find_lower_bound(key);
  if (order == orders_.end() || order->key != key) return remaining_shares;
  return remaining_shares - std::min(remaining_shares, order->consumed_shares);
}

void ConsumedOrders::consume_shares(TapeKey key, std::uint32_t remaining_shares, std::uint32_t shares) {
  auto order = find_lower_bound(key);
  if (order == orders_.end() || order->key != key) order = orders_.insert(order, {key, remaining_shares});
  order->consumed_shares += shares;
}

void ConsumedOrders::apply_events(std::span<const MarketEvent> events) {
  for (const MarketEvent& event : events) {
    if (orders_.empty()) return;
    // One comparison also excludes events that remove nothing, whose order_key is 0.
    if (event.order_key - orders_.front().key > orders_.back().key - orders_.front().key) continue;
    const auto order = find_lower_bound(event.order_key);
    if (order->key != event.order_key) continue;
    order->remaining_shares -= event.removed_quantity;
    if (order->remaining_shares != 0) continue;
    const std::uint32_t consumed_shares = order->consumed_shares;
    orders_.erase(order);
    if (event.type == MarketEventType::kReplace) orders_.push_back({event.key, event.quantity, consumed_shares});
  }
}

}  // namespace lomond
