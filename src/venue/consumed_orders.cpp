#include "venue/consumed_orders.h"

namespace lomond {

ConsumedOrders::ConsumedOrders(const BookHistory& history, Overlay& overlay)
    : history_(history),
      orders_(overlay.consumed_orders),
      levels_(overlay.consumed_levels),
      version_(overlay.applied_event_count) {
  for (ConsumedLevel& level : levels_) {
    const auto [key, index] = level.next_order;
    if (index >= history.get_orders().size() || history.get_orders()[index].key != key) level.next_order = {};
  }
}

void ConsumedOrders::advance_version(BookVersion version) {
  const std::span<const MarketEvent> events = history_.get_events();
  std::uint32_t index = version_;
  for (; index < version && !levels_.empty(); ++index) {
    if (events[index].order_key != 0 && !update_order(events[index])) update_level(index);
    for (ConsumedLevel& level : levels_) update_hint(level, index);
  }
  while (index < version && !orders_.empty()) {
    const TapeKey first_key = orders_.front().key;
    const TapeKey key_range = orders_.back().key - first_key;
    // One comparison also excludes events that remove nothing, whose order_key is 0.
    while (index < version && events[index].order_key - first_key > key_range) ++index;
    if (index < version) update_order(events[index++]);
  }
  version_ = version;
}

std::uint32_t ConsumedOrders::get_added_shares(std::uint32_t event_index) {
  const MarketEvent& event = history_.get_events()[event_index];
  if (event.type == MarketEventType::kAdd) return event.quantity;
  advance_version(event_index + 1);
  return get_available_shares(event.key, event.quantity);
}

void ConsumedOrders::consume_shares(TapeKey key, std::uint32_t remaining_shares, std::uint32_t shares) {
  auto order = std::ranges::lower_bound(orders_, key, {}, &ConsumedOrder::key);
  if (order == orders_.end() || order->key != key) order = orders_.insert(order, {key, remaining_shares});
  order->consumed_shares += shares;
}

ConsumedOrder* ConsumedOrders::find_order(TapeKey key) const {
  const auto order = std::ranges::lower_bound(orders_, key, {}, &ConsumedOrder::key);
  return order == orders_.end() || order->key != key ? nullptr : &*order;
}

ConsumedLevel* ConsumedOrders::find_level(Side side, std::uint32_t price) const {
  for (ConsumedLevel& level : levels_) {
    if (level.side == side && level.price == price) return &level;
  }
  return nullptr;
}

std::uint32_t ConsumedOrders::get_available_shares(TapeKey key, std::uint32_t remaining_shares) const {
  const ConsumedOrder* order = find_order(key);
  return remaining_shares - (order == nullptr ? 0 : std::min(remaining_shares, order->consumed_shares));
}

OrderIndex ConsumedOrders::skip_levels(Side side, OrderIndex index) {
  const std::span<const BookOrder> orders = history_.get_orders();
  while (!levels_.empty()) {
    ConsumedLevel* level = find_level(side, orders[index].price);
    if (level == nullptr || orders[index].key > level->last_key) break;
    if (level->next_order.key == kMaxTapeKey) {
      while (orders[index].price == level->price && orders[index].key <= level->last_key) {
        index = history_.get_order(index, version_).next;
      }
      level->next_order = create_hint(index);
    }
    index = level->next_order.index;
  }
  return index;
}

OrderIndex ConsumedOrders::find_first_order(Side side) {
  return skip_levels(side, history_.get_order(get_side_index(side), version_).next);
}

void ConsumedOrders::merge_exhausted_orders(Side side) {
  std::vector<ConsumedOrder*> candidates;  // Of the level of `previous`.
  BookOrder previous;
  for (OrderIndex index = history_.get_order(get_side_index(side), version_).next;; index = previous.next) {
    const BookOrder order = history_.get_order(skip_levels(side, index), version_);
    ConsumedOrder* consumed = find_order(order.key);
    const bool is_exhausted = consumed != nullptr && consumed->consumed_shares >= order.shares;
    if (!is_exhausted || order.price != previous.price) {
      if (candidates.size() >= kMinLevelOrderCount) {
        ConsumedLevel* level = find_level(side, previous.price);
        if (level == nullptr) level = &levels_.emplace_back(ConsumedLevel{side, previous.price});
        level->last_key = previous.key;
        level->next_order = create_hint(index);
        for (ConsumedOrder* merged : candidates) level->remaining_shares += std::exchange(merged->remaining_shares, 0);
      }
      candidates.clear();
    }
    if (!is_exhausted) break;
    if (consumed->consumed_shares == order.shares) candidates.push_back(consumed);
    previous = order;
  }
  std::erase_if(orders_, [](const ConsumedOrder& order) { return order.remaining_shares == 0; });
}

bool ConsumedOrders::update_order(const MarketEvent& event) {
  ConsumedOrder* order = find_order(event.order_key);
  if (order == nullptr) return false;
  order->remaining_shares -= event.removed_quantity;
  if (order->remaining_shares != 0) return true;
  const std::uint32_t consumed_shares = order->consumed_shares;
  orders_.erase(orders_.begin() + (order - orders_.data()));
  if (event.type == MarketEventType::kReplace) consume_shares(event.key, event.quantity, consumed_shares);
  return true;
}

// An order that changes leaves its ConsumedLevel, and gets a ConsumedOrder if it stays in the book.
void ConsumedOrders::update_level(std::uint32_t event_index) {
  const MarketEvent& event = history_.get_events()[event_index];
  ConsumedLevel* level = find_level(event.side, event.order_price);
  if (level == nullptr || event.order_key > level->last_key) return;
  const std::uint32_t remaining_shares = history_.get_remaining_shares(event_index);
  const std::uint32_t consumed_shares = remaining_shares + event.removed_quantity;
  if (remaining_shares != 0) consume_shares(event.order_key, remaining_shares, consumed_shares);
  if (event.type == MarketEventType::kReplace) consume_shares(event.key, event.quantity, consumed_shares);
  level->remaining_shares -= consumed_shares;
  if (level->remaining_shares == 0) levels_.erase(levels_.begin() + (level - levels_.data()));
}

void ConsumedOrders::update_hint(ConsumedLevel& level, std::uint32_t event_index) const {
  const MarketEvent& event = history_.get_events()[event_index];
  TapeOrderHint& hint = level.next_order;
  if (event.side != level.side || hint.key == kMaxTapeKey) return;
  if (event.order_key != 0 && event.order_key == hint.key && history_.get_remaining_shares(event_index) == 0) {
    hint = create_hint(history_.get_order(hint.index, event_index).next);
  }
  const PriceRank rank = get_price_rank(level.side, event.price);
  if (!is_order_added(event) || rank > get_price_rank(level.side, level.price)) return;
  if (hint.index < kFirstOrderSlot || rank > get_price_rank(level.side, history_.get_orders()[hint.index].price)) {
    hint = create_hint(history_.find_added_order(event.key));
  }
}

}  // namespace lomond
