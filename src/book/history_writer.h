// Keeps the queues of one OrderBook, and records their versions in the sections that BookHistory reads.
#pragma once

#include <memory>

#include "book/image_format.h"
#include "book/order_book.h"
#include "book/preload.h"

namespace lomond {

class HistoryWriter {
 public:
  // Applies `messages` to `book`, and writes the sections events, orders, change_offsets, changes and reductions.
  void write_history(OrderBook& book, MessageBatch messages, const InstrumentSections& sections,
                     std::span<std::uint8_t> image);
  // Required after the book has changed without this writer.
  void discard_queues() { links_.clear(); }

  // The book calls the remaining functions as it changes.
  void end_event() { ++event_index_; }

  void load_link(OrderSlot slot) const { load_cache_line(&links_[slot]); }
  void load_neighbours(OrderSlot slot) const {
    load_link(links_[slot].next);
    load_link(links_[slot].previous);
  }
  // Unless this is inlined early, g++ finds it free of side effects and removes the calls.
  [[gnu::always_inline]] void prefetch_output() const {
    constexpr std::size_t kEntriesAhead = 32;
    __builtin_prefetch(log_end_ + kEntriesAhead, 1);
    __builtin_prefetch(orders_ + order_count_ + kEntriesAhead, 1);
  }

  void add_level(LevelIndex level, LevelIndex next_better_level) {
    if (level == last_slots_.size()) last_slots_.emplace_back();
    last_slots_[level] = last_slots_[next_better_level];
  }

  [[gnu::always_inline]] void add_order(OrderSlot slot, const BookOrder& order) {
    if (slot == links_.size()) [[unlikely]] {
      links_.emplace_back();
    }
    const OrderSlot previous = std::exchange(last_slots_[order.level], slot);
    const OrderSlot next = std::exchange(links_[previous].next, slot);
    const OrderIndex index = order_count_++;
    links_[next].previous = slot;
    links_[slot] = {next, previous, index, order.shares};
    orders_[index] = {order.key, order.reference, order.price, order.shares, order.level, links_[next].index};
    log_change(links_[previous], index);
  }

  // order.shares is what remains.
  [[gnu::always_inline]] void reduce_order(OrderSlot slot, const BookOrder& order) {
    Link& link = links_[slot];
    link.shares = order.shares;
    *reductions_end_++ = {event_index_, order.shares};
    log_change(link, links_[link.next].index);
  }

  [[gnu::always_inline]] void remove_order(OrderSlot slot, LevelIndex level) {
    const OrderSlot previous = links_[slot].previous;
    const OrderSlot next = links_[slot].next;
    links_[previous].next = next;
    links_[next].previous = previous;
    // Arithmetic, because a branch on whether the order is last in its level is unpredictable.
    last_slots_[level] += (previous - slot) * static_cast<OrderSlot>(last_slots_[level] == slot);
    log_change(links_[previous], links_[next].index);
  }

 private:
  struct Link {
    OrderSlot next = 0;
    OrderSlot previous = 0;
    OrderIndex index = 0;
    std::uint32_t shares = 0;  // A copy, so that a change of `next` does not load the order.
  };

  struct LoggedChange {
    OrderIndex order_index;
    OrderChange change;
  };

  [[gnu::always_inline]] void log_change(const Link& link, OrderIndex next) {
    *log_end_++ = {link.index, {event_index_, link.shares, next}};
  }

  void build_queues(const OrderBook& book);

  std::vector<Link> links_;  // By slot.
  // By level: the predecessor of its next order. For a new level, that is the last order of the next better one.
  std::vector<OrderSlot> last_slots_;

  // Valid during write_history.
  BookOrder* orders_ = nullptr;
  LoggedChange* log_end_ = nullptr;
  OrderReduction* reductions_end_ = nullptr;
  OrderIndex order_count_ = 0;
  std::uint32_t event_index_ = 0;
};

}  // namespace lomond
