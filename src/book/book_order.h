// The records of an order, in a book and in an image.
#pragma once

#include "lomond/types.h"

namespace lomond {

using LevelIndex = std::uint32_t;
// An index into the orders of a book, which reuses it as soon as the order is removed.
using OrderSlot = std::uint32_t;
// An index into the orders of an image: the book's slots at the start of the slice, then each order that it adds.
using OrderIndex = std::uint32_t;

// Each side is one circular list in price-time priority, whose sentinel is in slot get_side_index(side).
inline constexpr OrderSlot kFirstOrderSlot = 2;

struct alignas(32) BookOrder {
  TapeKey key = 0;  // Of the add or replace.
  std::uint64_t reference = 0;
  std::uint32_t price = 0;
  std::uint32_t shares = 0;  // 0 in a sentinel or a free slot.
  LevelIndex level = 0;      // Meaningful only in a book.
  OrderIndex next = 0;       // Meaningful only in an image.
};

// The values of an order after an event changed one of them.
struct OrderChange {
  std::uint32_t event_index;
  std::uint32_t shares;
  OrderIndex next;
};

// An event that left `shares` of its order in the book.
struct OrderReduction {
  std::uint32_t event_index = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t shares = 0;
};

}  // namespace lomond
