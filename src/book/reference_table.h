// A hash table from order references to the locations of live orders.
#pragma once

#include <utility>
#include <vector>

#include "book/price_ladder.h"

namespace lomond {

using OrderSlot = std::uint32_t;

// Linear probing with backward-shift deletion. A lookup usually touches one cache line, which can be prefetched.
class ReferenceTable {
 public:
  struct Entry {
    std::uint64_t reference = 0;
    OrderSlot slot = 0;  // No order has slot 0.
    LevelIndex level = 0;

    bool is_empty() const { return slot == 0; }
  };

  void prefetch_entry(std::uint64_t reference) const { __builtin_prefetch(&entries_[get_home_index(reference)]); }

  // Returns the entry of `reference`, or an empty one. It is valid until the next insertion or erasure.
  Entry& find_entry(std::uint64_t reference) {
    for (std::size_t index = get_home_index(reference);; index = (index + 1) & get_mask()) {
      Entry& entry = entries_[index];
      if (entry.is_empty() || entry.reference == reference) return entry;
    }
  }

  // Returns an entry for the caller to fill, or nullptr if `reference` is present.
  Entry* insert_entry(std::uint64_t reference) {
    if (size_ * kMinEntriesPerOrder >= entries_.size()) [[unlikely]] {
      double_capacity();
    }
    Entry& entry = find_entry(reference);
    if (!entry.is_empty()) return nullptr;
    ++size_;
    return &entry;
  }

  void erase_entry(Entry& entry) {
    const std::size_t mask = get_mask();
    auto hole = static_cast<std::size_t>(&entry - entries_.data());
    for (std::size_t index = (hole + 1) & mask; !entries_[index].is_empty(); index = (index + 1) & mask) {
      if (((index - get_home_index(entries_[index].reference)) & mask) >= ((index - hole) & mask)) {
        entries_[hole] = entries_[index];
        hole = index;
      }
    }
    entries_[hole].slot = 0;
    --size_;
  }

 private:
  static constexpr std::size_t kMinEntriesPerOrder = 3;
  static constexpr int kInitialIndexBits = 4;

  std::size_t get_mask() const { return ~std::size_t{0} >> shift_; }
  // Takes the high bits of the product, because the low bits of real references are constant within an instrument.
  std::size_t get_home_index(std::uint64_t reference) const {
    return (reference ^ reference >> 32) * 0x9E3779B97F4A7C15 >> shift_;
  }

  [[gnu::noinline]] void double_capacity() {
    const std::vector<Entry> old_entries = std::exchange(entries_, std::vector<Entry>(2 * entries_.size()));
    --shift_;
    for (const Entry& entry : old_entries) {
      if (!entry.is_empty()) find_entry(entry.reference) = entry;
    }
  }

  std::vector<Entry> entries_ = std::vector<Entry>(1 << kInitialIndexBits);
  std::uint32_t size_ = 0;
  int shift_ = 64 - kInitialIndexBits;
};

}  // namespace lomond
