// Applies the tape's messages and the passing of time to one session's orders.
#pragma once

#include "book/event_rules.h"
#include "venue/cross_queue.h"
#include "venue/overlay_book.h"

namespace lomond {

class TapeMatcher : public OverlayBook {
 public:
  TapeMatcher(const BookHistory& history, const MatchRequest& request, Overlay& overlay,
              std::vector<MatchReport>& reports)
      : OverlayBook(history, request, overlay, reports) {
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

  // Required before the overlay serves another request.
  void update_consumed_orders() { consumed_orders_.advance_version(overlay_.applied_event_count); }

  Timestamp find_next_report_time() {
    const std::uint32_t index = std::min(find_next_fill().event_index, find_awaited_event());
    const std::span<const MarketEvent> events = history_.get_events();
    // The hold begins in the slice of system event M, even if the deadlines at its timestamp belong to the next one.
    const bool awaits_close =
        get_close_time() == request_.end_time && applied_time_ < request_.end_time && overlay_.get_queued_count() != 0;
    return std::min({index == events.size() ? kNever : events[index].get_exchange_timestamp(),
                     min_deadline_ == kNever ? kNever : find_next_deadline(),
                     awaits_close ? request_.end_time : kNever});
  }

 protected:
  Timestamp get_close_time() const { return get_event_time(request_.market_close_key); }

  Timestamp find_next_deadline() const {
    Timestamp time = overlay_.resume_time;
    for (const OverlaySide& side : overlay_.sides) {
      for (const RestingOrder& order : side.orders) time = std::min(time, get_deadline(request_, order));
    }
    for (const RestingOrder& order : overlay_.cross_orders)
      time = std::min(time, get_cross_time(request_, order) + kMaxCrossDelay);
    if (overlay_.get_held_count() != 0) {
      // A cross may release the orders before the close, which holds them again.
      const std::uint32_t index = find_awaited_cross();
      const bool is_released = index < history_.get_last_version() && !is_after_close(history_.get_events()[index]);
      time = std::min({time, get_hold_deadline(), is_released ? get_close_time() : kNever});
    }
    return time == kNever && overlay_.get_order_count() == 0 ? kNever : limit_to_slice(request_, time);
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
        take_liquidity(*order, last_key);
        if (!is_final(*order)) break;
      }
      side.orders.erase(side.orders.begin(), order);
    }
  }

  Timestamp applied_time_ = -kNever;  // Of the last complete apply_tape.

 private:
  struct TapeFill {
    std::uint32_t event_index;
    Side side;
  };

  // Nasdaq may report a reopening cross a few milliseconds after the trading action and after the cross's executions.
  static constexpr Duration kMaxReopeningDelay = kSecond;

  static bool may_precede_cross(const MarketEvent& event) {
    return event.type == MarketEventType::kAuctionExecution ||
           (event.type == MarketEventType::kTradingAction && event.get_action() != itch::kOperationalHalt);
  }

  static bool is_add_or_trade(const MarketEvent& event) {
    return event.type <= MarketEventType::kAuctionTrade && event.type != MarketEventType::kCancel &&
           event.type != MarketEventType::kAuctionExecution;
  }

  static char get_liquidity_flag(const MarketEvent& cross) {
    if (cross.get_code() == itch::kOpeningCross) return liquidity_flag::kOpeningCross;
    return cross.get_code() == itch::kClosingCross ? liquidity_flag::kClosingCross : liquidity_flag::kHaltCross;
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

  bool is_after_close(const MarketEvent& event) const { return event.key > request_.market_close_key; }

  bool ends_hold(const MarketEvent& cross) const {
    return is_after_close(cross) ? cross.get_code() == itch::kClosingCross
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
    if (time == get_close_time()) [[unlikely]] {
      if (!apply_messages(request_.market_close_key)) return false;
      hold_day_orders();
    }
    if (!apply_messages(get_last_key_at(time))) return false;
    applied_time_ = time;
    return true;
  }

  void hold_day_orders() {
    const auto is_day_order = [](const RestingOrder& order) { return order.time_in_force == kDay; };
    for (OverlaySide& side : overlay_.sides) {
      for (const RestingOrder& order : side.orders) {
        if (is_day_order(order)) insert_order(side.held_orders, order);
      }
      std::erase_if(side.orders, is_day_order);
    }
    overlay_.is_after_close = true;
  }

  // A request often advances to a fill that it has found, which saves the search through the events before it.
  BookVersion find_version(TapeKey last_key) const {
    const std::span<const MarketEvent> events = history_.get_events();
    const BookVersion version = overlay_.applied_event_count;
    std::uint32_t index = history_.get_last_version();
    for (const OverlaySide& side : overlay_.sides) {
      if (!side.orders.empty() && side.search_index >= version) index = std::min(index, side.search_index);
    }
    if (index == events.size() || events[index].key > last_key) return history_.find_version(last_key, version);
    if (++index == events.size() || events[index].key > last_key) return index;
    return history_.find_version(last_key, index);
  }

  // As apply_tape, up to last_key.
  bool apply_messages(TapeKey last_key) {
    const BookVersion version = find_version(last_key);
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
    return apply_events(version);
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
    if (is_hold_over && is_after_close(cross)) cancel_held_orders(cancel_reason::kExpired);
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
      apply_price_test(*order, fill.event_index, event.key);
      if (is_final(*order)) {
        ++order;
        continue;
      }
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
    const Timestamp close_time = get_close_time();
    return !overlay_.is_after_close && open_deadline < close_time ? open_deadline : close_time + kMaxCrossDelay;
  }

  void apply_deadlines(Timestamp time) {
    cause_ = {time, ReportPhase::kExpiry};
    const auto first_report_index = std::ssize(reports_);
    const bool has_tape_ended = time == request_.end_time;
    const auto get_end_reason = [](bool is_expired) {
      return is_expired ? cancel_reason::kExpired : cancel_reason::kClosed;
    };
    for (OverlaySide& side : overlay_.sides) {
      for (RestingOrder& order : side.orders) {
        const bool is_expired = get_deadline(request_, order) <= time;
        if (is_expired || has_tape_ended) cancel_shares(order, get_end_reason(is_expired));
      }
      std::erase_if(side.orders, is_final);
    }
    for (RestingOrder& order : overlay_.cross_orders) {
      const bool is_expired = time >= get_cross_time(request_, order) + kMaxCrossDelay;
      if (is_expired || has_tape_ended) cancel_shares(order, get_end_reason(is_expired));
    }
    std::erase_if(overlay_.cross_orders, is_final);
    overlay_.is_after_close = time >= get_close_time();
    const bool is_hold_over = time >= get_hold_deadline();
    if (is_hold_over && overlay_.is_after_close) cancel_held_orders(cancel_reason::kExpired);
    if (has_tape_ended) cancel_held_orders(cancel_reason::kClosed);
    sort_reports_by_token(first_report_index);
    const bool is_release = is_hold_over && overlay_.get_held_count() != 0;
    if (is_release) release_held_orders();
    if (is_release || time >= overlay_.resume_time || has_tape_ended) match_resting_orders(get_last_key_at(time));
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

  // By side. For this priority, a search_index above applied_event_count is the next fill event or the event count.
  std::array<Priority, 2> searched_priorities_;
};

}  // namespace lomond
