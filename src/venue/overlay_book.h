// The operations on one session's orders that both the tape and the session's commands cause.
#pragma once

#include "venue/consumed_orders.h"
#include "venue/order_rules.h"

namespace lomond {

// Updates `overlay` in place, and appends a report for each change.
class OverlayBook {
 protected:
  static constexpr std::array kSides{Side::kBuy, Side::kSell};

  // The part of the merge key that the reports of one tape message, expiry time or command share.
  struct Cause {
    Timestamp time = 0;
    ReportPhase phase = ReportPhase::kTape;
    std::uint32_t sequence = 0;
  };

  OverlayBook(const BookHistory& history, const MatchRequest& request, Overlay& overlay,
              std::vector<MatchReport>& reports)
      : history_(history),
        request_(request),
        overlay_(overlay),
        consumed_orders_(history, overlay),
        reports_(reports) {}

  OverlaySide& get_overlay_side(Side side) const { return overlay_.sides[get_side_index(side)]; }
  OrderQueue& get_orders(Side side) const { return get_overlay_side(side).orders; }
  OrderQueue& get_held_orders(Side side) const { return get_overlay_side(side).held_orders; }
  std::array<OrderQueue*, 2> get_queues(Side side) const { return {&get_orders(side), &get_held_orders(side)}; }

  void add_report(const RestingOrder& order, Report report) {
    report.timestamp = cause_.time;
    report.token = order.token;
    reports_.push_back({report, cause_.phase, cause_.sequence, order.open_shares == 0});
  }

  void sort_reports_by_token(std::ptrdiff_t first_index) {
    std::ranges::sort(reports_.begin() + first_index, reports_.end(), {},
                      [](const MatchReport& entry) { return entry.report.token; });
  }

  void fill_shares(RestingOrder& order, std::uint32_t shares, std::uint32_t price, char flag) {
    execute_shares(order, shares, price);
    overlay_.position += order.get_side() == Side::kBuy ? shares : -Quantity{shares};
    add_report(order, {.type = ReportType::kFilled, .shares = shares, .price = price, .code = flag});
  }

  void cancel_shares(RestingOrder& order, char reason, std::uint32_t kept_shares = 0) {
    const std::uint32_t shares = reduce_shares(order, kept_shares);
    add_report(order, {.type = ReportType::kCanceled, .shares = shares, .code = reason});
  }

  // SEC Rule 201, for a sell that would trade or rest at or below the best bid.
  [[gnu::cold]] void cancel_short_shares(RestingOrder& order) {
    if (order.side_code == 'E' || (order.side_code == 'S' && request_.marks_short_sales)) return;
    const Quantity long_shares = order.side_code == 'S' ? std::max<Quantity>(overlay_.position, 0) : 0;
    if (long_shares >= order.open_shares) return;
    cancel_shares(order, cancel_reason::kShortSaleRestriction, static_cast<std::uint32_t>(long_shares));
  }

  // For an order that is displayed in `version`, while the instrument trades.
  void apply_price_test(RestingOrder& order, BookVersion version, TapeKey last_key) {
    if (order.get_side() == Side::kBuy || order.was_above_bid) return;
    order.was_above_bid = order.price > history_.get_best_price(Side::kBuy, version);
    if (!order.was_above_bid && history_.is_short_sale_restricted(last_key)) cancel_short_shares(order);
  }

  bool reaches_tape(const RestingOrder& order) const {
    const std::uint32_t price =
        history_.get_best_price(get_opposite_side(order.get_side()), overlay_.applied_event_count);
    return price != 0 && is_marketable(order, price);
  }

  void take_liquidity(RestingOrder& order, TapeKey last_key) {
    const Side tape_side = get_opposite_side(order.get_side());
    const BookVersion version = overlay_.applied_event_count;
    if (!reaches_tape(order)) return;
    const bool has_price_test = tape_side == Side::kBuy && history_.is_short_sale_restricted(last_key);
    const auto take_order = [&](const BookOrder& tape_order, std::uint32_t available_shares) {
      if (has_price_test) cancel_short_shares(order);
      if (is_final(order)) return false;
      if (order.is_post_only) {
        cancel_shares(order, cancel_reason::kPostOnly);
      } else {
        const std::uint32_t shares = std::min(order.open_shares, available_shares);
        consumed_orders_.consume_shares(tape_order.key, tape_order.shares, shares);
        fill_shares(order, shares, tape_order.price, liquidity_flag::kRemoved);
      }
      return !is_final(order);
    };
    consumed_orders_.visit_available_orders(tape_side, order.price, version, take_order);
  }

  void insert_order(OrderQueue& queue, const RestingOrder& order) {
    OverlaySide& side = get_overlay_side(order.get_side());
    const auto position = std::ranges::upper_bound(queue, order, is_ahead);
    if (&queue == &side.orders && position == queue.begin()) side.search_index = 0;
    queue.insert(position, order);
    min_deadline_ = std::min(min_deadline_, get_deadline_in_slice(request_, order));
  }

  const BookHistory& history_;
  const MatchRequest& request_;
  Overlay& overlay_;
  ConsumedOrders consumed_orders_;
  std::vector<MatchReport>& reports_;
  Cause cause_;
  Timestamp min_deadline_ = kNever;  // A lower bound: the order that set it may be gone.
};

}  // namespace lomond
