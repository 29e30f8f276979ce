#include "runtime/strategy/depth_book.h"

#include <utility>

#include "base/codec.h"

namespace lomond {
namespace {
constexpr std::size_t kMaxSpareLevelEntries = 16;
}  // namespace

void DepthBook::apply_event(const MarketEvent& event) {
  if (event.removed_quantity > 0) {
    const auto level = levels_.try_emplace(make_key(event.instrument_id, event.side, event.order_price)).first;
    level->second.remove_shares(event.order_key, event.removed_quantity);
    if (level->second.get_quantity() == 0) levels_.erase(level);
  }
  if (event.type == MarketEventType::kAdd || event.type == MarketEventType::kReplace) {
    levels_[make_key(event.instrument_id, event.side, event.price)].add_order(event.key, event.quantity);
  }
}

std::vector<PriceLevel> DepthBook::get_levels(InstrumentId instrument_id, Side side, std::size_t level_count) const {
  std::vector<PriceLevel> result;
  const auto end = levels_.lower_bound({instrument_id, side, INT64_MAX});
  for (auto level = levels_.lower_bound({instrument_id, side, INT64_MIN}); level != end && result.size() < level_count;
       ++level) {
    result.push_back({std::abs(level->first.rank), level->second.get_quantity()});
  }
  return result;
}

Quantity DepthBook::get_quantity_before(const Order& order, Timestamp time) const {
  const auto level = levels_.find(make_key(order.instrument_id, order.side, order.price));
  return level == levels_.end() ? 0 : level->second.sum_quantities(get_last_key_at(time));
}

Bytes DepthBook::save_state() const {
  Bytes state;
  for (const auto& [level_key, level] : levels_) {
    for (const Level::Entry& entry : level.get_entries()) {
      if (entry.quantity != 0) Encoder(state).write(level_key, entry.key, entry.quantity);
    }
  }
  return state;
}

void DepthBook::restore_state(ByteSpan state) {
  for (Decoder decoder(state); !decoder.is_at_end();) {
    const auto level_key = decoder.read<LevelKey>();
    const auto order_key = decoder.read<TapeKey>();
    levels_[level_key].add_order(order_key, decoder.read<Quantity>());
  }
}

void DepthBook::Level::add_order(TapeKey key, Quantity quantity) {
  const std::size_t number = entries_.size() + 1;
  Quantity partial_sum = quantity;
  for (std::size_t child = number - 1; child > (number & (number - 1)); child &= child - 1) {
    partial_sum += entries_[child - 1].partial_sum;
  }
  entries_.push_back({key, quantity, partial_sum});
  quantity_ += quantity;
  ++order_count_;
}

void DepthBook::Level::remove_shares(TapeKey key, Quantity quantity) {
  std::size_t number = count_entries(key);
  // Only a defective feed adapter loses an add. The input digests report that.
  if (number == 0 || entries_[number - 1].key != key) return;
  quantity_ -= quantity;
  entries_[number - 1].quantity -= quantity;
  if (entries_[number - 1].quantity == 0) --order_count_;
  for (; number <= entries_.size(); number += number & -number) entries_[number - 1].partial_sum -= quantity;
  if (entries_.size() <= 2 * order_count_ + kMaxSpareLevelEntries) return;
  const Level old_level = std::exchange(*this, {});
  entries_.reserve(old_level.entries_.size());
  for (const Entry& entry : old_level.entries_) {
    if (entry.quantity != 0) add_order(entry.key, entry.quantity);
  }
}

Quantity DepthBook::Level::sum_quantities(TapeKey last_key) const {
  Quantity total = 0;
  for (std::size_t number = count_entries(last_key); number != 0; number &= number - 1) {
    total += entries_[number - 1].partial_sum;
  }
  return total;
}

std::size_t DepthBook::Level::count_entries(TapeKey last_key) const {
  return std::ranges::upper_bound(entries_, last_key, {}, &Entry::key) - entries_.begin();
}

}  // namespace lomond
