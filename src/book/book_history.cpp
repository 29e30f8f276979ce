#include "book/book_history.h"

#include <ranges>

#include "base/error.h"
#include "book/event_rules.h"

namespace lomond {
namespace {

constexpr std::uint32_t kEventsPerBlock = 16;
constexpr Priority kUnreachablePriority{.price_rank = std::numeric_limits<std::uint64_t>::max()};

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
  // The event before the version has its best prices, and the others are the first probes of find_version.
  for (const std::uint32_t index : {version - 1, version, version + 1, version + 2}) {
    __builtin_prefetch(&events_[std::min(index, get_last_version() - 1)]);
  }
  const std::span<const SideThresholds> tree = sections_.threshold_tree.get_elements(image_);
  __builtin_prefetch(&tree[1]);
  __builtin_prefetch(&tree[std::min(tree.size() / 2 + version / kEventsPerBlock, tree.size() - 1)]);
}

BookOrder BookHistory::get_order(OrderIndex index, BookVersion version) const {
  BookOrder order = sections_.orders.get_elements(image_)[index];
  const std::span<const std::uint32_t> offsets = sections_.change_offsets.get_elements(image_);
  const auto changes = sections_.changes.get_elements(image_).first(offsets[index + 1]).subspan(offsets[index]);
  const auto later_change = std::ranges::lower_bound(changes, version, {}, &OrderChange::event_index);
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
  std::span<const MarketEvent> range = events_.subspan(min_version);
  std::size_t step = 1;
  for (; step < range.size() && range[step - 1].key <= last_key; step *= 2) range = range.subspan(step);
  range = range.first(std::min(step, range.size()));
  const auto position = std::ranges::upper_bound(range, last_key, {}, &MarketEvent::key);
  return static_cast<BookVersion>(std::to_address(position) - events_.data());
}

// Returns the lesser of the threshold and `limit`. Most events reach the limit before any costly lookup.
inline Priority BookHistory::get_fill_threshold(Side side, std::uint32_t event_index, Priority limit) const {
  const MarketEvent& event = events_[event_index];
  if (resumes_trading(event_index)) [[unlikely]] {
    const std::uint32_t price = get_best_price(get_opposite_side(side), event_index + 1);
    return price == 0 ? limit : std::min(limit, get_priority(side, price, kNever));
  }
  const bool is_execution = event.type == MarketEventType::kExecution;
  const bool is_one_sided = is_order_added(event) | is_execution | (event.type == MarketEventType::kPricedExecution);
  const bool can_fill =
      (is_one_sided & (get_filled_side(event) == side)) | static_cast<int>(can_fill_either_side(event));
  const Priority price_threshold{is_execution ? 0 : get_price_rank(side, event.price), -kNever};
  // One branch for all conditions: each alone is unpredictable.
  if (!(can_fill & (price_threshold.price_rank <= limit.price_rank))) return limit;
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
    for (index = std::max(index, block_begin); index < block_end; ++index) {
      if (is_fill_event(side, priority, index)) return index;
    }
  }
  return get_last_version();
}

}  // namespace lomond
