#include "book/order_book.h"

#include "book/history_writer.h"
#include "book/market_notices.h"
#include "book/partition_normalizer.h"
#include "book/preload.h"

namespace lomond {
namespace {

constexpr std::size_t kBlockSize = 1024;  // Messages.
constexpr std::size_t kEventPrefetchDistance = 28;

struct NoHistory {
  void load_link(OrderSlot) const {}
  void load_neighbours(OrderSlot) const {}
  void prefetch_output() const {}
  void end_event() {}
  void add_level(LevelIndex, LevelIndex) {}
  void add_order(OrderSlot, const BookOrder&) {}
  void reduce_order(OrderSlot, const BookOrder&) {}
  void remove_order(OrderSlot, LevelIndex) {}
};

template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void throw_inconsistency(TapeKey key, Locate locate,
                                                                fmt::format_string<Arguments&...> format,
                                                                Arguments... arguments) {
  throw InconsistentMessageError(key, fmt::format("{} (stock locate {})", fmt::format(format, arguments...), locate));
}

std::uint32_t saturate_quantity(std::uint64_t quantity) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(quantity, std::numeric_limits<std::uint32_t>::max()));
}

// Returns the order reference if the message has one, and otherwise any number.
std::uint64_t predict_reference(itch::MessageView message) {
  return message.get_bytes().size() < itch::get_expected_length(itch::kOrderDelete) ? 0 : message.get_order_reference();
}

// The factor is 2^64 times 0.61618, which is near the golden ratio both as it is and, modulo 1, times 100. Thus
// neighbouring prices do not collide at either tick size.
std::uint8_t hash_price(std::uint32_t price) { return price * 0x9DBDFEA84145DD5C >> 56; }

// Describes a message that leaves the book unchanged.
[[gnu::always_inline]] inline void describe_message(itch::MessageView message, TradingState& state,
                                                    MarketEvent& event) {
  const char type = message.get_type();
  const auto set_code = [&event](MarketEventType event_type, char code) {
    event.type = event_type;
    event.order_reference = static_cast<std::uint8_t>(code);
  };
  if (message.get_stock_locate() == 0) {
    if (type == itch::kSystemEvent) return set_code(MarketEventType::kSystemEvent, message.get_event_code());
    return describe_notice(message, event);
  }
  switch (type) {
    case itch::kTrade:
      event.type = MarketEventType::kHiddenTrade;
      event.side = message.get_side();
      event.price = message.get_price();
      event.quantity = message.get_shares();
      return;
    case itch::kCrossTrade:
      set_code(MarketEventType::kAuctionTrade, message.get_cross_type());
      event.price = message.get_price();
      event.quantity = saturate_quantity(message.get_cross_shares());
      return;
    case itch::kStockDirectory:
      event.type = MarketEventType::kListing;
      event.order_reference = message.get_symbol().get_bits();
      return;
    case itch::kOperationalHalt:
      if (!message.is_nasdaq_operational_halt()) return set_code(MarketEventType::kOther, type);
      [[fallthrough]];
    case itch::kTradingAction:
      event.type = MarketEventType::kTradingAction;
      event.order_reference = state.apply_message(message);
      return;
    default:
      return describe_notice(message, event);
  }
}

}  // namespace

void OrderBook::preload_arrays(std::size_t message_count) const {
  preload_memory(references_.get_recent_memory(), message_count);
  if (!has_levels_) return;
  for (const auto memory :
       {std::as_bytes(std::span(levels_)), std::as_bytes(std::span<const std::uint16_t>(level_cache_)),
        std::as_bytes(std::span(free_levels_)), ladders_[0].get_memory(), ladders_[1].get_memory()}) {
    preload_memory(memory, message_count);
  }
}

// Loads the existing orders that `messages` change. Each loop reads what the previous one has loaded, and
// has no unpredictable branch, so its cache misses overlap.
template <typename History>
void OrderBook::preload_orders(MessageBatch messages, const History& history) const {
  const std::uint64_t max_reference = references_.get_max_reference();
  std::array<std::uint64_t, kBlockSize> values;
  std::size_t count = 0;
  for (std::size_t index = 0; index < messages.size(); ++index) {
    values[count] = predict_reference(messages[index]);
    count += values[count] <= max_reference ? 1 : 0;
  }
  const std::span slots(values.data(), count);
  for (std::uint64_t& value : slots) value = references_.predict_slot(value);
  for (const std::uint64_t slot : slots) {
    load_cache_line(&orders_[slot]);
    history.load_link(slot);
  }
  for (const std::uint64_t slot : slots) history.load_neighbours(slot);
}

template <typename History>
[[gnu::noinline]] LevelIndex OrderBook::find_or_add_level(Level empty_level, History& history) {
  if (free_levels_.empty()) {
    free_levels_.push_back(static_cast<LevelIndex>(levels_.size()));
    levels_.emplace_back();
  }
  const LevelIndex new_level = free_levels_.back();
  const Side side = empty_level.get_side();
  const auto [level, is_new] =
      ladders_[get_side_index(side)].insert_level(get_price_rank(side, empty_level.get_price()), new_level);
  if (!is_new) return level;
  free_levels_.pop_back();
  levels_[new_level] = empty_level;
  history.add_level(new_level, level);
  return new_level;
}

template <typename History>
[[gnu::always_inline]] inline LevelIndex OrderBook::get_level(Side side, std::uint32_t price, History& history) {
  const std::uint64_t side_and_price = std::uint64_t{get_side_index(side)} << 32 | price;
  std::uint16_t& cached_level = level_cache_[hash_price(price)];
  LevelIndex level = cached_level;
  if (levels_[level].side_and_price != side_and_price) [[unlikely]] {
    level = find_or_add_level({.side_and_price = side_and_price}, history);
    cached_level = static_cast<std::uint16_t>(level);
  }
  return level;
}

void OrderBook::restore_levels() {
  if (std::exchange(has_levels_, true)) return;
  NoHistory history;
  for (BookOrder& order : orders_) {
    if (order.shares == 0) continue;
    order.level = get_level(get_side(order), order.price, history);
    levels_[order.level].quantity += order.shares;
  }
}

void OrderBook::discard_levels() {
  if (!std::exchange(has_levels_, false)) return;
  for (BookOrder& order : orders_) order.level = get_side_index(get_side(order));
  levels_.resize(ladders_.size());
  free_levels_.clear();
  ladders_ = {PriceLadder(0), PriceLadder(1)};
  level_cache_ = {};
}

[[gnu::noinline]] void OrderBook::remove_level(LevelIndex level) {
  const Level removed = std::exchange(levels_[level], {});
  ladders_[get_side_index(removed.get_side())].erase_level(get_price_rank(removed.get_side(), removed.get_price()));
  free_levels_.push_back(level);
}

[[gnu::noinline]] void OrderBook::add_free_slot() {
  free_slots_.push_back(static_cast<OrderSlot>(orders_.size()));
  orders_.emplace_back();
  references_.reserve_slots(orders_);
}

// Adds an order on event.side.
template <bool kHasLevels, typename History>
[[gnu::always_inline]] inline void OrderBook::add_order(std::uint64_t reference, std::uint32_t price,
                                                        std::uint32_t shares, MarketEvent& event, History& history) {
  if (price == 0 || shares == 0) {
    throw_inconsistency(event.key, event.instrument_id,
                        "order reference {} has price={} and shares={}; both must be positive", reference, price,
                        shares);
  }
  if (free_slots_.empty()) [[unlikely]] {
    add_free_slot();
  }
  const OrderSlot slot = free_slots_.back();
  free_slots_.pop_back();
  if (!references_.insert_order(reference, slot, orders_.data())) {
    throw_inconsistency(event.key, event.instrument_id, "duplicate order reference {}", reference);
  }

  const LevelIndex level = kHasLevels ? get_level(event.side, price, history) : get_side_index(event.side);
  const TapeKey key = event.key;
  if (is_half_cent_price(price)) [[unlikely]] {
    notes_.half_cent_key = std::min(notes_.half_cent_key, key);
  }
  orders_[slot] = {key, reference, price, shares, level};
  history.add_order(slot, {key, reference, price, shares, level});

  event.order_reference = reference;
  event.price = price;
  event.quantity = shares;
  if constexpr (kHasLevels) event.level_quantity = saturate_quantity(levels_[level].quantity += shares);
}

template <bool kHasLevels, bool kIsDelete, typename History>
[[gnu::always_inline]] inline void OrderBook::remove_shares(itch::MessageView message, MarketEvent& event,
                                                            History& history) {
  const std::uint64_t reference = message.get_order_reference();
  const ReferenceTable::Position position = references_.find_order(reference, orders_.data());
  if (position.slot == ReferenceTable::kNoSlot)
    throw_inconsistency(event.key, event.instrument_id, "unknown order reference {}", reference);
  BookOrder& order = orders_[position.slot];
  const std::uint32_t shares = kIsDelete ? order.shares : message.get_shares();
  if (shares > order.shares) {
    throw_inconsistency(event.key, event.instrument_id, "{} shares exceed the {} that remain of order reference {}",
                        shares, order.shares, reference);
  }
  const bool is_removed = (order.shares -= shares) == 0;
  const LevelIndex level = order.level;
  const std::uint64_t level_quantity = kHasLevels ? levels_[level].quantity -= shares : 0;

  event.side = levels_[level].get_side();
  event.order_key = order.key;
  event.order_reference = reference;
  event.price = event.order_price = order.price;
  event.quantity = event.removed_quantity = shares;
  event.level_quantity = saturate_quantity(level_quantity);

  if (!is_removed) return history.reduce_order(position.slot, order);
  references_.erase_order(reference, position);
  history.remove_order(position.slot, level);
  free_slots_.push_back(OrderSlot{position.slot});
  if (kHasLevels && level_quantity == 0) remove_level(level);
}

template <bool kHasLevels, typename History>
[[gnu::always_inline]] inline void OrderBook::apply_message(itch::MessageView message, MarketEvent& event,
                                                            History& history) {
  event = {.key = message.get_key(), .instrument_id = message.get_stock_locate()};
  // The most frequent types come first.
  const char type = message.get_type();
  if (type == itch::kOrderDelete) {
    event.type = MarketEventType::kCancel;
    remove_shares<kHasLevels, true>(message, event, history);
  } else if (type == itch::kAddOrder || type == itch::kAttributedAddOrder) {
    event.type = MarketEventType::kAdd;
    event.side = message.get_side();
    // A table lookup, because a branch on the side is unpredictable.
    if (message.get_side_code() != "BS"[get_side_index(event.side)]) {
      throw_inconsistency(event.key, event.instrument_id, "order reference {} has side byte {:#04x}; expected B or S",
                          message.get_order_reference(), static_cast<std::uint8_t>(message.get_side_code()));
    }
    add_order<kHasLevels>(message.get_order_reference(), message.get_price(), message.get_shares(), event, history);
  } else if (type == itch::kOrderReplace) {
    event.type = MarketEventType::kReplace;
    const std::uint32_t price = message.get_price();
    const std::uint32_t shares = message.get_shares();
    remove_shares<kHasLevels, true>(message, event, history);
    add_order<kHasLevels>(message.get_new_order_reference(), price, shares, event, history);
  } else if (type == itch::kOrderCancel || type == itch::kOrderExecuted) {
    event.type = type == itch::kOrderCancel ? MarketEventType::kCancel : MarketEventType::kExecution;
    remove_shares<kHasLevels, false>(message, event, history);
  } else if (type == itch::kOrderExecutedWithPrice) {
    event.type = message.is_printable() ? MarketEventType::kPricedExecution : MarketEventType::kAuctionExecution;
    remove_shares<kHasLevels, false>(message, event, history);
    event.price = message.get_price();
    if (!message.is_printable()) notes_.add_cross_execution(make_cross_execution(event));
  } else {
    if (type == itch::kCrossTrade) notes_.cross_executions.clear();
    describe_message(message, trading_state_, event);
  }
  history.end_event();
}

[[gnu::always_inline]] inline void OrderBook::describe_best_levels(MarketEvent& event) const {
  const Level& bid = levels_[ladders_[get_side_index(Side::kBuy)].get_best_level()];
  const Level& ask = levels_[ladders_[get_side_index(Side::kSell)].get_best_level()];
  event.bid_price = bid.get_price();
  event.ask_price = ask.get_price();
  event.bid_quantity = saturate_quantity(bid.quantity);
  event.ask_quantity = saturate_quantity(ask.quantity);
}

template <bool kWritesEvents, typename History>
void OrderBook::apply_batch(MessageBatch messages, MarketEvent* __restrict events, History& history) {
  kWritesEvents ? restore_levels() : discard_levels();
  preload_arrays(messages.size());
  // A book with fewer orders than messages is soon in the cache anyway, if it fits.
  const bool is_small = orders_.size() <= std::min(messages.size(), kMaxPreloadSize / sizeof(BookOrder));
  if (is_small) preload_memory(std::as_bytes(std::span(orders_)), messages.size());
  for (std::size_t first = 0; first < messages.size(); first += kBlockSize) {
    const MessageBatch block{messages.chunk,
                             messages.frame_offsets.subspan(first, std::min(kBlockSize, messages.size() - first))};
    if (!is_small) preload_orders(block, history);
    for (std::size_t index = 0; index < block.size(); ++index) {
      if constexpr (kWritesEvents) {
        __builtin_prefetch(events + kEventPrefetchDistance, 1);
        history.prefetch_output();
        apply_message<true>(block[index], *events, history);
        describe_best_levels(*events++);
      } else {
        MarketEvent unused_event;
        apply_message<false>(block[index], unused_event, history);
      }
    }
  }
}

void OrderBook::apply_messages(MessageBatch messages) {
  NoHistory history;
  apply_batch<false>(messages, nullptr, history);
}

void OrderBook::apply_messages(MessageBatch messages, MarketEvent* events) {
  NoHistory history;
  apply_batch<true>(messages, events, history);
}

void OrderBook::apply_messages(MessageBatch messages, MarketEvent* events, HistoryWriter& history) {
  apply_batch<true>(messages, events, history);
}

}  // namespace lomond
