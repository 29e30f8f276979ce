// The records of an order, in a book and in an image.
#pragma once

#include "lomond/types.h"

namespace lomond {

using OrderSlot = std::uint32_t;

// Each side is one circular list in price-time priority, whose sentinel is in slot get_side_index(side).
inline constexpr OrderSlot kFirstOrderSlot = 2;

struct BookOrder {
  TapeKey key = 0;  // Of the add or replace.
  std::uint64_t reference = 0;
  std::uint32_t price = 0;
  // A removed order keeps the values that these two had before the message that removed it.
  std::uint32_t shares = 0;
  OrderSlot next = 0;
  OrderSlot previous = 0;
};

// The values that an order had before an event changed one of them.
struct OrderChange {
  std::uint32_t event_index = 0;
  std::uint32_t shares = 0;
  OrderSlot next = 0;
};

}  // namespace lomond
