#include "book/history_writer.h"

#include <numeric>

#include "base/error.h"

namespace lomond {

void HistoryWriter::write_history(OrderBook& book, MessageBatch messages, const InstrumentSections& sections,
                                  std::span<std::uint8_t> image) {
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

void HistoryWriter::build_queues(const OrderBook& book) {
  const std::span<const BookOrder> orders = book.get_orders();
  links_.resize(orders.size());
  last_slots_.resize(book.get_level_capacity());
  for (const Side side : {Side::kBuy, Side::kSell}) {
    std::vector<std::tuple<PriceRank, TapeKey, OrderSlot>> queue;
    for (OrderSlot slot = 0; slot < orders.size(); ++slot) {
      const BookOrder& order = orders[slot];
      if (order.shares != 0 && book.get_side(order) == side) {
        queue.emplace_back(~get_price_rank(side, order.price), order.key, slot);
      }
    }
    std::ranges::sort(queue);

    const OrderSlot sentinel = get_side_index(side);
    links_[sentinel] = {.next = sentinel, .previous = sentinel};
    last_slots_[sentinel] = sentinel;
    for (const auto& [inverted_rank, key, slot] : queue) {
      const OrderSlot previous = std::exchange(links_[sentinel].previous, slot);
      links_[previous].next = slot;
      links_[slot] = {.next = sentinel, .previous = previous, .shares = orders[slot].shares};
      last_slots_[orders[slot].level] = slot;
    }
  }
}

}  // namespace lomond
