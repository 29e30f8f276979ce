#include "book/history_writer.h"

#include <bit>

#include "base/error.h"

namespace lomond {

// Most orders of a book do not change in a slice. They cost one memcpy, and no other loop visits them.
void HistoryWriter::write_history(OrderBook& book, MessageBatch messages, const InstrumentSections& sections,
                                  std::span<std::uint8_t> image) {
  if (links_.empty()) build_queues(book);
  orders_ = sections.orders.get_elements(image).data();
  order_count_ = static_cast<OrderIndex>(book.get_orders().size());
  std::ranges::copy(book.get_orders(), orders_);

  const auto log = std::make_unique_for_overwrite<LoggedChange[]>(sections.changes.count);
  const auto first_changes = std::make_unique_for_overwrite<std::uint32_t[]>(sections.orders.count);
  std::vector<std::uint64_t> changed_slots((sections.orders.count + 63) / 64);
  const std::span<OrderReduction> reductions = sections.reductions.get_elements(image);
  const std::span<std::uint32_t> offsets = sections.change_offsets.get_elements(image);
  std::ranges::fill(reductions, OrderReduction{});
  log_end_ = log.get();
  first_changes_ = first_changes.get();
  changed_slots_ = changed_slots.data();
  reductions_end_ = reductions.data();
  change_offsets_ = offsets.data();
  event_index_ = list_count_ = listed_change_count_ = 0;
  book.apply_messages(messages, sections.events.get_elements(image).data(), *this);

  for (std::size_t word_index = 0; word_index < changed_slots.size(); ++word_index) {
    for (std::uint64_t word = changed_slots[word_index]; word != 0; word &= word - 1) {
      const auto slot = static_cast<OrderSlot>(64 * word_index + std::countr_zero(word));
      Link& link = links_[slot];
      if (link.change_count != 0) add_change_list(link);
      link.index = slot;
      book.set_next_order(slot, link.next);
    }
  }
  const std::span<const LoggedChange> entries(log.get(), log_end_);
  LOMOND_CHECK(order_count_ == sections.orders.count && entries.size() == sections.changes.count &&
                   listed_change_count_ == entries.size(),
               "a history has {} orders and {} changes, of which {} are listed; expected {} and {}", order_count_,
               entries.size(), listed_change_count_, sections.orders.count, sections.changes.count);
  std::ranges::fill(offsets.subspan(list_count_), listed_change_count_);
  const std::span<OrderChange> changes = sections.changes.get_elements(image);
  for (const LoggedChange& entry : entries) changes[first_changes[entry.order_index] + entry.list_index] = entry.change;
}

void HistoryWriter::build_queues(OrderBook& book) {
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
  for (OrderSlot slot = 0; slot < orders.size(); ++slot) {
    links_[slot].index = slot;
    book.set_next_order(slot, links_[slot].next);
  }
}

}  // namespace lomond
