#include "book/order_book.h"

#include "book/partition_normalizer.h"

namespace lomond {
namespace {

template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void throw_inconsistency(const MarketEvent& event,
                                                                fmt::format_string<Arguments&...> format,
                                                                Arguments... arguments) {
  throw InconsistentMessageError(
      event.key, fmt::format("{} (stock locate {})", fmt::format(format, arguments...), event.instrument_id));
}

std::uint32_t saturate_quantity(std::uint64_t quantity) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(quantity, std::numeric_limits<std::uint32_t>::max()));
}

// Returns the index that the next allocation from `pool` will take from the back of free_indices.
template <typename Element>
std::uint32_t find_free_index(std::vector<Element>& pool, std::vector<std::uint32_t>& free_indices) {
  if (free_indices.empty()) {
    free_indices.push_back(static_cast<std::uint32_t>(pool.size()));
    pool.emplace_back();
  }
  return free_indices.back();
}

// Describes a message that leaves the book unchanged.
void describe_message(itch::MessageView message, MarketEvent& event) {
  const char type = message.get_type();
  const auto set_code = [&event](MarketEventType event_type, char code) {
    event.type = event_type;
    event.order_reference = static_cast<std::uint8_t>(code);
  };
  if (message.get_stock_locate() == 0) {
    if (type == itch::kSystemEvent) return set_code(MarketEventType::kSystemEvent, message.get_event_code());
    return set_code(MarketEventType::kOther, type);
  }
  switch (type) {
    case itch::kTrade:
      event.type = MarketEventType::kHiddenTrade;
      event.side = message.get_side();
      event.price = message.get_price();
      event.quantity = message.get_shares();
      return;
    case itch::kCrossTrade:
      event.type = MarketEventType::kAuctionTrade;
      event.price = message.get_price();
      event.quantity = saturate_quantity(message.get_cross_shares());
      return;
    case itch::kStockDirectory:
      event.type = MarketEventType::kListing;
      event.order_reference = message.get_symbol().get_bits();
      return;
    case itch::kTradingAction:
      return set_code(MarketEventType::kTradingAction, message.get_trading_state());
    default:
      return set_code(MarketEventType::kOther, type);
  }
}

}  // namespace

void OrderBook::begin_chunk() {
  event_index_ = 0;
  undo_log_.clear();
  free_slots_.insert(free_slots_.end(), retired_slots_.rbegin(), retired_slots_.rend());
  retired_slots_.clear();
}

bool OrderBook::prefetch_book(std::size_t message_count) const {
  constexpr std::size_t kMaxSlotsPerMessage = 2;
  constexpr std::size_t kCacheLineSize = 64;
  if (orders_.size() > message_count * kMaxSlotsPerMessage) return false;
  for (const auto memory : {references_.get_memory(), std::as_bytes(std::span(orders_)),
                            std::as_bytes(std::span(levels_by_slot_)), std::as_bytes(std::span(levels_))}) {
    for (std::size_t offset = 0; offset < memory.size(); offset += kCacheLineSize) __builtin_prefetch(&memory[offset]);
  }
  return true;
}

BookOrder& OrderBook::modify_order(OrderSlot slot) {
  BookOrder& order = orders_[slot];
  if (is_versioned_) undo_log_.push_back({slot, {event_index_, order.shares, order.next}});
  return order;
}

// A new level starts with the last slot of the next better level, which is the predecessor of its first order.
LevelIndex OrderBook::find_or_add_level(Side side, std::uint32_t price) {
  const LevelIndex new_level = find_free_index(levels_, free_levels_);
  const auto [level, is_new] = ladders_[get_side_index(side)].insert_level(get_price_rank(side, price), new_level);
  if (!is_new) return level;
  free_levels_.pop_back();
  levels_[new_level] = {.price = price, .last_slot = levels_[level].last_slot, .side_index = get_side_index(side)};
  return new_level;
}

// Adds an order on event.side.
void OrderBook::add_order(std::uint64_t reference, std::uint32_t price, std::uint32_t shares, MarketEvent& event) {
  if (price == 0 || shares == 0) {
    throw_inconsistency(event, "order reference {} has price={} and shares={}; both must be positive", reference, price,
                        shares);
  }
  if (references_.find_order(reference, orders_.data()).slot != ReferenceTable::kNoSlot) {
    throw_inconsistency(event, "duplicate order reference {}", reference);
  }
  const OrderSlot slot = find_free_index(orders_, free_slots_);
  free_slots_.pop_back();
  if (slot == levels_by_slot_.size()) levels_by_slot_.emplace_back();
  levels_by_slot_[slot] = find_or_add_level(event.side, price);

  Level& level = levels_[levels_by_slot_[slot]];
  BookOrder& predecessor = modify_order(level.last_slot);
  orders_[slot] = {event.key, reference, price, shares, predecessor.next, level.last_slot};
  orders_[predecessor.next].previous = slot;
  predecessor.next = slot;
  level.last_slot = slot;
  level.quantity += shares;
  references_.insert_order(slot, orders_.data());

  event.order_reference = reference;
  event.price = price;
  event.quantity = shares;
  event.level_quantity = saturate_quantity(level.quantity);
}

template <bool kIsDelete>
void OrderBook::remove_shares(itch::MessageView message, MarketEvent& event) {
  const std::uint64_t reference = message.get_order_reference();
  const ReferenceTable::Position position = references_.find_order(reference, orders_.data());
  const OrderSlot slot = position.slot;
  if (slot == ReferenceTable::kNoSlot) throw_inconsistency(event, "unknown order reference {}", reference);
  const BookOrder& order = orders_[slot];
  const std::uint32_t shares = kIsDelete ? order.shares : message.get_shares();
  if (shares > order.shares) {
    throw_inconsistency(event, "{} shares exceed the {} that remain of order reference {}", shares, order.shares,
                        reference);
  }
  Level& level = levels_[levels_by_slot_[slot]];
  level.quantity -= shares;

  event.side = static_cast<Side>(level.side_index);
  event.order_key = order.key;
  event.order_reference = reference;
  event.price = event.order_price = order.price;
  event.quantity = event.removed_quantity = shares;
  event.level_quantity = saturate_quantity(level.quantity);

  if (shares < order.shares) {
    modify_order(slot).shares -= shares;
    return;
  }
  modify_order(order.previous).next = order.next;
  orders_[order.next].previous = order.previous;
  level.last_slot = level.last_slot == slot ? order.previous : OrderSlot{level.last_slot};
  if (level.quantity == 0) {
    ladders_[level.side_index].erase_level(get_price_rank(event.side, order.price));
    free_levels_.push_back(levels_by_slot_[slot]);
  }
  (is_versioned_ ? retired_slots_ : free_slots_).push_back(slot);
  references_.erase_order(reference, position);
}

[[gnu::flatten]] void OrderBook::apply_message(itch::MessageView message, MarketEvent& event) {
  event = {.key = message.get_key(), .instrument_id = message.get_stock_locate()};
  switch (message.get_type()) {
    case itch::kAddOrder:
    case itch::kAttributedAddOrder:
      event.type = MarketEventType::kAdd;
      event.side = message.get_side();
      // A table lookup, because a branch on the side is unpredictable.
      if (message.get_side_code() != "BS"[get_side_index(event.side)]) {
        throw_inconsistency(event, "order reference {} has side byte {:#04x}; expected B or S",
                            message.get_order_reference(), static_cast<std::uint8_t>(message.get_side_code()));
      }
      add_order(message.get_order_reference(), message.get_price(), message.get_shares(), event);
      break;
    case itch::kOrderDelete:
      event.type = MarketEventType::kCancel;
      remove_shares<true>(message, event);
      break;
    case itch::kOrderCancel:
      event.type = MarketEventType::kCancel;
      remove_shares<false>(message, event);
      break;
    case itch::kOrderReplace:
      event.type = MarketEventType::kReplace;
      remove_shares<true>(message, event);
      add_order(message.get_new_order_reference(), message.get_price(), message.get_shares(), event);
      break;
    case itch::kOrderExecuted:
      event.type = MarketEventType::kExecution;
      remove_shares<false>(message, event);
      break;
    case itch::kOrderExecutedWithPrice:
      event.type = message.is_printable() ? MarketEventType::kPricedExecution : MarketEventType::kAuctionExecution;
      remove_shares<false>(message, event);
      event.price = message.get_price();
      break;
    default:
      describe_message(message, event);
  }
  const Level& bid = levels_[ladders_[get_side_index(Side::kBuy)].get_best_level()];
  const Level& ask = levels_[ladders_[get_side_index(Side::kSell)].get_best_level()];
  event.bid_price = bid.price;
  event.ask_price = ask.price;
  event.bid_quantity = saturate_quantity(bid.quantity);
  event.ask_quantity = saturate_quantity(ask.quantity);
  ++event_index_;
}

}  // namespace lomond
