// Finds the slots of a book's live orders by their references.
#pragma once

#include <algorithm>

#include "book/reference_table.h"

namespace lomond {

// Most orders leave a book soon after they enter, while most of its orders rest for long. References normally ascend,
// so those above a bound are in a table that is small enough to stay in the cache. When it is full, they move to the
// large table and the bound rises. `orders` are the book's orders by slot.
class OrderDirectory {
 public:
  using Position = ReferenceTable::Position;

  // No order so far has had a greater one.
  std::uint64_t get_max_reference() const { return max_reference_; }
  std::span<const std::byte> get_recent_memory() const { return tables_[kRecent].get_memory(); }

  // The next two are as in ReferenceTable.
  OrderSlot predict_slot(std::uint64_t reference) const {
    return tables_[is_recent(reference)].predict_slot(reference);
  }
  [[gnu::always_inline]] Position find_order(std::uint64_t reference, const BookOrder* orders) const {
    return tables_[is_recent(reference)].find_order(reference, orders);
  }

  // Required whenever `orders` has grown by one.
  void reserve_slots(std::span<const BookOrder> orders) { tables_[kOld].reserve_slots(orders); }

  // Returns false if `reference` is present.
  [[gnu::always_inline]] bool insert_order(std::uint64_t reference, OrderSlot slot, const BookOrder* orders) {
    if (recent_vacancy_count_ == 0) [[unlikely]] {
      move_recent_orders(orders);
    }
    if (reference > max_reference_) [[likely]] {
      max_reference_ = reference;
      --recent_vacancy_count_;
      tables_[kRecent].insert_order(reference, slot);
      return true;
    }
    if (find_order(reference, orders).slot != ReferenceTable::kNoSlot) return false;
    recent_vacancy_count_ -= is_recent(reference);
    tables_[is_recent(reference)].insert_order(reference, slot);
    return true;
  }

  [[gnu::always_inline]] void erase_order(std::uint64_t reference, Position position) {
    recent_vacancy_count_ += is_recent(reference);
    tables_[is_recent(reference)].erase_order(reference, position);
  }

 private:
  static constexpr std::size_t kOld = 0;
  static constexpr std::size_t kRecent = 1;
  static constexpr std::size_t kSizeRatio = 16;
  // A book that fits in this many buckets keeps all its orders among the recent ones.
  static constexpr std::size_t kSmallBucketCount = 128;

  std::size_t is_recent(std::uint64_t reference) const { return reference > max_old_reference_ ? 1 : 0; }

  [[gnu::noinline]] void move_recent_orders(const BookOrder* orders) {
    const std::size_t old_count = tables_[kOld].get_bucket_count();
    const std::size_t bucket_count = std::max(old_count / kSizeRatio, std::min(2 * old_count, kSmallBucketCount));
    tables_[kOld].insert_orders(tables_[kRecent], orders);
    tables_[kRecent].reset_buckets(bucket_count);
    recent_vacancy_count_ = tables_[kRecent].get_capacity();
    max_old_reference_ = max_reference_;
  }

  std::array<ReferenceTable, 2> tables_{ReferenceTable(2), ReferenceTable(2)};
  std::uint64_t max_old_reference_ = 0;
  std::uint64_t max_reference_ = 0;
  std::size_t recent_vacancy_count_ = 0;
};

}  // namespace lomond
