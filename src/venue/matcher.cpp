#include "venue/matcher.h"

#include <optional>

#include "base/error.h"
#include "book/book_history.h"
#include "venue/consumed_orders.h"

namespace lomond {
namespace {

constexpr std::array kSides{Side::kBuy, Side::kSell};

Side get_side(const RestingOrder& order) { return order.side_code == 'B' ? Side::kBuy : Side::kSell; }

Priority get_order_priority(const RestingOrder& order) {
  return get_priority(get_side(order), order.price, order.arrival_time);
}

bool is_marketable(const RestingOrder& order, std::uint32_t opposite_price) {
  return get_price_rank(get_side(order), order.price) >= get_price_rank(get_side(order), opposite_price);
}

Timestamp get_close_time(TapeKey close_key) { return close_key == kMaxTapeKey ? kNever : get_key_time(close_key); }

// Serves one request by updating result.overlay in place.
class Matcher {
 public:
  Matcher(ByteSpan image, const MatchRequest& request, MatchResult& result)
      : history_(image, request.locate),
        request_(request),
        overlay_(result.overlay),
        consumed_orders_(overlay_.consumed_orders),
        reports_(result.reports) {
    if (overlay_.applied_event_count > history_.get_last_version()) {
      throw Error("the overlay has applied_event_count={}, but stock locate {} has {} events in slice {}",
                  overlay_.applied_event_count, request.locate, history_.get_last_version(), request.slice_index);
    }
    min_expiry_time_ = find_next_expiry_time();
    // The previous request ended with a search for each side's first order.
    for (const Side side : kSides) {
      if (get_orders(side).empty()) continue;
      searched_priorities_[get_side_index(side)] = get_order_priority(get_orders(side).front());
    }
  }

  // Applies the tape messages and expiries up to and including `time`.
  void advance_time(Timestamp time) {
    while (min_expiry_time_ <= std::min(time, request_.end_time)) {
      apply_tape(min_expiry_time_);
      expire_orders(min_expiry_time_);
      min_expiry_time_ = find_next_expiry_time();
    }
    apply_tape(time);
  }

  void apply_command(const MatchCommand& command) {
    advance_time(command.order.arrival_time);
    cause_ = {command.order.arrival_time, ReportPhase::kInbound, command.inbound_index};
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

  Timestamp find_next_report_time() {
    const std::uint32_t index = find_next_fill().event_index;
    const std::span<const MarketEvent> events = history_.get_events();
    return std::min(index == events.size() ? kNever : events[index].get_exchange_timestamp(),
                    min_expiry_time_ == kNever ? kNever : find_next_expiry_time());
  }

 private:
  // The part of the merge key that the reports of one tape message, expiry time or command share.
  struct Cause {
    Timestamp time = 0;
    ReportPhase phase = ReportPhase::kTape;
    std::uint32_t sequence = 0;
  };

  struct TapeFill {
    std::uint32_t event_index;
    Side side;
  };

  OverlaySide& get_overlay_side(Side side) const { return overlay_.sides[get_side_index(side)]; }
  std::vector<RestingOrder>& get_orders(Side side) const { return get_overlay_side(side).orders; }

  RestingOrder* find_order(Token token) const {
    for (const Side side : kSides) {
      const auto order = std::ranges::find(get_orders(side), token, &RestingOrder::token);
      if (order != get_orders(side).end()) return &*order;
    }
    return nullptr;
  }

  void erase_order(const RestingOrder& order) {
    std::vector<RestingOrder>& orders = get_orders(get_side(order));
    orders.erase(orders.begin() + (&order - orders.data()));
  }

  void add_report(const RestingOrder& order, Report report) {
    report.timestamp = cause_.time;
    report.token = order.token;
    reports_.push_back({report, cause_.phase, cause_.sequence, order.open_shares == 0});
  }

  void fill_shares(RestingOrder& order, std::uint32_t shares, std::uint32_t price, char flag) {
    order.open_shares -= shares;
    order.filled_shares += shares;
    if (request_.max_position != 0) overlay_.position += get_side(order) == Side::kBuy ? shares : -Quantity{shares};
    add_report(order, {.type = ReportType::kFilled, .shares = shares, .price = price, .code = flag});
  }

  void cancel_shares(RestingOrder& order, char reason, std::uint32_t kept_shares = 0) {
    const std::uint32_t shares = std::exchange(order.open_shares, kept_shares) - kept_shares;
    add_report(order, {.type = ReportType::kCanceled, .shares = shares, .code = reason});
  }

  // The session's orders never cross each other, so an event fills at most one side.
  TapeFill find_next_fill() {
    TapeFill fill{history_.get_last_version(), Side::kBuy};
    for (const Side side : kSides) {
      auto& [orders, search_index] = get_overlay_side(side);
      if (orders.empty()) continue;
      const Priority priority = get_order_priority(orders.front());
      const bool is_searched = std::exchange(searched_priorities_[get_side_index(side)], priority) == priority;
      if (!is_searched || search_index <= overlay_.applied_event_count) {
        search_index = history_.find_fill_event(side, priority, std::max(search_index, overlay_.applied_event_count));
      }
      if (search_index < fill.event_index && history_.get_events()[search_index].key < request_.system_close_key) {
        fill = {search_index, side};
      }
    }
    return fill;
  }

  // A test that needs no search. It may be true although there is no fill.
  bool may_fill_before(BookVersion version) const {
    return std::ranges::any_of(overlay_.sides, [&](const OverlaySide& side) {
      return !side.orders.empty() && std::max(side.search_index, overlay_.applied_event_count) < version;
    });
  }

  void apply_tape(Timestamp time) {
    const BookVersion version = history_.find_version(get_last_key_at(time), overlay_.applied_event_count);
    while (may_fill_before(version)) {
      const TapeFill fill = find_next_fill();
      if (fill.event_index >= version) break;
      advance_version(fill.event_index + 1);
      fill_resting_orders(fill);
    }
    advance_version(version);
  }

  void advance_version(BookVersion version) {
    consumed_orders_.apply_events(history_.get_events().first(version).subspan(overlay_.applied_event_count));
    overlay_.applied_event_count = version;
  }

  void fill_resting_orders(TapeFill fill) {
    const MarketEvent& event = history_.get_events()[fill.event_index];
    cause_ = {event.get_exchange_timestamp(), ReportPhase::kTape, static_cast<std::uint16_t>(event.key)};
    std::uint32_t available_shares = consumed_orders_.get_available_shares(event.key, event.quantity);
    std::vector<RestingOrder>& orders = get_orders(fill.side);
    auto order = orders.begin();
    while (available_shares != 0 && order != orders.end() &&
           history_.is_fill_event(fill.side, get_order_priority(*order), fill.event_index)) {
      const std::uint32_t shares = std::min(available_shares, order->open_shares);
      available_shares -= shares;
      if (is_order_added(event)) consumed_orders_.consume_shares(event.key, event.quantity, shares);
      fill_shares(*order, shares, order->price, liquidity_flag::kAdded);
      if (order->open_shares == 0) ++order;
    }
    orders.erase(orders.begin(), order);
  }

  Timestamp get_expiry_time(const RestingOrder& order) const {
    if (order.time_in_force == kDay) return get_close_time(request_.market_close_key);
    if (order.time_in_force == kSystemHours) return get_close_time(request_.system_close_key);
    return order.arrival_time + order.time_in_force * kSecond;
  }

  // Counts the end of the tape as an expiry. Returns kNever if the order outlasts this slice.
  Timestamp get_expiry_time_in_slice(const RestingOrder& order) const {
    const Timestamp time = get_expiry_time(order);
    if (time < request_.end_time) return time;
    return request_.is_last_slice ? request_.end_time : kNever;
  }

  Timestamp find_next_expiry_time() const {
    Timestamp time = kNever;
    for (const OverlaySide& side : overlay_.sides) {
      for (const RestingOrder& order : side.orders) time = std::min(time, get_expiry_time_in_slice(order));
    }
    return time;
  }

  void expire_orders(Timestamp time) {
    cause_ = {time, ReportPhase::kExpiry};
    const auto first_report_index = std::ssize(reports_);
    for (OverlaySide& side : overlay_.sides) {
      for (RestingOrder& order : side.orders) {
        if (get_expiry_time(order) <= time) {
          cancel_shares(order, cancel_reason::kExpired);
        } else if (time == request_.end_time) {
          cancel_shares(order, cancel_reason::kClosed);
        }
      }
      std::erase_if(side.orders, [](const RestingOrder& order) { return order.open_shares == 0; });
    }
    std::ranges::sort(reports_.begin() + first_report_index, reports_.end(), {},
                      [](const MatchReport& entry) { return entry.report.token; });
  }

  // Requires that `order` is not in the overlay.
  char find_reject_reason(const RestingOrder& order) const {
    if (history_.is_halted(get_last_key_at(cause_.time))) return reject_reason::kHalted;
    if (history_.is_locked_or_crossed(overlay_.applied_event_count)) return reject_reason::kCrossedMarket;
    if (overlay_.get_order_count() >= request_.max_open_orders) return reject_reason::kOpenOrderLimit;
    return exceeds_position_limit(get_side(order), order.open_shares) ? reject_reason::kPositionLimit
                                                                      : reject_reason::kNone;
  }

  bool exceeds_position_limit(Side side, std::uint32_t added_shares) const {
    if (request_.max_position == 0) return false;
    Quantity exposure = added_shares + (side == Side::kBuy ? overlay_.position : -overlay_.position);
    for (const RestingOrder& order : get_orders(side)) exposure += order.open_shares;
    return exposure > request_.max_position;
  }

  RestingOrder create_order(const OrderMessage& message, char side_code, std::uint32_t filled_shares) const {
    return {.token = message.token,
            .arrival_time = cause_.time,
            .price = message.price,
            .open_shares = message.shares - std::min(message.shares, filled_shares),
            .filled_shares = filled_shares,
            .time_in_force = std::min(message.time_in_force, kSystemHours),
            .side_code = side_code};
  }

  void enter_order(const OrderMessage& message) {
    RestingOrder order = create_order(message, message.side, 0);
    if (const char reason = find_reject_reason(order); reason != reject_reason::kNone) {
      return add_report({.token = message.token}, {.type = ReportType::kRejected, .code = reason});
    }
    accept_order(order, message);
  }

  void replace_order(const OrderMessage& message, char reason) {
    const RestingOrder* resting_order = find_order(message.existing_token);
    if (resting_order == nullptr) return;
    RestingOrder old_order = *resting_order;
    erase_order(*resting_order);
    RestingOrder order = create_order(message, old_order.side_code, old_order.filled_shares);
    if (reason == reject_reason::kNone) reason = find_reject_reason(order);
    if (reason != reject_reason::kNone) return cancel_shares(old_order, get_cancel_reason(reason));
    accept_order(order, message);
  }

  void cancel_order(const OrderMessage& message) {
    RestingOrder* order = find_order(message.token);
    if (order == nullptr) return;
    const std::uint32_t kept_shares = message.shares - std::min(message.shares, order->filled_shares);
    if (kept_shares >= order->open_shares) return;
    cancel_shares(*order, cancel_reason::kUserRequest, kept_shares);
    if (kept_shares == 0) erase_order(*order);
  }

  // The reply states the resulting order, also if the change is refused. `reason` refuses only an increase.
  void modify_order(const OrderMessage& message, char reason) {
    RestingOrder* resting_order = find_order(message.token);
    if (resting_order == nullptr) return;
    RestingOrder order = *resting_order;
    const std::uint32_t shares = message.shares - std::min(message.shares, order.filled_shares);
    const std::string_view valid_sides = get_side(order) == Side::kBuy ? "B" : "STE";
    if (valid_sides.find(message.side) != std::string_view::npos &&
        (shares <= order.open_shares ||
         (reason == reject_reason::kNone && !exceeds_position_limit(get_side(order), shares - order.open_shares)))) {
      order.side_code = message.side;
      order.open_shares = shares;
    }
    add_report(order, {.type = ReportType::kReplaced,
                       .previous_token = order.token,
                       .side = order.side_code,
                       .shares = order.open_shares});
    if (order.open_shares == 0) return erase_order(*resting_order);
    if (order.open_shares <= std::exchange(*resting_order, order).open_shares) return;
    erase_order(*resting_order);
    order.arrival_time = cause_.time;
    insert_order(order);
  }

  // Acknowledges an Enter or a Replace, matches the order, and rests or cancels the remainder.
  void accept_order(RestingOrder& order, const OrderMessage& message) {
    const bool is_replace = message.action == OrderAction::kReplace;
    add_report(order, {.type = is_replace ? ReportType::kReplaced : ReportType::kAccepted,
                       .previous_token = is_replace ? message.existing_token : 0,
                       .symbol = history_.get_symbol(),
                       .side = order.side_code,
                       .shares = order.open_shares,
                       .price = order.price,
                       .time_in_force = order.time_in_force,
                       .display = message.display,
                       .code = order.open_shares == 0 ? order_state::kDead : order_state::kLive});
    if (order.open_shares == 0) return;
    const std::vector<RestingOrder>& opposite_orders = get_orders(get_opposite_side(get_side(order)));
    if (!opposite_orders.empty() && is_marketable(order, opposite_orders.front().price)) {
      return cancel_shares(order, cancel_reason::kSelfMatch);
    }
    take_liquidity(order, /*is_post_only=*/message.display == 'P' || message.display == 'L');
    if (order.open_shares == 0) return;
    if (order.time_in_force == kImmediateOrCancel) return cancel_shares(order, cancel_reason::kImmediateOrCancel);
    insert_order(order);
  }

  void take_liquidity(RestingOrder& order, bool is_post_only) {
    const Side tape_side = get_opposite_side(get_side(order));
    const BookVersion version = overlay_.applied_event_count;
    if (!is_marketable(order, history_.get_best_price(tape_side, version))) return;
    history_.visit_orders(tape_side, version, [&](const BookOrder& tape_order) {
      if (!is_marketable(order, tape_order.price)) return false;
      const std::uint32_t shares =
          std::min(order.open_shares, consumed_orders_.get_available_shares(tape_order.key, tape_order.shares));
      if (shares == 0) return true;
      if (is_post_only) {
        cancel_shares(order, cancel_reason::kPostOnly);
      } else {
        consumed_orders_.consume_shares(tape_order.key, tape_order.shares, shares);
        fill_shares(order, shares, tape_order.price, liquidity_flag::kRemoved);
      }
      return order.open_shares != 0;
    });
  }

  void insert_order(const RestingOrder& order) {
    auto& [orders, search_index] = get_overlay_side(get_side(order));
    const auto position =
        std::ranges::upper_bound(orders, get_order_priority(order), std::greater(), get_order_priority);
    if (position == orders.begin()) search_index = 0;
    orders.insert(position, order);
    min_expiry_time_ = std::min(min_expiry_time_, get_expiry_time_in_slice(order));
  }

  const BookHistory history_;
  const MatchRequest& request_;
  Overlay& overlay_;
  ConsumedOrders consumed_orders_;
  std::vector<MatchReport>& reports_;
  Cause cause_;
  // By side. For this priority, a search_index above applied_event_count is the next fill event or the event count.
  std::array<Priority, 2> searched_priorities_;
  Timestamp min_expiry_time_ = kNever;  // A lower bound: the order that set it may be gone.
};

void forecast_reports(ByteSpan partition_image, const MatchRequest& request, MatchResult& result) {
  constexpr std::size_t kMaxForecastSize = 6;
  auto& [reports, end_time] = result.forecast;
  reports.clear();
  end_time = result.next_report_time;
  if (end_time > request.forecast_time) return;
  MatchResult future{result.overlay, std::move(reports)};
  Matcher matcher(partition_image, request, future);
  while (end_time <= request.forecast_time && future.reports.size() < kMaxForecastSize) {
    matcher.advance_time(end_time);
    end_time = matcher.find_next_report_time();
  }
  reports = std::move(future.reports);
}

}  // namespace

void prefetch_request(ByteSpan partition_image, const MatchRequest& request) {
  for (const OverlaySide& side : request.overlay.sides) __builtin_prefetch(side.orders.data());
  BookHistory(partition_image, request.locate).prefetch_version(request.overlay.applied_event_count);
}

void match_orders(ByteSpan partition_image, MatchRequest& request, MatchResult& result) {
  result.overlay.take_state(request.overlay);
  result.reports.clear();
  Matcher matcher(partition_image, request, result);
  for (const MatchCommand& command : request.commands) matcher.apply_command(command);
  matcher.advance_time(request.target_time);
  result.next_report_time = matcher.find_next_report_time();
  forecast_reports(partition_image, request, result);
}

}  // namespace lomond
