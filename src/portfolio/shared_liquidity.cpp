#include "portfolio/shared_liquidity.h"

#include "book/event_rules.h"
#include "venue/report_codes.h"

namespace lomond {

void SharedLiquidity::advance_time(const BookHistory& history, Timestamp time) {
  if (std::exchange(time_, time) != time) supplies_.clear();
  const BookVersion end_version = history.find_version(get_last_key_at(time), version_);
  const std::span<const MarketEvent> events = history.get_events();
  BookVersion first_at_time = end_version;
  while (first_at_time > version_ && events[first_at_time - 1].get_exchange_timestamp() == time) --first_at_time;
  for (; version_ < first_at_time && !taken_shares_.empty(); ++version_) follow_taken_order(history, version_);
  for (version_ = first_at_time; version_ < end_version; ++version_) {
    follow_taken_order(history, version_);
    add_supplies(history, version_);
  }
}

void SharedLiquidity::finish_slice(const BookHistory& history, Timestamp end_time) {
  advance_time(history, end_time);
  version_ = 0;
}

void SharedLiquidity::follow_taken_order(const BookHistory& history, std::uint32_t event_index) {
  const MarketEvent& event = history.get_events()[event_index];
  if (event.order_key == 0) return;
  const auto order = taken_shares_.find(event.order_key);
  if (order == taken_shares_.end() || history.get_remaining_shares(event_index) > 0) return;
  const Quantity shares = order->second;
  taken_shares_.erase(order);
  if (event.type == MarketEventType::kReplace) taken_shares_[event.key] = shares;
}

void SharedLiquidity::add_supplies(const BookHistory& history, std::uint32_t event_index) {
  const MarketEvent& event = history.get_events()[event_index];
  const auto add_supply = [&](Side side) -> Supply& {
    Supply& supply =
        supplies_.emplace_back(side, event.type == MarketEventType::kAuctionTrade, event.price, event.quantity);
    history.visit_orders(side, event_index, [&](const BookOrder& order) {
      supply.front_priority = get_priority(side, order.price, get_key_time(order.key));
      return false;
    });
    return supply;
  };
  if (is_order_added(event)) {
    Supply& supply = add_supply(get_opposite_side(event.side));
    supply.added_key = event.key;
    if (const auto taken = taken_shares_.find(event.key); taken != taken_shares_.end()) supply.shares -= taken->second;
  } else if (event.type == MarketEventType::kExecution || event.type == MarketEventType::kPricedExecution) {
    add_supply(event.side);
  } else if (event.type == MarketEventType::kHiddenTrade || event.type == MarketEventType::kAuctionTrade) {
    for (const Side side : {Side::kBuy, Side::kSell}) add_supply(side);
  }
}

Quantity SharedLiquidity::allocate_resting_fill(const FirmEvent& fill) {
  const bool is_cross = fill.liquidity_flag != liquidity_flag::kAdded;
  const Priority priority = get_priority(fill.side, fill.limit_price, fill.arrival_time);
  Quantity allocated_shares = 0;
  bool has_supply = false;
  for (Supply& supply : supplies_) {
    if (supply.side != fill.side || supply.is_cross != is_cross) continue;
    if (!is_cross && priority <= supply.front_priority) continue;
    if (priority.price_rank < get_price_rank(fill.side, supply.price)) continue;
    has_supply = true;
    const Quantity shares = std::clamp<Quantity>(supply.shares, 0, fill.shares - allocated_shares);
    supply.shares -= shares;
    allocated_shares += shares;
    if (supply.added_key != 0 && shares > 0) taken_shares_[supply.added_key] += shares;
  }
  // Only a real venue fills without a message on the tape.
  return has_supply ? allocated_shares : fill.shares;
}

SharedLiquidity::Taking SharedLiquidity::take_shares(const BookHistory& history, Side side, std::uint32_t price,
                                                     Quantity shares, Priority priority) {
  const Side tape_side = get_opposite_side(side);
  Taking taking;
  bool is_contested = false;
  history.visit_orders(tape_side, version_, [&](const BookOrder& order) {
    if (order.price != price) return get_price_rank(tape_side, order.price) > get_price_rank(tape_side, price);
    Quantity& taken_shares = taken_shares_[order.key];
    is_contested |= taken_shares > 0;
    const Quantity new_shares = std::clamp<Quantity>(order.shares - taken_shares, 0, shares - taking.shares);
    taken_shares += new_shares;
    taking.shares += new_shares;
    if (get_priority(tape_side, price, get_key_time(order.key)) >= priority) taking.shares_ahead += new_shares;
    return taking.shares < shares;
  });
  // An order that takes when trading resumes sees the book between two messages with its timestamp.
  if (!is_contested) taking.shares = shares;
  return taking;
}

}  // namespace lomond
