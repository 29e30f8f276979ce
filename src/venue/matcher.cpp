#include "venue/matcher.h"

#include "base/error.h"
#include "book/book_history.h"
#include "book/event_rules.h"
#include "venue/consumed_orders.h"
#include "venue/cross_queue.h"
#include "venue/order_rules.h"

namespace lomond {
namespace {

constexpr std::array kSides{Side::kBuy, Side::kSell};

// Nasdaq may report a reopening cross a few milliseconds after the trading action and after the cross's executions.
constexpr Duration kMaxReopeningDelay = kSecond;

bool may_precede_cross(const MarketEvent& event) {
  return event.type == MarketEventType::kAuctionExecution ||
         (event.type == MarketEventType::kTradingAction && event.get_action() != itch::kOperationalHalt);
}

bool is_add_or_trade(const MarketEvent& event) {
  return event.type <= MarketEventType::kAuctionTrade && event.type != MarketEventType::kCancel &&
         event.type != MarketEventType::kAuctionExecution;
}

char get_liquidity_flag(const MarketEvent& cross) {
  if (cross.get_code() == itch::kOpeningCross) return liquidity_flag::kOpeningCross;
  return cross.get_code() == itch::kClosingCross ? liquidity_flag::kClosingCross : liquidity_flag::kHaltCross;
}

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

// Serves one request by updating `overlay` in place.
class Matcher {
 public:
  Matcher(const BookHistory& history, const MatchRequest& request, Overlay& overlay, std::vector<MatchReport>& reports)
      : history_(history), request_(request), overlay_(overlay), consumed_orders_(history, overlay), reports_(reports) {
    validate_overlay(history, request, overlay);
    if (overlay.resume_time != kNever && overlay.get_queued_count() == 0) overlay.resume_time = kNever;
    min_deadline_ = find_next_deadline();
    // The previous request ended with a search for each side's first order.
    for (const Side side : kSides) {
      if (get_orders(side).empty()) continue;
      searched_priorities_[get_side_index(side)] = get_order_priority(get_orders(side).front());
    }
  }

  // Applies the tape messages and deadlines up to and including `time`.
  void advance_time(Timestamp time) {
    while (true) {
      if (!apply_tape(std::min(time, min_deadline_))) continue;
      if (min_deadline_ > std::min(time, request_.end_time)) return;
      apply_deadlines(min_deadline_);
      min_deadline_ = find_next_deadline();
    }
  }

  void apply_command(const MatchCommand& command) {
    LOMOND_CHECK(applied_time_ <= command.order.arrival_time && command.order.arrival_time <= request_.target_time,
                 "token {} has arrival_time={}, but applied_time={} and target_time={}", command.order.message.token,
                 command.order.arrival_time, applied_time_, request_.target_time);
    advance_time(command.order.arrival_time);
    cause_ = {command.order.arrival_time, ReportPhase::kInbound, command.inbound_index};
    is_before_open_ = command.is_before_open;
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

  // Required before the overlay serves another request.
  void update_consumed_orders() { consumed_orders_.advance_version(overlay_.applied_event_count); }

  Timestamp find_next_report_time() {
    const std::uint32_t index = std::min(find_next_fill().event_index, find_awaited_event());
    const std::span<const MarketEvent> events = history_.get_events();
    return std::min(index == events.size() ? kNever : events[index].get_exchange_timestamp(),
                    min_deadline_ == kNever ? kNever : find_next_deadline());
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
  OrderQueue& get_orders(Side side) const { return get_overlay_side(side).orders; }
  OrderQueue& get_held_orders(Side side) const { return get_overlay_side(side).held_orders; }
  std::array<OrderQueue*, 2> get_queues(Side side) const { return {&get_orders(side), &get_held_orders(side)}; }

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

  void add_report(const RestingOrder& order, Report report) {
    report.timestamp = cause_.time;
    report.token = order.token;
    reports_.push_back({report, cause_.phase, cause_.sequence, order.open_shares == 0});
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

  // The session's orders never cross each other, so an event fills at most one side.
  TapeFill find_next_fill() {
    TapeFill fill{history_.get_last_version(), Side::kBuy};
    for (const Side side : kSides) {
      auto& [orders, held_orders, search_index] = get_overlay_side(side);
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

  bool is_after_close(Timestamp time) const { return time > get_event_time(request_.market_close_key); }

  bool ends_hold(const MarketEvent& cross) const {
    return is_after_close(cross.get_exchange_timestamp())
               ? cross.get_code() == itch::kClosingCross
               : cross.get_code() == itch::kOpeningCross || cross.key > request_.market_open_key;
  }

  // Returns the index of the next cross for which held, on-open or on-close orders wait, or the event count.
  std::uint32_t find_awaited_cross() const {
    return overlay_.get_held_count() == 0 && overlay_.cross_orders.empty() ? history_.get_last_version()
                                                                           : search_crosses();
  }

  // Also considers the add or trade that ends the wait until resume_time.
  std::uint32_t find_awaited_event() const {
    if (overlay_.resume_time == kNever) [[likely]] {
      return find_awaited_cross();
    }
    const std::span<const MarketEvent> events = history_.get_events();
    const auto event = std::find_if(events.begin() + overlay_.applied_event_count, events.end(), is_add_or_trade);
    const bool is_awaited = event != events.end() && event->key < request_.system_close_key;
    return is_awaited ? static_cast<std::uint32_t>(event - events.begin()) : history_.get_last_version();
  }

  [[gnu::cold]] std::uint32_t search_crosses() const {
    const std::uint32_t end_index = history_.get_last_version();
    for (std::uint32_t index = history_.find_cross(overlay_.applied_event_count); index < end_index;
         index = history_.find_cross(index + 1)) {
      const MarketEvent& cross = history_.get_events()[index];
      const bool is_awaited = (overlay_.get_held_count() != 0 && ends_hold(cross)) ||
                              std::ranges::any_of(overlay_.cross_orders, [&](const RestingOrder& order) {
                                return is_order_for_cross(order, cross);
                              });
      if (is_awaited && cross.key < request_.system_close_key) return index;
    }
    return end_index;
  }

  // Applies the tape messages up to `time`. Returns false if it stops earlier, because the deadlines have changed.
  bool apply_tape(Timestamp time) {
    if (time == applied_time_) return true;
    const BookVersion version = history_.find_version(get_last_key_at(time), overlay_.applied_event_count);
    for (std::uint32_t index = find_awaited_event(); index < version; index = find_awaited_event()) {
      if (!apply_events(index)) return false;
      const MarketEvent& event = history_.get_events()[index];
      if (event.type == MarketEventType::kAuctionTrade) {
        apply_awaited_cross(begin_event(index));
      } else {
        set_cause(event);
        match_resting_orders(event.key);
      }
    }
    if (!apply_events(version)) return false;
    applied_time_ = time;
    return true;
  }

  // Returns false if it stops after an event that resumes trading.
  bool apply_events(BookVersion version) {
    while (may_fill_before(version)) {
      const TapeFill fill = find_next_fill();
      if (fill.event_index >= version) break;
      if (history_.resumes_trading(fill.event_index)) [[unlikely]] {
        const MarketEvent& event = begin_event(fill.event_index);
        overlay_.resume_time = cause_.time + (may_precede_cross(event) ? kMaxReopeningDelay : 0);
        min_deadline_ = find_next_deadline();
        return false;
      }
      fill_resting_orders(fill);
    }
    overlay_.applied_event_count = version;
    return true;
  }

  void set_cause(const MarketEvent& event) {
    cause_ = {event.get_exchange_timestamp(), ReportPhase::kTape, static_cast<std::uint16_t>(event.key)};
  }

  const MarketEvent& begin_event(std::uint32_t index) {
    const MarketEvent& event = history_.get_events()[index];
    overlay_.applied_event_count = index + 1;
    set_cause(event);
    return event;
  }

  void apply_awaited_cross(const MarketEvent& cross) {
    const bool is_hold_over = ends_hold(cross);
    for (const Side side : kSides) fill_in_cross(cross, side, /*includes_held_orders=*/is_hold_over);
    const auto first_report_index = std::ssize(reports_);
    for (RestingOrder& order : overlay_.cross_orders) {
      if (!is_final(order) && is_order_for_cross(order, cross)) cancel_shares(order, cancel_reason::kExpired);
    }
    std::erase_if(overlay_.cross_orders, is_final);
    if (is_hold_over && is_after_close(cause_.time)) cancel_held_orders(cancel_reason::kExpired);
    sort_reports_by_token(first_report_index);
    if (is_hold_over) release_held_orders();
    match_resting_orders(cross.key);
  }

  // A limit better than the cross price has priority over the whole cross. An equal one follows the tape orders that
  // are ahead of it.
  void fill_in_cross(const MarketEvent& cross, Side side, bool includes_held_orders) {
    if (!has_traded_shares(cross)) return;
    std::vector<RestingOrder*> orders;
    for (RestingOrder& order : get_orders(side)) orders.push_back(&order);
    if (includes_held_orders) {
      for (RestingOrder& order : get_held_orders(side)) orders.push_back(&order);
    }
    for (RestingOrder& order : overlay_.cross_orders) {
      if (order.get_side() == side && is_order_for_cross(order, cross)) orders.push_back(&order);
    }
    std::ranges::sort(orders, [](const auto* left, const auto* right) { return is_ahead(*left, *right); });
    if (orders.empty()) return;
    const std::uint32_t cross_index = overlay_.applied_event_count - 1;
    CrossQueue tape_queue(history_, cross_index, side);
    const bool has_price_test = side == Side::kSell && history_.is_short_sale_restricted(cross.key) &&
                                cross.price <= CrossQueue(history_, cross_index, Side::kBuy).get_best_price();
    Quantity available_shares = cross.quantity;
    for (RestingOrder* order : orders) {
      if (order->price == cross.price) available_shares -= tape_queue.take_shares_ahead(get_order_priority(*order));
      if (available_shares <= 0 || !is_marketable(*order, cross.price)) break;
      if (has_price_test) cancel_short_shares(*order);
      if (is_final(*order)) continue;
      const auto shares = static_cast<std::uint32_t>(std::min<Quantity>(available_shares, order->open_shares));
      available_shares -= shares;
      fill_shares(*order, shares, cross.price, get_liquidity_flag(cross));
    }
    for (OrderQueue* queue : get_queues(side)) std::erase_if(*queue, is_final);
  }

  void fill_resting_orders(TapeFill fill) {
    const MarketEvent& event = begin_event(fill.event_index);
    if (event.type == MarketEventType::kAuctionTrade)
      return fill_in_cross(event, fill.side, /*includes_held_orders=*/false);
    std::uint32_t available_shares =
        is_order_added(event) ? consumed_orders_.get_added_shares(fill.event_index) : event.quantity;
    OrderQueue& orders = get_orders(fill.side);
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

  // Returns when held orders stop waiting for their cross.
  Timestamp get_hold_deadline() const {
    const Timestamp open_deadline = get_event_time(request_.market_open_key) + kMaxCrossDelay;
    const Timestamp close_time = get_event_time(request_.market_close_key);
    return !overlay_.is_after_close && open_deadline < close_time ? open_deadline : close_time + kMaxCrossDelay;
  }

  Timestamp find_next_deadline() const {
    Timestamp time = overlay_.resume_time;
    for (const OverlaySide& side : overlay_.sides) {
      for (const RestingOrder& order : side.orders) time = std::min(time, get_deadline(request_, order));
    }
    for (const RestingOrder& order : overlay_.cross_orders)
      time = std::min(time, get_cross_time(request_, order) + kMaxCrossDelay);
    if (overlay_.get_held_count() != 0) {
      // A cross may release the orders before the close, which holds them again.
      const Timestamp close_time = get_event_time(request_.market_close_key);
      const std::uint32_t index = find_awaited_cross();
      const bool is_released =
          index < history_.get_last_version() && !is_after_close(history_.get_events()[index].get_exchange_timestamp());
      time = std::min({time, get_hold_deadline(), is_released ? close_time : kNever});
    }
    return time == kNever && overlay_.get_order_count() == 0 ? kNever : limit_to_slice(request_, time);
  }

  void apply_deadlines(Timestamp time) {
    cause_ = {time, ReportPhase::kExpiry};
    const auto first_report_index = std::ssize(reports_);
    const bool has_tape_ended = time == request_.end_time;
    for (OverlaySide& side : overlay_.sides) {
      for (RestingOrder& order : side.orders) {
        if (get_deadline(request_, order) > time) {
          if (has_tape_ended) cancel_shares(order, cancel_reason::kClosed);
        } else if (order.time_in_force == kDay) {
          insert_order(side.held_orders, order);
          order.open_shares = 0;
        } else {
          cancel_shares(order, cancel_reason::kExpired);
        }
      }
      std::erase_if(side.orders, is_final);
    }
    for (RestingOrder& order : overlay_.cross_orders) {
      const bool is_expired = time >= get_cross_time(request_, order) + kMaxCrossDelay;
      if (is_expired || has_tape_ended)
        cancel_shares(order, is_expired ? cancel_reason::kExpired : cancel_reason::kClosed);
    }
    std::erase_if(overlay_.cross_orders, is_final);
    overlay_.is_after_close = time >= get_event_time(request_.market_close_key);
    const bool is_hold_over = has_tape_ended || time >= get_hold_deadline();
    if (is_hold_over && overlay_.is_after_close) cancel_held_orders(cancel_reason::kExpired);
    if (has_tape_ended) cancel_held_orders(cancel_reason::kClosed);
    sort_reports_by_token(first_report_index);
    const bool is_release = is_hold_over && overlay_.get_held_count() != 0;
    if (is_release) release_held_orders();
    if (is_release || time >= overlay_.resume_time || has_tape_ended) match_resting_orders(get_last_key_at(time));
  }

  void sort_reports_by_token(std::ptrdiff_t first_index) {
    std::ranges::sort(reports_.begin() + first_index, reports_.end(), {},
                      [](const MatchReport& entry) { return entry.report.token; });
  }

  void cancel_held_orders(char reason) {
    for (OverlaySide& side : overlay_.sides) {
      for (RestingOrder& order : side.held_orders) cancel_shares(order, reason);
      side.held_orders.clear();
    }
  }

  // The held orders keep their time priority.
  void release_held_orders() {
    for (OverlaySide& side : overlay_.sides) {
      for (const RestingOrder& order : side.held_orders) insert_order(side.orders, order);
      side.held_orders.clear();
    }
  }

  // Lets the orders that have been held, or that the tape has reached while nothing could trade, take liquidity.
  void match_resting_orders(TapeKey last_key) {
    overlay_.resume_time = kNever;
    if (history_.is_halted(last_key) || history_.is_locked_or_crossed(overlay_.applied_event_count) ||
        last_key >= request_.system_close_key) {
      return;
    }
    for (OverlaySide& side : overlay_.sides) {
      auto order = side.orders.begin();
      for (; order != side.orders.end(); ++order) {
        take_liquidity(*order, last_key, /*is_arrival=*/false);
        if (!is_final(*order)) break;
      }
      side.orders.erase(side.orders.begin(), order);
    }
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
            .price = message.price,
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
    queue->erase(resting_order);
    RestingOrder order = create_order(message, old_order.side_code, old_order.filled_shares);
    if (is_cross_only(old_order.time_in_force)) order.time_in_force = old_order.time_in_force;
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
    if (order.open_shares > resting_order->open_shares) {
      order.arrival_time = cause_.time;
      order.inbound_index = cause_.sequence;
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
                       .price = order.price,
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
    if (is_before_open_ && order.time_in_force == kDay) {
      insert_order(get_held_orders(order.get_side()), order);
      min_deadline_ = find_next_deadline();
      return;
    }
    const TapeKey last_key = get_last_key_at(cause_.time);
    if (!history_.is_halted(last_key)) take_liquidity(order, last_key, /*is_arrival=*/true);
    if (order.open_shares == 0) return;
    if (order.time_in_force == kImmediateOrCancel) return cancel_shares(order, cancel_reason::kImmediateOrCancel);
    insert_order(get_orders(order.get_side()), order);
  }

  void take_liquidity(RestingOrder& order, TapeKey last_key, bool is_arrival) {
    const Side tape_side = get_opposite_side(order.get_side());
    const BookVersion version = overlay_.applied_event_count;
    if (!is_marketable(order, history_.get_best_price(tape_side, version))) return;
    const bool has_price_test = tape_side == Side::kBuy && history_.is_short_sale_restricted(last_key);
    // A displayed order may stay at a bid that offers it no shares, but a new one may not be displayed there.
    if (has_price_test && is_arrival) cancel_short_shares(order);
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

  void insert_cross_order(const RestingOrder& order) {
    overlay_.cross_orders.push_back(order);
    min_deadline_ = std::min(min_deadline_, limit_to_slice(request_, get_cross_time(request_, order) + kMaxCrossDelay));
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
  Timestamp applied_time_ = -kNever;  // Of the last apply_tape.
  Cause cause_;
  bool is_before_open_ = false;  // Of the current command.
  // By side. For this priority, a search_index above applied_event_count is the next fill event or the event count.
  std::array<Priority, 2> searched_priorities_;
  Timestamp min_deadline_ = kNever;  // A lower bound: the order that set it may be gone.
};

void forecast_reports(const BookHistory& history, const MatchRequest& request, MatchResult& result) {
  constexpr std::size_t kMaxForecastSize = 6;
  auto& [reports, end_time] = result.forecast;
  reports.clear();
  end_time = result.next_report_time;
  if (end_time > request.forecast_time) return;
  thread_local Overlay future_overlay;  // Keeps its buffers.
  future_overlay = result.overlay;
  Matcher matcher(history, request, future_overlay, reports);
  while (end_time <= request.forecast_time && reports.size() < kMaxForecastSize) {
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
  Matcher matcher(history, request, result.overlay, result.reports);
  for (const MatchCommand& command : request.commands) matcher.apply_command(command);
  matcher.advance_time(request.target_time);
  matcher.update_consumed_orders();
  result.next_report_time = matcher.find_next_report_time();
  forecast_reports(history, request, result);
}

}  // namespace lomond
