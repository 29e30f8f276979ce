// No expression draws two random numbers in an unspecified order, because the tape must not depend on the compiler.
#include "tape/generator/instrument_model.h"

#include <cmath>

namespace lomond::generator {
namespace {

constexpr std::array kSides{Side::kBuy, Side::kSell};
constexpr Price kStubBidPrice = 1;
constexpr Price kStubOfferPrice = 1'999'999'900;
constexpr Price kMaxSweepDistance = 10 * kCent;
constexpr double kDeepTickCount = 400;
// Below this, a side is replenished before anything else and is not swept.
constexpr std::size_t kMinNearOrderCount = 2;
// Each stale order delays the next step by this many messages, which bounds their share of the flow at any depth.
constexpr std::uint64_t kMessagesPerStaleOrder = 12;

// Cumulative probabilities of the kinds of ordinary flow. The remainder adds and deletes near orders.
constexpr double kHiddenTradeLimit = 0.009;
constexpr double kPartialCancelLimit = kHiddenTradeLimit + 0.015;
constexpr double kReplaceLimit = kPartialCancelLimit + 0.17;
constexpr double kFleetingAddLimit = kReplaceLimit + 0.17;
constexpr double kDeepFlowLimit = kFleetingAddLimit + 0.10;

constexpr Price move_away_from_inside(Side side, Price price, Price distance) {
  return side == Side::kBuy ? price - distance : price + distance;
}

}  // namespace

InstrumentModel::InstrumentModel(const InstrumentPlan& plan)
    : plan_(plan),
      random_(plan.seed),
      initial_bid_(20 * kDollar + draw_distance(18'000)),
      latent_bid_(initial_bid_),
      next_stale_side_(draw_side()) {}

void InstrumentModel::emit_message(const Slot& slot, Bytes& output) {
  slot_ = slot;
  output_ = &output;
  const char code = slot.instruction.code;
  switch (slot.instruction.action) {
    case Action::kOrderFlow:
      return emit_order_flow();
    case Action::kAfterHoursFlow:
      return emit_after_hours_flow();
    case Action::kSweepStart:
      // Most marketable orders anticipate the next step, so passive fills suffer adverse selection.
      swept_side_ = random_.draw_boolean(0.65) ? next_stale_side_ : get_opposite_side(next_stale_side_);
      [[fallthrough]];
    case Action::kSweepContinuation:
      return emit_sweep_execution();
    case Action::kImbalance:
      return emit_imbalance();
    case Action::kSystemEvent:
      return itch::append_system_event(output, get_key(), code);
    case Action::kListing:
      return itch::append_stock_directory(output, get_key(), plan_.locate, plan_.symbol);
    case Action::kTradingAction:
      is_trading_ = code == itch::kTrading;
      return itch::append_trading_action(output, get_key(), plan_.locate, plan_.symbol, code, is_trading_ ? "" : "T1");
    case Action::kCrossingOrder: {
      const bool has_more_bids =
          book_.get_pool(Side::kBuy, Pool::kCrossing).size() > book_.get_pool(Side::kSell, Pool::kCrossing).size();
      return emit_add(has_more_bids ? Side::kSell : Side::kBuy, Pool::kCrossing);
    }
    case Action::kCross:
      return emit_cross();
    case Action::kCrossExecution:
      return emit_cross_execution();
  }
}

void InstrumentModel::emit_order_flow() {
  for (const Side side : kSides) {
    if (book_.get_pool(side, Pool::kNear).size() < kMinNearOrderCount) return emit_add(side, Pool::kNear);
  }
  if (is_trading_) {
    const std::optional<Handle> stale_order = find_stale_order();
    if (!stale_order) {
      advance_random_walk();
    } else if (random_.draw_boolean(0.7)) {
      messages_until_step_ += kMessagesPerStaleOrder;
      if (random_.draw_boolean(0.12)) return emit_execution(*stale_order, book_.get_order(*stale_order).shares);
      return emit_delete(*stale_order);
    }
  }
  const Side side = draw_side();
  if (!book_.get_pool(side, Pool::kFleeting).empty()) return emit_delete(draw_handle(side, Pool::kFleeting));
  // Builds the book early in the day; emit_pool_flow() alone would approach its depth too slowly.
  for (const Pool pool : {Pool::kNear, Pool::kDeep}) {
    const bool is_shallow = static_cast<double>(book_.get_pool(side, pool).size()) + 8 < 0.97 * get_mean_count(pool);
    if (is_shallow && slot_.instruction.action == Action::kOrderFlow && random_.draw_boolean(0.5)) {
      return emit_add(side, pool);
    }
  }
  const double choice = random_.draw_fraction();
  if (choice < kHiddenTradeLimit && is_trading_) return emit_hidden_trade();
  if (choice < kPartialCancelLimit) return emit_partial_cancel(draw_handle(side, Pool::kNear));
  if (choice < kReplaceLimit) return emit_replace(draw_handle(side, Pool::kNear));
  if (choice < kFleetingAddLimit) return emit_add(side, Pool::kFleeting);
  emit_pool_flow(side, choice < kDeepFlowLimit ? Pool::kDeep : Pool::kNear);
}

// A birth-death process whose population reverts to its mean.
void InstrumentModel::emit_pool_flow(Side side, Pool pool) {
  const auto count = static_cast<double>(book_.get_pool(side, pool).size());
  if (random_.draw_fraction() * (count + get_mean_count(pool)) < count) return emit_delete(draw_handle(side, pool));
  emit_add(side, pool);
}

void InstrumentModel::emit_after_hours_flow() {
  const Side side = draw_side();
  if (book_.get_pool(side, Pool::kDeep).empty()) return emit_order_flow();
  emit_delete(draw_handle(side, Pool::kDeep));
}

void InstrumentModel::emit_sweep_execution() {
  const Price distance = get_front_distance(swept_side_);
  if (!is_trading_ || distance > kMaxSweepDistance ||
      book_.get_pool(swept_side_, Pool::kNear).size() < kMinNearOrderCount) {
    return emit_order_flow();
  }
  const Handle handle = *book_.find_front_order(swept_side_);
  const Order order = book_.get_order(handle);
  if (distance > 0) set_latent_price(swept_side_, order.price);
  const bool is_partial = !slot_.is_sweep_continued && random_.draw_boolean(0.7);
  emit_execution(handle, is_partial ? std::min(order.shares, draw_shares()) : order.shares);
}

// As at Nasdaq, it follows its executions. Undisplayed auction orders make up the smaller side.
void InstrumentModel::emit_cross() {
  const std::uint64_t shares = std::ranges::max(std::exchange(cross_shares_, {}));
  const auto price = static_cast<std::uint32_t>(shares == 0 ? latent_bid_ : cross_price_);
  itch::append_cross_trade(*output_, get_key(), plan_.locate, shares, plan_.symbol, price, get_match_number(),
                           slot_.instruction.code);
}

// A reopening executes the crossing orders. Any other cross executes the front bid.
void InstrumentModel::emit_cross_execution() {
  const std::optional<Handle> handle = find_cross_order();
  if (!handle) return emit_order_flow();
  const Order order = book_.get_order(*handle);
  if (std::ranges::max(cross_shares_) == 0) cross_price_ = order.pool == Pool::kCrossing ? latent_bid_ : order.price;
  cross_shares_[static_cast<std::size_t>(order.side)] += order.shares;
  itch::append_order_executed_with_price(*output_, get_key(), plan_.locate, order.reference, order.shares,
                                         get_match_number(),
                                         /*is_printable=*/false, static_cast<std::uint32_t>(cross_price_));
  book_.reduce_order(*handle, order.shares);
}

void InstrumentModel::emit_imbalance() {
  const std::uint64_t paired_shares = 100 * random_.draw_below(1000);
  const std::uint64_t imbalance_shares = draw_shares();
  itch::append_imbalance(*output_, get_key(), plan_.locate, paired_shares, imbalance_shares, draw_side(), plan_.symbol,
                         static_cast<std::uint32_t>(latent_bid_), slot_.instruction.code);
}

// Trades at the latent bid, midpoint or offer, but never through a displayed order. Requires a two-sided book.
void InstrumentModel::emit_hidden_trade() {
  const auto price = static_cast<std::uint32_t>(latent_bid_ + kCent / 2 * static_cast<Price>(random_.draw_below(3)));
  const std::uint32_t bid_price = book_.get_order(*book_.find_front_order(Side::kBuy)).price;
  const std::uint32_t ask_price = book_.get_order(*book_.find_front_order(Side::kSell)).price;
  itch::append_trade(*output_, get_key(), plan_.locate, draw_shares(), plan_.symbol,
                     std::clamp(price, bid_price, ask_price), get_match_number());
}

void InstrumentModel::emit_add(Side side, Pool pool) {
  const Order order = draw_order(side, pool);
  book_.add_order(order);
  if (pool == Pool::kDeep && random_.draw_boolean(0.12)) {
    itch::append_attributed_add_order(*output_, get_key(), plan_.locate, order.reference, side, order.shares,
                                      plan_.symbol, order.price, "SYNT");
  } else {
    itch::append_add_order(*output_, get_key(), plan_.locate, order.reference, side, order.shares, plan_.symbol,
                           order.price);
  }
}

void InstrumentModel::emit_replace(Handle handle) {
  const Order old_order = book_.get_order(handle);
  book_.reduce_order(handle, old_order.shares);
  const Order order = draw_order(old_order.side, old_order.pool);
  book_.add_order(order);
  itch::append_order_replace(*output_, get_key(), plan_.locate, old_order.reference, order.reference, order.shares,
                             order.price);
}

void InstrumentModel::emit_partial_cancel(Handle handle) {
  const Order order = book_.get_order(handle);
  if (order.shares == 1) return emit_delete(handle);
  const std::uint32_t shares = order.shares > 100 ? 100 : order.shares / 2;
  itch::append_order_cancel(*output_, get_key(), plan_.locate, order.reference, shares);
  book_.reduce_order(handle, shares);
}

void InstrumentModel::emit_delete(Handle handle) {
  const Order order = book_.get_order(handle);
  itch::append_order_delete(*output_, get_key(), plan_.locate, order.reference);
  book_.reduce_order(handle, order.shares);
}

void InstrumentModel::emit_execution(Handle handle, std::uint32_t shares) {
  const Order order = book_.get_order(handle);
  if (random_.draw_boolean(0.02)) {
    const auto improved_price = static_cast<std::uint32_t>(move_away_from_inside(order.side, order.price, -kCent / 2));
    itch::append_order_executed_with_price(*output_, get_key(), plan_.locate, order.reference, shares,
                                           get_match_number(),
                                           /*is_printable=*/true, improved_price);
  } else {
    itch::append_order_executed(*output_, get_key(), plan_.locate, order.reference, shares, get_match_number());
  }
  book_.reduce_order(handle, shares);
}

void InstrumentModel::advance_random_walk() {
  if (messages_until_step_ > 0) {
    --messages_until_step_;
    return;
  }
  set_latent_price(next_stale_side_,
                   move_away_from_inside(next_stale_side_, get_latent_price(next_stale_side_), kCent));
  messages_until_step_ = random_.draw_below(40 + static_cast<std::uint64_t>(plan_.near_order_count));
  if (random_.draw_boolean(0.45)) next_stale_side_ = get_opposite_side(next_stale_side_);
}

void InstrumentModel::set_latent_price(Side side, Price price) {
  const Price bid = side == Side::kBuy ? price : price - kCent;
  if (bid >= initial_bid_ / 2 && bid <= initial_bid_ * 2) latent_bid_ = bid;
}

Price InstrumentModel::get_front_distance(Side side) const {
  const std::optional<Handle> handle = book_.find_front_order(side);
  if (!handle) return kStubOfferPrice;
  const Price difference = book_.get_order(*handle).price - get_latent_price(side);
  return side == Side::kBuy ? -difference : difference;
}

std::optional<PooledBook::Handle> InstrumentModel::find_stale_order() const {
  for (const Side side : kSides) {
    if (get_front_distance(side) < 0) return book_.find_front_order(side);
  }
  return std::nullopt;
}

std::optional<PooledBook::Handle> InstrumentModel::find_cross_order() const {
  for (const Side side : kSides) {
    if (!book_.get_pool(side, Pool::kCrossing).empty()) return book_.get_pool(side, Pool::kCrossing).front();
  }
  return book_.find_front_order(Side::kBuy);
}

PooledBook::Handle InstrumentModel::draw_handle(Side side, Pool pool) {
  const std::span<const Handle> handles = book_.get_pool(side, pool);
  return handles[random_.draw_below(handles.size())];
}

PooledBook::Order InstrumentModel::draw_order(Side side, Pool pool) {
  // Unique without a shared counter, and wider than 32 bits. As at Nasdaq, the low 2 bits are constant per symbol.
  const std::uint64_t reference = (std::uint64_t{1} << 32) + 4 * slot_.message_index + plan_.locate % 4;
  return {reference, static_cast<std::uint32_t>(draw_price(side, pool)), draw_shares(), side, pool};
}

Price InstrumentModel::draw_price(Side side, Pool pool) {
  if (pool == Pool::kCrossing) return move_away_from_inside(side, get_latent_price(side), -kCent - draw_distance(10));
  Price distance = 0;
  if (pool == Pool::kDeep) {
    if (book_.get_pool(side, pool).size() > 20 && random_.draw_boolean(0.002)) {
      return side == Side::kBuy ? kStubBidPrice : kStubOfferPrice;
    }
    distance = kCent + draw_distance(std::min(kDeepTickCount, 20 + 2 * plan_.deep_order_count));
  } else if (get_front_distance(side) <= 0 || random_.draw_boolean(0.5)) {  // Otherwise it narrows a wide spread.
    distance = draw_distance(std::min(kDeepTickCount, 4 + std::sqrt(plan_.near_order_count)));
  }
  // Stays clear of stale and crossing orders on the other side.
  distance = std::max(distance, -get_front_distance(get_opposite_side(side)));
  return move_away_from_inside(side, get_latent_price(side), distance);
}

// Returns a whole number of ticks below tick_count; small distances are the most likely.
Price InstrumentModel::draw_distance(double tick_count) {
  const double limit = random_.draw_fraction() * tick_count;
  return kCent * static_cast<Price>(random_.draw_fraction() * limit);
}

std::uint32_t InstrumentModel::draw_shares() {
  const double choice = random_.draw_fraction();
  if (choice < 0.66) return 100;
  if (choice < 0.82) return static_cast<std::uint32_t>(1 + random_.draw_below(99));
  return static_cast<std::uint32_t>(100 * (2 + random_.draw_below(choice < 0.98 ? 4 : 49)));
}

}  // namespace lomond::generator
