#include "venue/matcher.h"

#include "venue/tape_matcher.h"

namespace lomond {
namespace {

// An overlay comes from a session's checkpoint, so an invalid one must not stop an engine that other sessions share.
void validate_overlay(const BookHistory& history, const MatchRequest& request, const Overlay& overlay) {
  if (overlay.applied_event_count > history.get_last_version()) {
    throw Error("the overlay has applied_event_count={}, but stock locate {} has {} events in slice {}",
                overlay.applied_event_count, request.locate, history.get_last_version(), request.slice_index);
  }
  const OrderQueue& bids = overlay.sides[get_side_index(Side::kBuy)].orders;
  const OrderQueue& asks = overlay.sides[get_side_index(Side::kSell)].orders;
  if (!bids.empty() && !asks.empty() && bids.front().price >= asks.front().price) {
    throw Error("the overlay of stock locate {} has a bid at price={} and an ask at price={}", request.locate,
                bids.front().price, asks.front().price);
  }
}

// Also applies the session's commands.
class CommandMatcher : public TapeMatcher {
 public:
  using TapeMatcher::TapeMatcher;

  void apply_command(const MatchCommand& command) {
    LOMOND_CHECK(applied_time_ <= command.order.arrival_time && command.order.arrival_time <= request_.target_time,
                 "token {} has arrival_time={}, but applied_time={} and target_time={}", command.order.message.token,
                 command.order.arrival_time, applied_time_, request_.target_time);
    advance_time(command.order.arrival_time);
    cause_ = {command.order.arrival_time, ReportPhase::kInbound, command.inbound_index};
    is_hold_active_ = command.is_before_open;
    const OrderMessage& message = command.order.message;
    switch (message.action) {
      case OrderAction::kEnter:
        return enter_order(message);
      case OrderAction::kReplace:
        return replace_order(message, command.reject_reason);
      case OrderAction::kCancel:
        return cancel_order(message);
      case OrderAction::kModify:
        return modify_order(message, command.reject_reason);
    }
  }

 private:
  // The queue is nullptr unless the order is open.
  std::pair<OrderQueue*, OrderQueue::iterator> find_order(Token token) const {
    for (const Side side : kSides) {
      for (OrderQueue* queue : get_queues(side)) {
        const auto order = std::ranges::find(*queue, token, &RestingOrder::token);
        if (order != queue->end()) return {queue, order};
      }
    }
    const auto order = std::ranges::find(overlay_.cross_orders, token, &RestingOrder::token);
    return {order == overlay_.cross_orders.end() ? nullptr : &overlay_.cross_orders, order};
  }

  // Requires that `order` is not in the overlay.
  char find_reject_reason(const RestingOrder& order) const {
    const TapeKey last_key = get_last_key_at(cause_.time);
    if (is_half_cent_price(order.price) && !history_.has_half_cent_tick(last_key)) return reject_reason::kInvalidPrice;
    const char state = history_.get_trading_state(last_key);
    if (state == itch::kTrading) {
      if (history_.is_locked_or_crossed(overlay_.applied_event_count)) return reject_reason::kCrossedMarket;
    } else if ((state != itch::kPaused && state != itch::kQuotationOnly) || order.time_in_force == kImmediateOrCancel) {
      return reject_reason::kHalted;
    }
    if (overlay_.get_order_count() >= request_.max_open_orders) return reject_reason::kOpenOrderLimit;
    return exceeds_position_limit(order.get_side(), order.open_shares) ? reject_reason::kPositionLimit
                                                                       : reject_reason::kNone;
  }

  bool exceeds_position_limit(Side side, std::uint32_t added_shares) const {
    if (request_.max_position == 0) return false;
    Quantity exposure = added_shares + (side == Side::kBuy ? overlay_.position : -overlay_.position);
    for (const OrderQueue* queue : get_queues(side)) {
      for (const RestingOrder& order : *queue) exposure += order.open_shares;
    }
    for (const RestingOrder& order : overlay_.cross_orders)
      exposure += order.get_side() == side ? order.open_shares : 0;
    return exposure + request_.omitted_shares[get_side_index(side)] > request_.max_position;
  }

  RestingOrder create_order(const OrderMessage& message, char side_code, std::uint32_t filled_shares) const {
    return {.token = message.token,
            .arrival_time = cause_.time,
            .inbound_index = cause_.sequence,
            .price = message.price == kMarketPrice && side_code != 'B' ? 0 : message.price,
            .open_shares = message.shares - std::min(message.shares, filled_shares),
            .filled_shares = filled_shares,
            .time_in_force = is_cross_only(message.time_in_force) ? message.time_in_force
                                                                  : std::min(message.time_in_force, kSystemHours),
            .side_code = side_code,
            .is_post_only = message.display == 'P' || message.display == 'L'};
  }

  void enter_order(const OrderMessage& message) {
    RestingOrder order = create_order(message, message.side, 0);
    const bool is_too_late = is_cross_only(order.time_in_force) && cause_.time >= get_cross_time(request_, order);
    if (const char reason = is_too_late ? reject_reason::kCrossUnavailable : find_reject_reason(order);
        reason != reject_reason::kNone) {
      return add_report({.token = message.token}, {.type = ReportType::kRejected, .code = reason});
    }
    accept_order(order, message);
  }

  void replace_order(const OrderMessage& message, char reason) {
    const auto [queue, resting_order] = find_order(message.existing_token);
    if (queue == nullptr) return;
    RestingOrder old_order = *resting_order;
    is_hold_active_ |= queue == &get_held_orders(old_order.get_side());
    queue->erase(resting_order);
    RestingOrder order = create_order(message, old_order.side_code, old_order.filled_shares);
    if (is_cross_only(old_order.time_in_force)) order.time_in_force = old_order.time_in_force;
    if (reason == reject_reason::kNone && message.price == kMarketPrice && !is_cross_only(order.time_in_force))
      reason = reject_reason::kInvalidPrice;
    if (order.time_in_force == kDay && old_order.time_in_force != kDay && cause_.time >= get_close_time())
      reason = reject_reason::kClosed;
    if (reason == reject_reason::kNone) reason = find_reject_reason(order);
    if (reason != reject_reason::kNone) return cancel_shares(old_order, get_cancel_reason(reason));
    accept_order(order, message);
  }

  void cancel_order(const OrderMessage& message) {
    const auto [queue, order] = find_order(message.token);
    if (queue == nullptr) return;
    const std::uint32_t kept_shares = message.shares - std::min(message.shares, order->filled_shares);
    if (kept_shares >= order->open_shares) return;
    cancel_shares(*order, cancel_reason::kUserRequest, kept_shares);
    if (kept_shares == 0) queue->erase(order);
  }

  // The reply states the resulting order, also if the change is refused. `reason` refuses only an increase.
  void modify_order(const OrderMessage& message, char reason) {
    const auto [queue, resting_order] = find_order(message.token);
    if (queue == nullptr) return;
    RestingOrder order = *resting_order;
    const std::uint32_t shares = message.shares - std::min(message.shares, order.filled_shares);
    const std::string_view valid_sides = order.get_side() == Side::kBuy ? "B" : "STE";
    if (valid_sides.find(message.side) != std::string_view::npos &&
        (shares <= order.open_shares ||
         (reason == reject_reason::kNone && !exceeds_position_limit(order.get_side(), shares - order.open_shares)))) {
      order.side_code = message.side;
      order.open_shares = shares;
    }
    add_report(order, {.type = ReportType::kReplaced,
                       .previous_token = order.token,
                       .side = order.side_code,
                       .shares = order.open_shares});
    const bool is_increase = order.open_shares > resting_order->open_shares;
    if (is_increase) {
      order.arrival_time = cause_.time;
      order.inbound_index = cause_.sequence;
    }
    if (!is_final(order) && (is_increase || order.side_code != resting_order->side_code)) {
      order.was_above_bid = false;
      const TapeKey last_key = get_last_key_at(cause_.time);
      if (queue == &get_orders(Side::kSell) && !history_.is_halted(last_key))
        apply_price_test(order, overlay_.applied_event_count, last_key);
    }
    queue->erase(resting_order);
    if (is_final(order)) return;
    if (is_cross_only(order.time_in_force)) return insert_cross_order(order);
    insert_order(*queue, order);
  }

  // Acknowledges an Enter or a Replace, matches the order, and rests, holds or cancels the remainder.
  void accept_order(RestingOrder& order, const OrderMessage& message) {
    const bool is_replace = message.action == OrderAction::kReplace;
    add_report(order, {.type = is_replace ? ReportType::kReplaced : ReportType::kAccepted,
                       .previous_token = is_replace ? message.existing_token : 0,
                       .symbol = history_.get_symbol(),
                       .side = order.side_code,
                       .shares = order.open_shares,
                       .price = message.price,
                       .time_in_force = order.time_in_force,
                       .display = message.display,
                       .code = order.open_shares == 0 ? order_state::kDead : order_state::kLive});
    if (order.open_shares == 0) return;
    if (is_cross_only(order.time_in_force)) [[unlikely]] {
      return insert_cross_order(order);
    }
    for (const OrderQueue* queue : get_queues(get_opposite_side(order.get_side()))) {
      if (!queue->empty() && is_marketable(order, queue->front().price)) {
        return cancel_shares(order, cancel_reason::kSelfMatch);
      }
    }
    if (order.time_in_force == kDay && (is_hold_active_ || cause_.time >= get_close_time())) {
      insert_order(get_held_orders(order.get_side()), order);
      min_deadline_ = find_next_deadline();
      return;
    }
    const TapeKey last_key = get_last_key_at(cause_.time);
    if (!history_.is_halted(last_key)) {
      if (overlay_.resume_time != kNever && reaches_tape(order)) match_resting_orders(last_key);
      apply_price_test(order, overlay_.applied_event_count, last_key);
      if (!is_final(order)) take_liquidity(order, last_key);
    }
    if (order.open_shares == 0) return;
    if (order.time_in_force == kImmediateOrCancel) return cancel_shares(order, cancel_reason::kImmediateOrCancel);
    insert_order(get_orders(order.get_side()), order);
  }

  void insert_cross_order(const RestingOrder& order) {
    overlay_.cross_orders.push_back(order);
    min_deadline_ = std::min(min_deadline_, limit_to_slice(request_, get_cross_time(request_, order) + kMaxCrossDelay));
  }

  bool is_hold_active_ = false;  // The current command arrives before the open, or replaces a held order.
};

void forecast_reports(const BookHistory& history, const MatchRequest& request, MatchResult& result) {
  auto& [reports, end_time] = result.forecast;
  reports.clear();
  end_time = result.next_report_time;
  if (end_time > request.forecast_time) return;
  thread_local Overlay future_overlay;  // Keeps its buffers.
  future_overlay = result.overlay;
  TapeMatcher matcher(history, request, future_overlay, reports);
  while (end_time <= request.forecast_time && reports.size() < request.max_forecast_size) {
    matcher.advance_time(end_time);
    end_time = matcher.find_next_report_time();
  }
}

}  // namespace

void prefetch_request(ByteSpan partition_image, const MatchRequest& request) {
  for (const OverlaySide& side : request.overlay.sides) __builtin_prefetch(side.orders.data());
  BookHistory(partition_image, request.locate).prefetch_version(request.overlay.applied_event_count);
}

void match_orders(ByteSpan partition_image, MatchRequest& request, MatchResult& result) {
  result.overlay.take_state(request.overlay);
  result.reports.clear();
  const BookHistory history(partition_image, request.locate);
  validate_overlay(history, request, result.overlay);
  CommandMatcher matcher(history, request, result.overlay, result.reports);
  for (const MatchCommand& command : request.commands) matcher.apply_command(command);
  matcher.advance_time(request.target_time);
  matcher.update_consumed_orders();
  result.next_report_time = matcher.find_next_report_time();
  forecast_reports(history, request, result);
}

}  // namespace lomond
