#include "book/history_writer.h"

#include <numeric>

#include "base/error.h"

namespace lomond {

void HistoryWriter::write_history(OrderBook& book, MessageBatch messages, const InstrumentSections& sections,
                                  std::span<std::uint8_t> image) {
  book.restore_levels();
  if (links_.empty()) build_queues(book);
  orders_ = sections.orders.get_elements(image).data();
  const std::span<const BookOrder> initial_orders = book.get_orders();
  for (OrderSlot slot = 0; slot < initial_orders.size(); ++slot) {
    // These arrays are cold, and mostly too short for the hardware prefetcher.
    constexpr std::size_t kSlotsAhead = 64;
    const std::size_t later_slot = std::min(slot + kSlotsAhead, initial_orders.size() - 1);
    __builtin_prefetch(&initial_orders[later_slot]);
    __builtin_prefetch(&links_[later_slot]);
    __builtin_prefetch(&orders_[later_slot]);
    orders_[slot] = initial_orders[slot];
    orders_[slot].next = links_[slot].next;
    links_[slot].index = slot;
  }

  const auto log = std::make_unique_for_overwrite<LoggedChange[]>(sections.changes.count);
  log_end_ = log.get();
  const std::span<OrderReduction> reductions = sections.reductions.get_elements(image);
  std::ranges::fill(reductions, OrderReduction{});
  reductions_end_ = reductions.data();
  order_count_ = static_cast<OrderIndex>(initial_orders.size());
  event_index_ = 0;
  book.apply_messages(messages, sections.events.get_elements(image).data(), *this);
  const std::span<const LoggedChange> entries(log.get(), log_end_);
  LOMOND_CHECK(order_count_ == sections.orders.count && entries.size() == sections.changes.count,
               "a history has {} orders and {} changes; expected {} and {}", order_count_, entries.size(),
               sections.orders.count, sections.changes.count);

  // A stable counting sort by order.
  const std::span<std::uint32_t> offsets = sections.change_offsets.get_elements(image);
  const std::span<OrderChange> changes = sections.changes.get_elements(image);
  std::ranges::fill(offsets, 0);
  for (const LoggedChange& entry : entries) ++offsets[entry.order_index];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    changes[--offsets[entry->order_index]] = entry->change;
  }
}

// A counting sort by level leaves only short comparison sorts.
void HistoryWriter::build_queues(const OrderBook& book) {
  const std::span<const BookOrder> orders = book.get_orders();
  std::vector<std::uint32_t> offsets(book.get_level_capacity() + 1);
  for (const BookOrder& order : orders) offsets[order.level] += order.shares != 0 ? 1 : 0;
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<std::pair<TapeKey, OrderSlot>> entries(offsets.back());
  links_.assign(orders.size(), {});
  for (OrderSlot slot = 0; slot < orders.size(); ++slot) {
    if (orders[slot].shares == 0) continue;
    entries[--offsets[orders[slot].level]] = {orders[slot].key, slot};
    links_[slot].shares = orders[slot].shares;
  }

  std::vector<std::tuple<PriceRank, LevelIndex, Side>> levels;
  for (LevelIndex level = 0; level < book.get_level_capacity(); ++level) {
    if (offsets[level] == offsets[level + 1]) continue;
    const BookOrder& order = orders[entries[offsets[level]].second];
    levels.emplace_back(~get_price_rank(book.get_side(order), order.price), level, book.get_side(order));
  }
  std::ranges::sort(levels);

  last_slots_.resize(book.get_level_capacity());
  for (const OrderSlot sentinel : {0, 1})
    links_[sentinel].next = links_[sentinel].previous = last_slots_[sentinel] = sentinel;
  for (const auto& [inverted_rank, level, side] : levels) {
    const std::span queue = std::span(entries).first(offsets[level + 1]).subspan(offsets[level]);
    std::ranges::sort(queue);
    const OrderSlot sentinel = get_side_index(side);
    for (const auto& [key, slot] : queue) {
      links_[slot].previous = std::exchange(links_[sentinel].previous, slot);
      links_[slot].next = std::exchange(links_[links_[slot].previous].next, slot);
    }
    last_slots_[level] = queue.back().second;
  }
}

}  // namespace lomond
