#include "runtime/depth_book.h"

#include "base/codec.h"

namespace lomond {

void DepthBook::apply_event(const MarketEvent& event) {
  if (event.removed_quantity > 0) {
    change_order(make_key(event.instrument_id, event.side, event.order_price), event.order_key,
                 -Quantity{event.removed_quantity});
  }
  if (event.type == MarketEventType::kAdd || event.type == MarketEventType::kReplace) {
    change_order(make_key(event.instrument_id, event.side, event.price), event.key, event.quantity);
  }
}

std::vector<PriceLevel> DepthBook::get_levels(InstrumentId instrument_id, Side side, std::size_t level_count) const {
  std::vector<PriceLevel> result;
  const auto end = levels_.lower_bound({instrument_id, side, INT64_MAX});
  for (auto level = levels_.lower_bound({instrument_id, side, INT64_MIN}); level != end && result.size() < level_count;
       ++level) {
    result.push_back({std::abs(level->first.rank), level->second.quantity});
  }
  return result;
}

Quantity DepthBook::get_quantity_before(const Order& order, Timestamp time) const {
  const auto level = levels_.find(make_key(order.instrument_id, order.side, order.price));
  if (level == levels_.end()) return 0;
  Quantity total = 0;
  for (const auto& [key, quantity] : level->second.orders) {
    if (get_key_time(key) > time) break;
    total += quantity;
  }
  return total;
}

Bytes DepthBook::save_state() const {
  Bytes state;
  for (const auto& [level_key, level] : levels_) {
    for (const auto& [order_key, quantity] : level.orders) Encoder(state).write(level_key, order_key, quantity);
  }
  return state;
}

void DepthBook::restore_state(ByteSpan state) {
  for (Decoder decoder(state); !decoder.is_at_end();) {
    const auto level_key = decoder.read<LevelKey>();
    const auto order_key = decoder.read<TapeKey>();
    change_order(level_key, order_key, decoder.read<Quantity>());
  }
}

void DepthBook::change_order(const LevelKey& level_key, TapeKey order_key, Quantity change) {
  const auto level = levels_.try_emplace(level_key).first;
  auto& [quantity, orders] = level->second;
  const auto order = orders.try_emplace(order_key).first;
  if ((order->second += change) == 0) orders.erase(order);
  if ((quantity += change) == 0) levels_.erase(level);
}

}  // namespace lomond
