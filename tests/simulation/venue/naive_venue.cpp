#include "tests/simulation/venue/naive_venue.h"

#include <map>
#include <optional>

#include "protocol/itch.h"

namespace lomond {
namespace {

using Locate = itch::StockLocate;
// Sorts best first on either side: the price, negated for a buy, then a sequence number shared by tape and session.
using QueuePosition = std::pair<std::int64_t, std::int64_t>;

struct TapeOrder {
  bool is_buy;
  std::int64_t price, shares, consumed_shares;
  QueuePosition position;
};

struct HiddenExecution {
  Timestamp time;
  std::int64_t price;
  TapeOrder order;  // With the executed shares.
};

struct Stock {
  Symbol symbol;
  char trading_state = 'T', operational_state = 'T';
  std::int64_t position = 0;
  bool has_half_cents = false, is_restricted = false;
  std::vector<HiddenExecution> executions;  // The non-printable ones since the last cross.
  Timestamp resume_time = kNever;
  std::map<std::uint64_t, TapeOrder> orders;
  std::map<QueuePosition, TapeOrder*> queues[2];  // Indexed by is_buy.

  bool is_halted() const { return trading_state != 'T' || operational_state != 'T'; }
  std::int64_t get_best_bid() const { return queues[1].empty() ? 0 : queues[1].begin()->second->price; }
  bool is_crossed() const {
    return !queues[0].empty() && !queues[1].empty() &&
           queues[1].begin()->second->price >= queues[0].begin()->second->price;
  }
};

struct SessionOrder {
  OrderMessage message;
  Locate locate;
  bool is_buy;
  std::int64_t open_shares, filled_shares;
  Timestamp arrival_time;
  QueuePosition position;
  char awaited_cross = 0;  // O or C while the order is held.
  char only_cross = 0;     // O or C for an on-open or on-close order.
  bool was_above_bid = false;

  std::int64_t get_limit() const { return message.price == 0x7FFF'FFFF && !is_buy ? 0 : message.price; }
  bool accepts_price(std::int64_t price) const { return is_buy ? price <= get_limit() : price >= get_limit(); }
};

class NaiveVenue {
 public:
  NaiveVenue(const VenueLimits& limits, Timestamp start_time, const SessionAccount& account)
      : limits_(limits), start_time_(start_time), marks_short_sales_(account.marks_short_sales) {
    for (const StartingPosition& position : account.starting_positions)
      starting_positions_[position.symbol.get_bits()] = position.quantity;
    reports_.push_back({.timestamp = start_time, .code = 'S'});
  }

  std::vector<Report> run_day(ByteSpan tape, const std::vector<TimedOrder>& inbound) {
    const itch::MessageRange messages(tape);
    Timestamp end_time = 0;
    for (const itch::MessageView message : messages) end_time = message.get_timestamp() + 1;
    auto message = messages.begin();
    auto order = inbound.begin();
    while (!has_ended_ || order != inbound.end()) {
      now_ = message != messages.end() ? (*message).get_timestamp() : has_ended_ ? kNever : end_time;
      if (order != inbound.end()) now_ = std::min(now_, order->arrival_time);
      for (const SessionOrder& open_order : orders_) now_ = std::min(now_, get_expiry_time(open_order));
      if (!resume_times_.empty()) now_ = std::min(now_, resume_times_.begin()->first);
      for (; message != messages.end() && (*message).get_timestamp() == now_; ++message) apply_tape_message(*message);
      expire_orders(now_ == end_time);
      for (; order != inbound.end() && order->arrival_time == now_; ++order) apply_inbound_message(order->message);
    }
    return reports_;
  }

 private:
  QueuePosition assign_position(bool is_buy, std::int64_t price) { return {is_buy ? -price : price, ++sequence_}; }

  void remove_closed_orders() {
    std::erase_if(orders_, [](const SessionOrder& order) { return order.open_shares == 0; });
  }

  void report_fill(SessionOrder& order, std::int64_t shares, std::int64_t price, char flag) {
    order.open_shares -= shares;
    order.filled_shares += shares;
    stocks_[order.locate].position += order.is_buy ? shares : -shares;
    reports_.push_back({.type = ReportType::kFilled,
                        .timestamp = now_,
                        .token = order.message.token,
                        .shares = static_cast<std::uint32_t>(shares),
                        .price = static_cast<std::uint32_t>(price),
                        .code = flag,
                        .reference = ++fill_count_});
  }

  void report_cancel(SessionOrder& order, std::int64_t shares, char reason) {
    order.open_shares -= shares;
    reports_.push_back({.type = ReportType::kCanceled,
                        .timestamp = now_,
                        .token = order.message.token,
                        .shares = static_cast<std::uint32_t>(shares),
                        .code = reason});
  }

  // Divides `shares` among the orders at the front of one side, and returns the number filled.
  std::int64_t fill_front(Locate locate, bool is_buy, std::int64_t shares, std::optional<std::int64_t> price) {
    if (!can_fill_) return 0;
    const auto& queue = stocks_[locate].queues[is_buy];
    std::map<QueuePosition, SessionOrder*> candidates;
    for (SessionOrder& order : orders_) {
      if (order.awaited_cross != 0 || order.only_cross != 0) continue;
      if (order.locate != locate || order.is_buy != is_buy || (price && !order.accepts_price(*price))) continue;
      if (queue.empty() || order.position < queue.begin()->first) candidates[order.position] = &order;
    }
    std::int64_t total = 0;
    for (const auto& [position, order] : candidates) {
      if (total >= shares) break;
      test_displayed_order(*order, previous_best_bid_);
      const std::int64_t fill_shares = std::min(shares - total, order->open_shares);
      if (fill_shares == 0) continue;
      report_fill(*order, fill_shares, order->message.price, 'A');
      total += fill_shares;
    }
    remove_closed_orders();
    return total;
  }

  static bool has_valid_price(itch::MessageView message) {
    return message.get_price() >= 1 && message.get_price() <= 2'000'000'000;
  }

  // Buys first, and each side in priority.
  std::vector<SessionOrder*> get_sorted_orders(Locate locate) {
    std::vector<SessionOrder*> orders;
    for (SessionOrder& order : orders_) {
      if (order.locate == locate && order.open_shares > 0) orders.push_back(&order);
    }
    std::ranges::sort(orders, {}, &SessionOrder::position);
    return orders;
  }

  bool can_trade(const Stock& stock) const {
    return !stock.is_halted() && !stock.is_crossed() && system_close_time_ == kNever;
  }

  void release_orders(Locate locate) {
    for (SessionOrder* order : get_sorted_orders(locate)) {
      if (order->awaited_cross == 'O') order->awaited_cross = 0;
    }
  }

  void match_resting_orders(Locate locate) {
    stocks_[locate].resume_time = kNever;
    for (SessionOrder* order : get_sorted_orders(locate)) {
      if (order->awaited_cross == 0 && order->only_cross == 0 && can_trade(stocks_[locate])) take_shares(*order);
    }
  }

  void apply_price_test(SessionOrder& order, std::int64_t price, std::int64_t best_bid) {
    const Stock& stock = stocks_[order.locate];
    if (!stock.is_restricted || price > best_bid) return;
    std::int64_t short_shares = order.message.side == 'T' ? order.open_shares : 0;
    if (order.message.side == 'S' && !marks_short_sales_)
      short_shares = std::min(order.open_shares, order.open_shares - stock.position);
    if (short_shares > 0) report_cancel(order, short_shares, 'D');
  }

  void test_displayed_order(SessionOrder& order, std::int64_t best_bid) {
    order.was_above_bid |= order.message.price > best_bid;
    if (!order.was_above_bid) apply_price_test(order, order.message.price, best_bid);
  }

  // Returns the tape's orders as they were before the executions of the cross.
  std::vector<TapeOrder> get_book_before_cross(const Stock& stock, std::int64_t price) const {
    std::vector<TapeOrder> orders;
    for (const auto& [reference, order] : stock.orders) orders.push_back(order);
    for (const HiddenExecution& execution : stock.executions) {
      if (execution.price == price && now_ - execution.time <= 5 * kSecond) orders.push_back(execution.order);
    }
    return orders;
  }

  void apply_cross(itch::MessageView message) {
    if (system_close_time_ != kNever) return;
    const Locate locate = message.get_stock_locate();
    const bool opens = message.get_cross_type() == 'O' || market_open_time_ != kNever;
    const bool closes = message.get_cross_type() == 'C';
    const std::int64_t cross_shares =
        has_valid_price(message) ? static_cast<std::int64_t>(message.get_cross_shares()) : 0;
    std::array volumes{cross_shares, cross_shares};  // Indexed by is_buy.
    for (SessionOrder* order : get_sorted_orders(locate)) {
      std::int64_t& volume = volumes[order->is_buy];
      if (order->only_cross != 0 && order->only_cross != message.get_cross_type()) continue;
      if ((order->awaited_cross == 'O' && !opens) || (order->awaited_cross == 'C' && !closes)) continue;
      if (!order->accepts_price(message.get_price())) continue;
      std::int64_t shares = volume, best_bid = 0;
      for (const TapeOrder& tape_order : get_book_before_cross(stocks_[locate], message.get_price())) {
        if (tape_order.is_buy) best_bid = std::max(best_bid, tape_order.price);
        const bool is_ahead = tape_order.is_buy == order->is_buy && tape_order.position < order->position;
        if (is_ahead && order->message.price == message.get_price()) shares -= tape_order.shares;
      }
      if (shares > 0) apply_price_test(*order, message.get_price(), best_bid);
      shares = std::min(shares, order->open_shares);
      if (shares <= 0) continue;
      volume -= shares;
      report_fill(*order, shares, message.get_price(), closes ? 'C' : message.get_cross_type() == 'O' ? 'O' : 'H');
    }
    std::vector<SessionOrder*> orders = get_sorted_orders(locate);
    std::ranges::sort(orders, {}, [](const SessionOrder* order) { return order->message.token; });
    for (SessionOrder* order : orders) {
      if ((closes && order->awaited_cross == 'C') || order->only_cross == message.get_cross_type())
        report_cancel(*order, order->open_shares, 'T');
    }
    if (opens) release_orders(locate);
    match_resting_orders(locate);
    remove_closed_orders();
  }

  void add_tape_order(itch::MessageView message, std::uint64_t reference, bool is_buy, std::int64_t consumed_shares) {
    const std::int64_t price = message.get_price(), shares = message.get_shares();
    consumed_shares += fill_front(message.get_stock_locate(), !is_buy, shares - consumed_shares, price);
    Stock& stock = stocks_[message.get_stock_locate()];
    stock.has_half_cents |= price > 10'000 && price % 100 == 50;
    TapeOrder& order =
        stock.orders[reference] = {is_buy, price, shares, consumed_shares, assign_position(is_buy, price)};
    stock.queues[is_buy][order.position] = &order;
  }

  void update_tape_order(itch::MessageView message, Stock& stock) {
    const char type = message.get_type();
    const Locate locate = message.get_stock_locate();
    TapeOrder& order = stock.orders.at(message.get_order_reference());
    if (type == 'E') fill_front(locate, order.is_buy, message.get_shares(), std::nullopt);
    if (type == 'C' && message.is_printable() && has_valid_price(message))
      fill_front(locate, order.is_buy, message.get_shares(), message.get_price());
    if (type == 'C' && !message.is_printable()) {
      stock.executions.push_back({now_, message.get_price(), order});
      stock.executions.back().order.shares = message.get_shares();
    }
    order.shares -= type == 'D' || type == 'U' ? order.shares : message.get_shares();
    if (order.shares > 0) return;
    const TapeOrder old_order = order;
    stock.queues[order.is_buy].erase(order.position);
    stock.orders.erase(message.get_order_reference());
    if (type == 'U')
      add_tape_order(message, message.get_new_order_reference(), old_order.is_buy, old_order.consumed_shares);
  }

  void apply_tape_message(itch::MessageView message) {
    const char type = message.get_type();
    const Locate locate = message.get_stock_locate();
    Stock& stock = stocks_[locate];
    can_fill_ = can_trade(stock);
    previous_best_bid_ = stock.get_best_bid();
    const bool is_hidden_execution = type == 'C' && !message.is_printable();
    const bool is_add_or_trade =
        std::string_view("AFUECP").find(type) != std::string_view::npos && !is_hidden_execution;
    if (stock.resume_time != kNever && is_add_or_trade) {
      match_resting_orders(locate);
      remove_closed_orders();
    }
    update_stock(message, stock);
    if (can_fill_ || !can_trade(stock)) return;
    stock.resume_time = now_ + (type == 'H' || is_hidden_execution ? kSecond : 0);
    resume_times_.emplace(stock.resume_time, locate);
  }

  void close_market() {
    market_close_time_ = std::min(market_close_time_, now_);
    for (SessionOrder& order : orders_) {
      if (order.message.time_in_force == 99'998) order.awaited_cross = 'C';
    }
  }

  void update_stock(itch::MessageView message, Stock& stock) {
    const char type = message.get_type();
    const Locate locate = message.get_stock_locate();
    if (type == 'S') {
      system_events_ += message.get_event_code();
      if (message.get_event_code() == 'Q') market_open_time_ = std::min(market_open_time_, now_);
      if (message.get_event_code() == 'M') close_market();
      if (message.get_event_code() == 'E') system_close_time_ = std::min(system_close_time_, now_);
    } else if (type == 'R') {
      stock.symbol = message.get_symbol();
      if (locates_.emplace(stock.symbol.get_bits(), locate).second)
        stock.position = starting_positions_[stock.symbol.get_bits()];
    } else if (type == 'H') {
      stock.trading_state = message.get_trading_state();
    } else if (type == 'h' && message.get_market_code() == 'Q') {
      stock.operational_state = message.get_halt_action();
    } else if (type == 'Q') {
      apply_cross(message);
      stock.executions.clear();
    } else if (type == 'Y') {
      stock.is_restricted = message.get_bytes().back() != '0';
    } else if (type == 'P' && has_valid_price(message)) {
      for (const bool is_buy : {false, true}) fill_front(locate, is_buy, message.get_shares(), message.get_price());
    } else if (type == 'A' || type == 'F') {
      add_tape_order(message, message.get_order_reference(), message.get_side_code() == 'B', 0);
    } else if (type == 'E' || type == 'C' || type == 'X' || type == 'D' || type == 'U') {
      update_tape_order(message, stock);
    }
  }

  bool has_seen(char event_code) const { return system_events_.find(event_code) != std::string::npos; }

  // Also returns when an order's hold begins or ends.
  Timestamp get_expiry_time(const SessionOrder& order) const {
    if (order.awaited_cross == 'O') return std::min(market_open_time_ + 5 * kSecond, market_close_time_);
    if (order.only_cross == 'O') return market_open_time_ + 5 * kSecond;
    if (order.awaited_cross == 'C' || order.only_cross == 'C') return market_close_time_ + 5 * kSecond;
    const TimeInForce seconds = order.message.time_in_force;
    return seconds == 99'998  ? market_close_time_
           : seconds > 99'998 ? system_close_time_
                              : order.arrival_time + seconds * kSecond;
  }

  void expire_orders(bool is_end_of_tape) {
    std::map<Locate, std::map<Token, SessionOrder*>> expired;
    for (SessionOrder& order : orders_) {
      if (is_end_of_tape || get_expiry_time(order) == now_) expired[order.locate][order.message.token] = &order;
    }
    for (; !resume_times_.empty() && resume_times_.begin()->first == now_; resume_times_.erase(resume_times_.begin())) {
      expired.try_emplace(resume_times_.begin()->second);
    }
    for (const auto& [locate, orders] : expired) {
      bool is_release = false;
      for (const auto& [token, order] : orders) {
        if (order->awaited_cross != 'O' && get_expiry_time(*order) == now_) {
          report_cancel(*order, order->open_shares, 'T');
        } else if (is_end_of_tape) {
          report_cancel(*order, order->open_shares, 'E');
        }
        is_release |= order->awaited_cross == 'O';
      }
      if (is_release) release_orders(locate);
      if (is_release || stocks_[locate].resume_time == now_) match_resting_orders(locate);
    }
    remove_closed_orders();
    if (is_end_of_tape) reports_.push_back({.timestamp = std::max(now_, start_time_), .code = 'E'});
    has_ended_ |= is_end_of_tape;
  }

  // Returns the reject reason, or 0.
  char check_message(const OrderMessage& message, bool is_for_cross = false) {
    credit_ = std::min(limits_.throttle_burst * kSecond, credit_ + (now_ - credit_time_) * limits_.throttle_rate);
    credit_time_ = now_;
    const bool is_throttled = credit_ < kSecond;
    if (!is_throttled) credit_ -= kSecond;
    if (has_ended_ || now_ >= system_close_time_) return 'C';
    if (message.action == OrderAction::kEnter && message.time_in_force == 99'998 && has_seen('M')) return 'C';
    if (has_seen('O') && !has_seen('S') && !has_seen('Q') && now_ < (9 * 3600 + 30 * 60) * kSecond) return 'C';
    if (is_throttled) return 't';
    if (message.action == OrderAction::kModify) return message.shares > limits_.max_order_quantity ? 'Z' : 0;
    if ((message.display & 0x80) != 0) return static_cast<char>(message.display & 0x7F);
    if (std::string_view("YAPL").find(message.display) == std::string_view::npos) return 'D';
    if (message.shares < 1 || message.shares > limits_.max_order_quantity) return 'Z';
    const bool is_market_order = message.price == 0x7FFF'FFFF && is_for_cross;
    if (!is_market_order && (message.price < 1 || message.price > 1'999'999'900)) return 'X';
    if (!is_market_order && message.price >= 10'000 && message.price % 50 != 0) return 'X';
    if (message.action == OrderAction::kReplace) return 0;
    if (std::string_view("BSTE").find(message.side) == std::string_view::npos) return 'O';
    return locates_.contains(message.symbol.get_bits()) ? 0 : 'S';
  }

  char check_market(const SessionOrder& order) {
    const Stock& stock = stocks_[order.locate];
    if (order.message.price > 10'000 && order.message.price % 100 == 50 && !stock.has_half_cents) return 'X';
    const bool is_quoting =
        stock.operational_state == 'T' && (stock.trading_state == 'P' || stock.trading_state == 'Q');
    if (stock.is_halted() && (!is_quoting || order.message.time_in_force == 0)) return 'H';
    if (stock.is_crossed() && !is_quoting) return 'q';
    if (std::ranges::count(orders_, order.locate, &SessionOrder::locate) >= limits_.max_open_orders) return 'n';
    return exceeds_position_limit(order, order.open_shares) ? 'm' : 0;
  }

  bool exceeds_position_limit(const SessionOrder& order, std::int64_t added_shares) {
    const std::int64_t position = stocks_[order.locate].position;
    std::int64_t exposure = added_shares + (order.is_buy ? position : -position);
    for (const SessionOrder& other : orders_) {
      if (other.locate == order.locate && other.is_buy == order.is_buy) exposure += other.open_shares;
    }
    return limits_.max_position != 0 && exposure > limits_.max_position;
  }

  void apply_inbound_message(const OrderMessage& message) {
    const Token old_token = message.action == OrderAction::kReplace ? message.existing_token : message.token;
    const auto old_order =
        std::ranges::find_if(orders_, [&](const SessionOrder& order) { return order.message.token == old_token; });
    if (message.action == OrderAction::kCancel) {
      if (old_order == orders_.end()) return;
      const std::int64_t excess = old_order->open_shares + old_order->filled_shares - message.shares;
      if (excess > 0) report_cancel(*old_order, std::min(excess, old_order->open_shares), 'U');
      return remove_closed_orders();
    }
    if (message.action == OrderAction::kModify) {
      const char reason = check_message(message);
      if (old_order != orders_.end()) modify_order(*old_order, message, reason);
      return remove_closed_orders();
    }
    if (message.token <= highest_token_) return;
    highest_token_ = message.token;
    const bool replaces_cross_order =
        message.action == OrderAction::kReplace && old_order != orders_.end() && old_order->only_cross != 0;
    const char reason = check_message(message, replaces_cross_order || is_cross_only(message.time_in_force));
    if (message.action == OrderAction::kEnter) return enter_order(message, reason);
    if (old_order == orders_.end()) return;
    const SessionOrder replaced_order = *old_order;
    orders_.erase(old_order);
    replace_order(replaced_order, message, reason);
  }

  void enter_order(const OrderMessage& message, char reason) {
    if (reason == 0) {
      SessionOrder order{message, locates_.at(message.symbol.get_bits()), message.side == 'B', message.shares, 0};
      if (message.time_in_force == kOnOpen) order.only_cross = 'O';
      if (message.time_in_force == kOnClose) order.only_cross = 'C';
      reason = order.only_cross != 0 && has_seen(order.only_cross == 'O' ? 'Q' : 'M') ? 'R' : check_market(order);
      if (reason == 0) return match_order(order, ReportType::kAccepted);
    }
    reports_.push_back({.type = ReportType::kRejected, .timestamp = now_, .token = message.token, .code = reason});
  }

  void replace_order(SessionOrder old_order, const OrderMessage& message, char reason) {
    SessionOrder order = old_order;
    order.message = message;
    order.message.side = old_order.message.side;
    if (order.only_cross != 0) order.message.time_in_force = old_order.message.time_in_force;
    order.open_shares = std::max<std::int64_t>(0, message.shares - order.filled_shares);
    if (order.message.time_in_force == 99'998 && has_seen('M') && old_order.awaited_cross != 'C') reason = 'C';
    if (reason == 0) reason = check_market(order);
    if (reason == 0) return match_order(order, ReportType::kReplaced);
    const std::map<char, char> reasons{{'C', 'E'}, {'t', 't'}, {'H', 'H'}, {'q', 'H'}, {'m', 'S'}};
    report_cancel(old_order, old_order.open_shares, reasons.contains(reason) ? reasons.at(reason) : 'Z');
  }

  void modify_order(SessionOrder& order, const OrderMessage& message, char reason) {
    const std::int64_t increase = std::max<std::int64_t>(0, message.shares - order.filled_shares) - order.open_shares;
    const bool keeps_side = std::string_view(order.is_buy ? "B" : "STE").find(message.side) != std::string_view::npos;
    bool needs_price_test = false;
    if (keeps_side && (increase <= 0 || (reason == 0 && !exceeds_position_limit(order, increase)))) {
      needs_price_test = increase > 0 || order.message.side != message.side;
      order.message.side = message.side;
      order.open_shares += increase;
      if (increase > 0) move_to_back_of_queue(order);
    }
    reports_.push_back({.type = ReportType::kReplaced,
                        .timestamp = now_,
                        .token = message.token,
                        .previous_token = message.token,
                        .side = order.message.side,
                        .shares = static_cast<std::uint32_t>(order.open_shares),
                        .reference = ++order_count_});
    if (!needs_price_test) return;
    order.was_above_bid = false;
    const Stock& stock = stocks_[order.locate];
    if (order.awaited_cross == 0 && order.only_cross == 0 && !stock.is_halted())
      test_displayed_order(order, stock.get_best_bid());
  }

  void move_to_back_of_queue(SessionOrder& order) {
    order.arrival_time = now_;
    order.position = assign_position(order.is_buy, order.get_limit());
  }

  void take_shares(SessionOrder& order) {
    for (const auto& [position, tape_order] : stocks_[order.locate].queues[!order.is_buy]) {
      if (!order.accepts_price(tape_order->price)) break;
      if (tape_order->shares > tape_order->consumed_shares)
        apply_price_test(order, order.message.price, tape_order->price);
      const std::int64_t shares = std::min(order.open_shares, tape_order->shares - tape_order->consumed_shares);
      if (shares <= 0) continue;
      if (order.message.display == 'P' || order.message.display == 'L')
        return report_cancel(order, order.open_shares, 'G');
      tape_order->consumed_shares += shares;
      report_fill(order, shares, tape_order->price, 'R');
    }
  }

  void match_order(SessionOrder order, ReportType type) {
    const OrderMessage& message = order.message;
    Stock& stock = stocks_[order.locate];
    reports_.push_back({type, now_, message.token, message.existing_token, stock.symbol, message.side,
                        static_cast<std::uint32_t>(order.open_shares), message.price,
                        order.only_cross != 0 ? message.time_in_force : std::min(message.time_in_force, 99'999U),
                        message.display, order.open_shares > 0 ? 'L' : 'D', ++order_count_});
    if (order.open_shares == 0) return;
    for (const SessionOrder& other : orders_) {
      if (order.only_cross != 0 || other.only_cross != 0) continue;
      if (other.locate == order.locate && other.is_buy != order.is_buy && order.accepts_price(other.message.price)) {
        return report_cancel(order, order.open_shares, 'Q');
      }
    }
    const bool awaits_open = order.awaited_cross == 'O' || (has_seen('S') && !has_seen('Q'));
    order.awaited_cross = message.time_in_force == 99'998 && awaits_open ? 'O' : 0;
    if (message.time_in_force == 99'998 && has_seen('M')) order.awaited_cross = 'C';
    order.was_above_bid = false;
    if (order.awaited_cross == 0 && order.only_cross == 0 && !stock.is_halted()) {
      const auto& queue = stock.queues[!order.is_buy];
      if (stock.resume_time != kNever && !queue.empty() && order.accepts_price(queue.begin()->second->price)) {
        match_resting_orders(order.locate);
        remove_closed_orders();
      }
      test_displayed_order(order, stock.get_best_bid());
      take_shares(order);
    }
    if (order.open_shares == 0) return;
    if (message.time_in_force == 0) return report_cancel(order, order.open_shares, 'I');
    move_to_back_of_queue(order);
    orders_.push_back(order);
  }

  VenueLimits limits_;
  Timestamp start_time_;
  bool marks_short_sales_;
  std::multimap<Timestamp, Locate> resume_times_;
  Timestamp now_ = 0, market_close_time_ = kNever, system_close_time_ = kNever, credit_time_ = 0;
  Timestamp market_open_time_ = kNever;
  std::string system_events_;
  std::map<std::uint64_t, std::int64_t> starting_positions_;
  bool has_ended_ = false, can_fill_ = false;
  std::int64_t previous_best_bid_ = 0;  // Before the current tape message.
  std::int64_t sequence_ = 0, credit_ = limits_.throttle_burst * kSecond;
  std::uint64_t highest_token_ = 0, order_count_ = 0, fill_count_ = 0;
  std::map<Locate, Stock> stocks_;
  std::map<std::uint64_t, Locate> locates_;
  std::vector<SessionOrder> orders_;
  std::vector<Report> reports_;
};

}  // namespace

std::vector<Report> run_naive_venue(ByteSpan tape, const std::vector<TimedOrder>& orders, const VenueLimits& limits,
                                    Timestamp start_time, const SessionAccount& account) {
  return NaiveVenue(limits, start_time, account).run_day(tape, orders);
}

}  // namespace lomond
