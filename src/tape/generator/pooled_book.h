// The generator's order book: price-time queues, and pools from which a random order is drawn in constant time.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lomond/types.h"

namespace lomond::generator {

// Orders in one pool have the same lifetime distribution.
enum class Pool : std::uint8_t {
  kFleeting,  // Cancelled within a few of the instrument's messages.
  kNear,      // Close to the inside, for about a second.
  kDeep,      // Far from the inside, for minutes or hours.
  kCrossing,  // Crosses the book during a halt and executes in the reopening.
};

class PooledBook {
 public:
  using Handle = std::uint32_t;

  struct Order {
    std::uint64_t reference = 0;
    std::uint32_t price = 0;
    std::uint32_t shares = 0;
    Side side = Side::kBuy;
    Pool pool = Pool::kNear;
  };

  void add_order(const Order& order);
  // Removes the order when it has no shares left.
  void reduce_order(Handle handle, std::uint32_t shares);

  Order get_order(Handle handle) const { return nodes_[handle].order; }
  std::span<const Handle> get_pool(Side side, Pool pool) const { return pools_[get_pool_index(side, pool)]; }
  // Returns the oldest order at the best price.
  std::optional<Handle> find_front_order(Side side) const {
    const std::vector<Level>& levels = levels_[static_cast<std::size_t>(side)];
    return levels.empty() ? std::nullopt : std::optional(levels.back().head);
  }

 private:
  static constexpr Handle kNoHandle = std::numeric_limits<Handle>::max();

  struct Node {
    Order order;
    Handle previous = kNoHandle;
    Handle next = kNoHandle;
    std::uint32_t index_in_pool = 0;
  };

  struct Level {
    std::uint32_t priority = 0;  // Greater for a better price, on either side.
    Handle head = kNoHandle;
    Handle tail = kNoHandle;
  };

  static std::size_t get_pool_index(Side side, Pool pool) {
    return 2 * static_cast<std::size_t>(pool) + static_cast<std::size_t>(side);
  }
  std::vector<Level>::iterator find_or_insert_level(const Order& order);
  void unlink_node(const Node& node);

  std::vector<Node> nodes_;
  std::vector<Handle> free_handles_;
  std::array<std::vector<Level>, 2> levels_;  // By side, in ascending priority.
  std::array<std::vector<Handle>, 8> pools_;
};

}  // namespace lomond::generator
