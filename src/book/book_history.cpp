#include "book/book_history.h"

#include <ranges>

#include "base/error.h"
#include "book/event_rules.h"

namespace lomond {
namespace {

constexpr std::uint32_t kEventsPerBlock = 16;
constexpr std::size_t kKeysPerCacheLine = 8;
constexpr Priority kUnreachablePriority{.price_rank = std::numeric_limits<std::uint64_t>::max() - 1};

const InstrumentSections& get_indexed_sections(ByteSpan image, Locate locate) {
  const InstrumentSections* sections = find_instrument_sections(image, locate);
  if (sections == nullptr || get_image_header(image).has_book_index == 0) {
    throw Error("the partition image has no book index for stock locate {}", locate);
  }
  return *sections;
}

bool can_fill_either_side(const MarketEvent& event) {
  return event.type == MarketEventType::kHiddenTrade || event.type == MarketEventType::kAuctionTrade;
}

Side get_filled_side(const MarketEvent& event) {
  return static_cast<Side>(get_side_index(event.side) ^ static_cast<std::uint32_t>(is_order_added(event)));
}

// Returns the least price rank of an order on `side` that the event can fill, or more than any rank.
[[gnu::always_inline]] inline std::uint64_t get_min_fill_rank(Side side, const MarketEvent& event) {
  const bool is_execution = event.type == MarketEventType::kExecution;
  const bool is_one_sided = is_order_added(event) | is_execution | (event.type == MarketEventType::kPricedExecution);
  const bool can_fill =
      (is_one_sided & (get_filled_side(event) == side)) | static_cast<int>(can_fill_either_side(event));
  // Without branches: each condition is unpredictable.
  return (get_price_rank(side, event.price) & (std::uint64_t{is_execution} - 1)) | (std::uint64_t{can_fill} - 1);
}

}  // namespace

BookHistory::BookHistory(ByteSpan image, Locate locate)
    : image_(image), sections_(get_indexed_sections(image, locate)), events_(sections_.events.get_elements(image)) {}

std::span<const StatusMessage> BookHistory::get_statuses(TapeKey last_key) const {
  const std::span<const StatusMessage> statuses = sections_.statuses.get_elements(image_);
  const auto get_key = [](const StatusMessage& status) { return status.get_view().get_key(); };
  return {statuses.begin(), std::ranges::upper_bound(statuses, last_key, {}, get_key)};
}

const StatusMessage* BookHistory::find_status(char type, TapeKey last_key) const {
  for (const StatusMessage& status : std::views::reverse(get_statuses(last_key))) {
    if (status.get_view().get_type() == type) return &status;
  }
  return nullptr;
}

char BookHistory::find_trading_state(TapeKey last_key) const {
  TradingState state;
  for (const char type : {itch::kTradingAction, itch::kOperationalHalt}) {
    if (const StatusMessage* status = find_status(type, last_key)) state.apply_message(status->get_view());
  }
  return state.get_code();
}

bool BookHistory::is_short_sale_restricted(TapeKey last_key) const {
  if (sections_.has_short_sale_restriction == 0) return false;
  const StatusMessage* status = find_status(itch::kShortSaleRestriction, last_key);
  return status != nullptr && status->is_short_sale_restriction();
}

bool BookHistory::confirm_resumption(std::uint32_t event_index) const {
  const TapeKey key = events_[event_index].key;
  return (is_locked_or_crossed(event_index) || is_halted(key - 1)) && !is_locked_or_crossed(event_index + 1) &&
         !is_halted(key);
}

std::vector<CrossExecution> BookHistory::find_cross_executions(std::uint32_t cross_index, Side side) const {
  const MarketEvent& cross = events_[cross_index];
  const Timestamp start_time = cross.get_exchange_timestamp() - kMaxCrossDelay;
  std::vector<CrossExecution> executions;
  std::uint32_t index = cross_index;
  for (; index > 0; --index) {
    const MarketEvent& event = events_[index - 1];
    if (event.type == MarketEventType::kAuctionTrade || event.get_exchange_timestamp() < start_time) break;
    if (event.type == MarketEventType::kAuctionExecution) executions.push_back(make_cross_execution(event));
  }
  if (index == 0) std::ranges::copy(sections_.cross_executions.get_elements(image_), std::back_inserter(executions));
  std::erase_if(executions, [&](const CrossExecution& execution) {
    return execution.side_index != get_side_index(side) || execution.price != cross.price ||
           get_key_time(execution.key) < start_time;
  });
  return executions;
}

std::uint32_t BookHistory::find_cross(std::uint32_t first_index) const {
  const std::span<const std::uint32_t> indices = sections_.cross_indices.get_elements(image_);
  const auto position = std::ranges::lower_bound(indices, first_index);
  return position == indices.end() ? get_last_version() : *position;
}

// The initial orders are unsorted, but their keys are less than those of the added orders, which ascend.
OrderIndex BookHistory::find_added_order(TapeKey key) const {
  const std::span<const BookOrder> orders = get_orders();
  return static_cast<OrderIndex>(std::ranges::lower_bound(orders, key, {}, &BookOrder::key) - orders.begin());
}

std::uint32_t BookHistory::get_remaining_shares(std::uint32_t event_index) const {
  const std::span<const OrderReduction> reductions = sections_.reductions.get_elements(image_);
  const auto position = std::ranges::lower_bound(reductions, event_index, {}, &OrderReduction::event_index);
  return position != reductions.end() && position->event_index == event_index ? position->shares : 0;
}

void BookHistory::prefetch_version(BookVersion version) const {
  if (events_.empty()) return;
  const std::uint32_t index = std::min(version, get_last_version() - 1);
  __builtin_prefetch(&events_[index]);
  __builtin_prefetch(&sections_.keys.get_elements(image_)[index]);
  const std::span<const SideThresholds> tree = sections_.threshold_tree.get_elements(image_);
  __builtin_prefetch(&tree[1]);
  __builtin_prefetch(&tree[std::min(tree.size() / 2 + version / kEventsPerBlock, tree.size() - 1)]);
}

BookOrder BookHistory::get_order(OrderIndex index, BookVersion version) const {
  BookOrder order = sections_.orders.get_elements(image_)[index];
  const std::span<const std::uint32_t> offsets = sections_.change_offsets.get_elements(image_);
  const auto changes = sections_.changes.get_elements(image_).first(offsets[index + 1]).subspan(offsets[index]);
  auto later_change = changes.begin();
  if (index < kFirstOrderSlot) {
    later_change += sections_.front_changes.get_elements(image_)[version / kEventsPerBlock][index];
    while (later_change != changes.end() && later_change->event_index < version) ++later_change;
  } else {
    later_change = std::ranges::lower_bound(changes, version, {}, &OrderChange::event_index);
  }
  if (later_change != changes.begin()) {
    order.shares = std::prev(later_change)->shares;
    order.next = std::prev(later_change)->next;
  }
  return order;
}

const BookOrder& BookHistory::get_first_order(Side side, BookVersion version) const {
  return sections_.orders.get_elements(image_)[get_order(get_side_index(side), version).next];
}

BookVersion BookHistory::find_version(TapeKey last_key, BookVersion min_version) const {
  const std::span<const TapeKey> keys = sections_.keys.get_elements(image_);
  std::size_t version = min_version;
  std::size_t size = kKeysPerCacheLine;
  for (; version + size < keys.size() && keys[version + size - 1] <= last_key; size *= 4) version += size;
  size = std::min(size, keys.size() - version);
  if (size == 0) return min_version;
  // Without branches, because each comparison is unpredictable. Both candidates of the next one load meanwhile.
  for (; size > 1; size -= size / 2) {
    __builtin_prefetch(&keys[version + size / 4]);
    __builtin_prefetch(&keys[version + size / 2 + size / 4]);
    version += size / 2 * static_cast<std::size_t>(keys[version + size / 2] <= last_key);
  }
  return static_cast<BookVersion>(version + (keys[version] <= last_key));
}

// Returns the lesser of the threshold and `limit`. Most events reach the limit before any costly lookup.
inline Priority BookHistory::get_fill_threshold(Side side, std::uint32_t event_index, Priority limit) const {
  const MarketEvent& event = events_[event_index];
  if (resumes_trading(event_index)) [[unlikely]] {
    const std::uint32_t price = get_best_price(get_opposite_side(side), event_index + 1);
    return price == 0 ? limit : std::min(limit, get_priority(side, price, kNever));
  }
  const Priority price_threshold{get_min_fill_rank(side, event), -kNever};
  if (price_threshold.price_rank > limit.price_rank) return limit;
  // The front of the queue is at or ahead of an executed order, and finding it costs several cache misses.
  if (event.type == MarketEventType::kExecution &&
      get_priority(side, event.order_price, get_key_time(event.order_key)) >= limit) {
    return limit;
  }
  if (!is_order_added(event) && !has_traded_shares(event)) return limit;
  if (event.type == MarketEventType::kAuctionTrade) return price_threshold;
  if (is_locked_or_crossed(event_index) || is_halted(event.key)) return limit;

  const std::uint32_t best_price = get_best_price(side, event_index);
  if (best_price == 0 || get_price_rank(side, best_price) < price_threshold.price_rank) return price_threshold;
  if (get_price_rank(side, best_price) > limit.price_rank) return limit;
  return std::min(limit, get_priority(side, best_price, get_key_time(get_first_order(side, event_index).key)));
}

// Node 1 is the root, node n has the children 2n and 2n + 1, and the second half of the array holds the blocks.
std::size_t BookHistory::get_threshold_tree_size(std::size_t event_count) {
  return event_count == 0 ? 0 : 2 * std::bit_ceil((event_count + kEventsPerBlock - 1) / kEventsPerBlock);
}

std::size_t BookHistory::get_front_change_count(std::size_t event_count) { return event_count / kEventsPerBlock + 1; }

void BookHistory::write_front_changes(std::span<SideChangeIndices> blocks) const {
  const std::span<const std::uint32_t> offsets = sections_.change_offsets.get_elements(image_);
  const std::span<const OrderChange> changes = sections_.changes.get_elements(image_);
  std::ranges::fill(blocks, SideChangeIndices{});
  for (const std::size_t side : {0, 1}) {
    for (const OrderChange& change : changes.first(offsets[side + 1]).subspan(offsets[side])) {
      const std::size_t next_block = change.event_index / kEventsPerBlock + 1;
      if (next_block < blocks.size()) ++blocks[next_block][side];
    }
    for (std::size_t block = 1; block < blocks.size(); ++block) blocks[block][side] += blocks[block - 1][side];
  }
}

// Half of all events are passive adds, which neither find nor leave the book locked, crossed or halted. Their threshold
// is their price, so a loop without branches takes their minimum and leaves few events for the general rule.
SideThresholds BookHistory::compute_block_thresholds(std::uint32_t first_index) const {
  const bool has_halt = sections_.has_halt != 0;
  std::uint32_t max_bid_price = 0;
  std::uint32_t max_negated_ask_price = 0;
  std::uint32_t remaining_events = 0;  // Bit n stands for event first_index + n.
  bool was_open = !is_locked_or_crossed(first_index);
  const std::uint32_t event_count = std::min(kEventsPerBlock, get_last_version() - first_index);
  for (std::uint32_t offset = 0; offset < event_count; ++offset) {
    const MarketEvent& event = events_[first_index + offset];
    const bool is_open = !are_locked_or_crossed(event.bid_price, event.ask_price);
    const bool is_passive = is_order_added(event) & was_open & is_open & !has_halt;
    const bool has_no_threshold = (event.type == MarketEventType::kCancel) & was_open;
    was_open = is_open;
    const std::uint32_t price = event.price & -static_cast<std::uint32_t>(is_passive);
    const std::uint32_t ask_price = price & -get_side_index(event.side);
    max_bid_price = std::max(max_bid_price, price - ask_price);
    max_negated_ask_price = std::max(max_negated_ask_price, -ask_price);
    remaining_events |= static_cast<std::uint32_t>(!is_passive & !has_no_threshold) << offset;
  }

  const auto get_price_threshold = [](Side side, std::uint32_t price) {
    return price == 0 ? kUnreachablePriority : get_priority(side, price, kNever);
  };
  SideThresholds thresholds{get_price_threshold(Side::kBuy, -max_negated_ask_price),
                            get_price_threshold(Side::kSell, max_bid_price)};
  for (; remaining_events != 0; remaining_events &= remaining_events - 1) {
    const std::uint32_t index = first_index + std::countr_zero(remaining_events);
    const auto lower_threshold = [&](Side side) {
      Priority& minimum = thresholds[get_side_index(side)];
      minimum = get_fill_threshold(side, index, minimum);
    };
    const Side side = get_filled_side(events_[index]);
    lower_threshold(side);
    if (can_fill_either_side(events_[index]) || resumes_trading(index)) lower_threshold(get_opposite_side(side));
  }
  return thresholds;
}

void BookHistory::write_threshold_tree(std::span<SideThresholds> tree) const {
  std::ranges::fill(tree, SideThresholds{kUnreachablePriority, kUnreachablePriority});
  const std::size_t first_leaf = tree.size() / 2;
  for (std::uint32_t index = 0; index < events_.size(); index += kEventsPerBlock) {
    tree[first_leaf + index / kEventsPerBlock] = compute_block_thresholds(index);
  }
  for (std::size_t node = first_leaf; node-- > 1;) {
    for (const std::size_t side : {0, 1}) tree[node][side] = std::min(tree[2 * node][side], tree[2 * node + 1][side]);
  }
}

bool BookHistory::is_fill_event(Side side, Priority priority, std::uint32_t event_index) const {
  return get_fill_threshold(side, event_index, priority) < priority;
}

// The loop has no branch on an event, so its cache misses overlap.
inline std::uint32_t BookHistory::find_candidates(Side side, Priority priority, std::uint32_t first_index,
                                                  std::uint32_t end_index) const {
  std::uint32_t mask = is_locked_or_crossed(first_index);
  for (std::uint32_t offset = 0; offset < end_index - first_index; ++offset) {
    const MarketEvent& event = events_[first_index + offset];
    const bool is_candidate =
        (get_min_fill_rank(side, event) <= priority.price_rank) | (event.type == MarketEventType::kTradingAction);
    const std::uint32_t is_next_candidate = are_locked_or_crossed(event.bid_price, event.ask_price);
    mask |= (is_next_candidate << 1 | is_candidate) << offset;
  }
  return mask & ((1U << (end_index - first_index)) - 1);
}

std::uint32_t BookHistory::find_fill_event(Side side, Priority priority, std::uint32_t first_index) const {
  const std::span<const SideThresholds> tree = sections_.threshold_tree.get_elements(image_);
  const std::size_t first_leaf = tree.size() / 2;
  const auto has_fill = [&](std::size_t node) { return tree[node][get_side_index(side)] < priority; };
  for (std::uint32_t index = first_index; index < events_.size() && has_fill(1);) {
    std::size_t node = first_leaf + index / kEventsPerBlock;
    while (!has_fill(node)) {
      ++node;
      node >>= std::countr_zero(node);  // The largest subtree that starts where the previous one ends.
      if (node == 1) return get_last_version();
    }
    while (node < first_leaf) node = has_fill(2 * node) ? 2 * node : 2 * node + 1;

    const auto block_begin = static_cast<std::uint32_t>(node - first_leaf) * kEventsPerBlock;
    const std::uint32_t block_end = std::min(block_begin + kEventsPerBlock, get_last_version());
    index = std::max(index, block_begin);
    __builtin_prefetch(&sections_.front_changes.get_elements(image_)[node - first_leaf]);
    for (std::uint32_t mask = find_candidates(side, priority, index, block_end); mask != 0; mask &= mask - 1) {
      if (is_fill_event(side, priority, index + std::countr_zero(mask))) return index + std::countr_zero(mask);
    }
    index = block_end;
  }
  return get_last_version();
}

}  // namespace lomond
