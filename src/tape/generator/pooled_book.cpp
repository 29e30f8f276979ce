#include "tape/generator/pooled_book.h"

namespace lomond::generator {

void PooledBook::add_order(const Order& order) {
  if (free_handles_.empty()) {
    free_handles_.push_back(static_cast<Handle>(nodes_.size()));
    nodes_.emplace_back();
  }
  const Handle handle = free_handles_.back();
  free_handles_.pop_back();
  std::vector<Handle>& pool = pools_[get_pool_index(order.side, order.pool)];
  Level& level = *find_or_insert_level(order);
  nodes_[handle] = {order, level.tail, kNoHandle, static_cast<std::uint32_t>(pool.size())};
  (level.tail == kNoHandle ? level.head : nodes_[level.tail].next) = handle;
  level.tail = handle;
  pool.push_back(handle);
}

void PooledBook::reduce_order(Handle handle, std::uint32_t shares) {
  Node& node = nodes_[handle];
  node.order.shares -= shares;
  if (node.order.shares > 0) return;
  unlink_node(node);
  std::vector<Handle>& pool = pools_[get_pool_index(node.order.side, node.order.pool)];
  nodes_[pool.back()].index_in_pool = node.index_in_pool;
  pool[node.index_in_pool] = pool.back();
  pool.pop_back();
  free_handles_.push_back(handle);
}

std::vector<PooledBook::Level>::iterator PooledBook::find_or_insert_level(const Order& order) {
  std::vector<Level>& levels = levels_[static_cast<std::size_t>(order.side)];
  const std::uint32_t priority = order.side == Side::kBuy ? order.price : ~order.price;
  const auto level = std::ranges::lower_bound(levels, priority, {}, &Level::priority);
  return level != levels.end() && level->priority == priority ? level : levels.insert(level, Level{priority});
}

void PooledBook::unlink_node(const Node& node) {
  if (node.previous != kNoHandle) nodes_[node.previous].next = node.next;
  if (node.next != kNoHandle) nodes_[node.next].previous = node.previous;
  if (node.previous != kNoHandle && node.next != kNoHandle) return;
  const auto level = find_or_insert_level(node.order);
  if (node.previous == kNoHandle) level->head = node.next;
  if (node.next == kNoHandle) level->tail = node.previous;
  if (level->head == kNoHandle) levels_[static_cast<std::size_t>(node.order.side)].erase(level);
}

}  // namespace lomond::generator
