#include "production/production_session.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "adapters/session/client_digests.h"
#include "base/text/text.h"
#include "base/text/units.h"
#include "production/capture/captured_message.h"
#include "protocol/ouch_fields.h"
#include "venue/report_codes.h"

namespace lomond {
namespace {

// An order that has no answer after this time, or after this many reports, is taken to have been ignored.
constexpr Duration kAnswerTimeout = 10 * kSecond;
constexpr std::size_t kMaxAnswerDistance = 1 << 15;
// By how much an answer can precede its order in a capture that was merged from two taps.
constexpr Duration kMaxCaptureSkew = kSecond;
constexpr Timestamp kMaxVenueTime = 48 * 3600 * kSecond;

struct WireTokenHash {
  std::size_t operator()(const ouch::WireToken& token) const {
    return hash_bytes(to_bytes({token.data(), token.size()}));
  }
};

template <typename Value>
using MapByToken = boost::unordered_flat_map<ouch::WireToken, Value, WireTokenHash>;

// An order under one of its tokens.
struct TokenState {
  Symbol symbol;
  Side side = Side::kBuy;
  ouch::Attribution attribution;
  Quantity open_shares = 0;
  std::uint64_t reference = 0;
  Timestamp last_time = 0;
  Timestamp end_time = kNever;
  bool is_consumed = true;  // False for a Replace without an answer, whose token can be used again.
  // Known once the message that introduced the token has been written.
  Token number = 0;
  ClientOrderId client_order_id = 0;
};
using TokenPointer = std::shared_ptr<TokenState>;

struct SentOrder {
  CapturedOrder captured;
  Timestamp send_time = 0;
  std::uint64_t index = 0;
  std::optional<Timestamp> answer_time;

  OrderAction get_action() const { return captured.message->action; }
};
using OrderPointer = std::shared_ptr<SentOrder>;

struct HeldEvent {
  ProductionEvent event;
  std::uint64_t index = 0;
  TokenPointer token;
  TokenPointer previous_token;

  // At one time, orders precede reports.
  auto get_key() const { return std::tuple(event.time, event.content.index() > 0, index); }
};

class MessagePairing {
 public:
  explicit MessagePairing(const CapturedLogin& login)
      : session_{login, Path(login.orders_path) += ".events"},
        orders_(login.orders_path),
        output_(session_.events_path) {}

  ProductionSession pair_messages() {
    for (SpoolReader<SpooledMessage> reports(session_.login.reports_path); reports.get_value() != nullptr;
         reports.advance_value()) {
      const SpooledMessage& message = *reports.get_value();
      while (read_order(message.time)) {
      }
      add_report(message);
      advance_time();
    }
    while (read_order(INT64_MAX)) expire_orders(kNever);
    expire_orders(kNever);
    write_events(kNever);
    output_.flush_block();
    for (const auto& [token, orders] : unanswered_) session_.lost_count += orders.size();
    for (const std::uint64_t bits : symbols_) session_.symbols.push_back(std::bit_cast<Symbol>(bits));
    return session_;
  }

 private:
  // Returns false if no further order was sent until max_time.
  bool read_order(Timestamp max_time) {
    const SpooledMessage* message = orders_.get_value();
    if (message == nullptr || message->time > max_time) return false;
    const auto order = std::make_shared<SentOrder>();
    try {
      *order = {decode_order(session_.login.version, message->bytes), message->time, order_count_++};
    } catch (const Error& error) {
      throw InputError("inbound message {} of login {}: {}", order_count_ + 1, session_.login.name, error.what());
    }
    orders_.advance_value();
    if (!order->captured.message) {
      count_unmodelled_use(order->captured.unmodelled_name, time_);
    } else if (is_duplicate(order->captured)) {
      ++session_.duplicate_count;
    } else {
      unanswered_[order->captured.token].push_back(order);
      sent_orders_.push_back(order);
    }
    return true;
  }

  bool is_duplicate(const CapturedOrder& order) const {
    if (!order.message->has_new_token()) return false;
    if (const TokenPointer state = find_token(order.token); state && state->is_consumed) return true;
    const auto entry = unanswered_.find(order.token);
    return entry != unanswered_.end() && std::ranges::any_of(entry->second, [&](const OrderPointer& other) {
             return other->get_action() == order.message->action &&
                    other->captured.existing_token == order.existing_token;
           });
  }

  TokenPointer find_token(const ouch::WireToken& token) const {
    const auto entry = tokens_.find(token);
    return entry == tokens_.end() ? nullptr : entry->second;
  }

  // Removes and returns the first unanswered order with this token that satisfies `predicate`, or returns nullptr.
  OrderPointer take_order(const ouch::WireToken& token, const auto& predicate) {
    const auto entry = unanswered_.find(token);
    if (entry == unanswered_.end()) return nullptr;
    const auto position =
        std::ranges::find_if(entry->second, [&](const OrderPointer& order) { return predicate(*order); });
    if (position == entry->second.end()) return nullptr;
    OrderPointer order = *position;
    entry->second.erase(position);
    if (entry->second.empty()) unanswered_.erase(entry);
    return order;
  }

  OrderPointer take_answered_order(const CapturedReport& answer, Timestamp receive_time, const TokenState* state) {
    const Report& report = *answer.report;
    const auto is_answered = [&](const SentOrder& order) {
      const OrderMessage& message = *order.captured.message;
      if (report.type == ReportType::kAccepted) return message.action == OrderAction::kEnter;
      if (report.type == ReportType::kRejected) return message.has_new_token();
      if (report.type == ReportType::kCanceled)
        return message.action == OrderAction::kCancel && (message.shares == 0) == (report.shares >= state->open_shares);
      if (report.is_order_modified()) return message.action == OrderAction::kModify;
      return message.action == OrderAction::kReplace && order.captured.existing_token == answer.previous_token;
    };
    OrderPointer order = take_order(answer.token, is_answered);
    // An intended size can be below the shares that have filled.
    if (!order && report.type == ReportType::kCanceled)
      order =
          take_order(answer.token, [](const SentOrder& other) { return other.get_action() == OrderAction::kCancel; });
    while (!order && read_order(receive_time + kMaxCaptureSkew)) order = take_order(answer.token, is_answered);
    return order;
  }

  void add_report(const SpooledMessage& message) {
    CapturedReport captured;
    try {
      captured = decode_report(session_.login.version, message.bytes);
      if (captured.time < 0 || captured.time >= kMaxVenueTime)
        throw Error("timestamp {} is not within 48 hours after midnight", captured.time);
      apply_report(captured, message);
    } catch (const Error& error) {
      throw InputError("the report of login {} with sequence number {}: {}", session_.login.name,
                       session_.login.first_sequence + report_index_, error.what());
    }
    ++report_index_;
    time_ = std::max(time_, captured.time);
  }

  [[noreturn]] static void throw_missing_order_error(const CapturedReport& report, const ouch::WireToken& token) {
    throw Error(
        "the capture has a hole, or starts too late: it lacks the order with token {} to which this report of {} "
        "refers",
        quote_text(wire::trim_padding({token.data(), token.size()})), format_time_of_day(report.time));
  }

  void apply_report(const CapturedReport& captured, const SpooledMessage& message) {
    count_unmodelled_use(captured.unmodelled_name, captured.time);
    Timestamp time = std::max(captured.time, written_time_);
    if (!captured.report) {
      const TokenPointer state = captured.new_reference != 0 ? find_token(captured.token) : nullptr;
      if (state) change_reference(time, *state, {.new_reference = captured.new_reference});
      return;
    }
    ProductionReport result{{*captured.report, ClientDigests::kReportDelay}, message.time, message.login_time};
    Report& report = result.input.report;
    Duration& min_difference = session_.clock_bounds.min_report_difference;
    if (report.type == ReportType::kSystem) return hold_event({{time, result}, report_index_});
    min_difference = std::min(min_difference, message.time - captured.time);

    const bool has_new_token = report.type == ReportType::kAccepted || report.type == ReportType::kRejected ||
                               (report.type == ReportType::kReplaced && !report.is_order_modified());
    const ouch::WireToken& old_token = report.type == ReportType::kReplaced ? captured.previous_token : captured.token;
    TokenPointer old_state;
    if (!has_new_token || report.type == ReportType::kReplaced) {
      old_state = find_token(old_token);
      if (!old_state || !old_state->is_consumed) throw_missing_order_error(captured, old_token);
      time = old_state->last_time = std::max(time, old_state->last_time);
    }
    const bool may_be_answer = report.type == ReportType::kCanceled ? report.code == cancel_reason::kUserRequest
                                                                    : report.type != ReportType::kFilled;
    const OrderPointer order = may_be_answer ? take_answered_order(captured, message.time, old_state.get()) : nullptr;
    if (!order && has_new_token) throw_missing_order_error(captured, captured.token);
    if (order) order->answer_time = time;
    if (!last_answered_order_) last_answered_order_ = order;
    if (report.type == ReportType::kRejected && order->get_action() == OrderAction::kReplace)
      return count_unmodelled_use("rejected Replace", time);

    const TokenPointer state = has_new_token ? create_token(*order, old_state.get(), time) : old_state;
    if (order) {
      const auto reject_reason = report.type == ReportType::kRejected ? std::optional(report.code) : std::nullopt;
      hold_order(*order, time, state, old_state, reject_reason);
    }
    if (has_new_token && old_state) end_token(old_token, old_state, time);
    result.is_unsolicited = report.type == ReportType::kCanceled && !order;
    result.is_final = update_order(captured, state, time);
    hold_event({{time, result}, report_index_, state, report.type == ReportType::kReplaced ? old_state : nullptr});
  }

  // Returns whether the report is the order's last.
  bool update_order(const CapturedReport& captured, const TokenPointer& state, Timestamp time) {
    const Report& report = *captured.report;
    const bool removes_shares = report.type == ReportType::kFilled || report.type == ReportType::kCanceled;
    state->open_shares = removes_shares ? state->open_shares - report.shares : report.shares;
    if (!removes_shares && report.code == order_state::kDead) state->open_shares = 0;
    if (!removes_shares && report.reference != 0) {
      const bool can_rest = report.time_in_force != kImmediateOrCancel && !is_cross_only(report.time_in_force);
      change_reference(time, *state,
                       {.new_reference = report.reference,
                        .price = report.price,
                        .is_displayed = can_rest && ouch::is_supported_display(report.display),
                        .is_day_order = report.time_in_force == kDay});
    }
    if (state->open_shares > 0) return false;
    end_token(captured.token, state, time);
    return true;
  }

  TokenPointer create_token(const SentOrder& order, const TokenState* previous, Timestamp time) {
    const OrderMessage& message = *order.captured.message;
    const auto state = std::make_shared<TokenState>(
        previous != nullptr
            ? TokenState{previous->symbol, previous->side, previous->attribution}
            : TokenState{message.symbol, message.side == 'B' ? Side::kBuy : Side::kSell, order.captured.attribution});
    state->attribution.label = order.captured.attribution.label;
    state->last_time = time;
    if (previous == nullptr) symbols_.insert(message.symbol.get_bits());
    return tokens_[order.captured.token] = state;
  }

  void end_token(const ouch::WireToken& token, const TokenPointer& state, Timestamp time) {
    if (state->end_time != kNever) return;
    state->end_time = time;
    ended_tokens_.emplace_back(token, state);
    if (state->reference != 0) change_reference(time, *state, {});
  }

  void change_reference(Timestamp time, TokenState& state, ReferenceChange change) {
    change.ended_reference = std::exchange(state.reference, change.new_reference);
    change.symbol = state.symbol;
    change.side = state.side;
    hold_event({{time, change}, report_index_});
  }

  void hold_order(const SentOrder& order, Timestamp time, const TokenPointer& state, const TokenPointer& previous_state,
                  std::optional<char> reject_reason = {}) {
    const auto& [firm, capacity, label] = state->attribution;
    ProductionOrder result{
        {0, *order.captured.message}, {order.captured.token, firm, capacity}, {label}, {}, reject_reason};
    if (order.answer_time) {
      result.send_time = order.send_time;
      Duration& min_difference = session_.clock_bounds.min_order_difference;
      min_difference = std::min(min_difference, time - order.send_time);
    }
    count_unmodelled_use(order.captured.unmodelled_name, time);
    hold_event(
        {{time, result}, order.index, state, order.get_action() == OrderAction::kReplace ? previous_state : nullptr});
  }

  void count_unmodelled_use(std::string_view name, Timestamp time) {
    if (!name.empty())
      ++session_.unmodelled_uses.try_emplace(std::string(name), UnmodelledUse{0, time}).first->second.count;
  }

  // Most events come in order.
  void hold_event(HeldEvent held) {
    auto position = held_events_.end();
    if (!held_events_.empty() && held.get_key() < held_events_.back().get_key())
      position = std::ranges::upper_bound(held_events_, held.get_key(), {}, &HeldEvent::get_key);
    held_events_.insert(position, std::move(held));
  }

  void advance_time() {
    report_times_.push_back(time_);
    if (report_times_.size() > 2 * kMaxAnswerDistance) report_times_.pop_front();
    // Returns the time that lies `count` timeouts back.
    const auto get_horizon = [&](std::size_t count) {
      const std::size_t distance = count * kMaxAnswerDistance;
      return std::max(time_ - static_cast<Duration>(count) * kAnswerTimeout,
                      report_times_.size() >= distance ? report_times_[report_times_.size() - distance] : 0);
    };
    expire_orders(get_horizon(1));
    write_events(get_horizon(1));
    for (; !ended_tokens_.empty() && ended_tokens_.front().second->end_time < get_horizon(2);
         ended_tokens_.pop_front()) {
      const auto& [token, state] = ended_tokens_.front();
      if (find_token(token) != state) continue;
      tokens_.erase(token);
      while (take_order(token, [](const SentOrder& order) { return !order.captured.message->has_new_token(); }))
        ++session_.lost_count;
    }
  }

  // Resolves the orders that would have arrived before `time`, and have no answer.
  void expire_orders(Timestamp time) {
    for (; !sent_orders_.empty(); sent_orders_.pop_front()) {
      const OrderPointer& order = sent_orders_.front();
      if (order->answer_time) {
        last_answered_order_ = order;
      } else if (last_answered_order_) {
        Timestamp estimate = *last_answered_order_->answer_time + (order->send_time - last_answered_order_->send_time);
        if (sent_orders_.size() > 1) estimate = std::min(estimate, sent_orders_[1]->answer_time.value_or(kNever));
        if (estimate >= time) return;
        add_ignored_order(*order, std::min(estimate, kMaxVenueTime));
      }
    }
  }

  // The venue ignores an amendment of an order that has ended. The simulated order may still be open, so it matters.
  void add_ignored_order(const SentOrder& order, Timestamp estimate) {
    if (order.get_action() == OrderAction::kEnter) return;
    const bool is_replace = order.get_action() == OrderAction::kReplace;
    const ouch::WireToken& target_token = is_replace ? order.captured.existing_token : order.captured.token;
    const TokenPointer target = find_token(target_token);
    const bool may_get_answer = target ? target->end_time == kNever : is_token_unanswered(target_token);
    if (may_get_answer) return;
    if (!take_order(order.captured.token, [&](const SentOrder& other) { return &other == &order; })) return;
    if (!target || target->end_time > estimate + kAnswerTimeout) {
      ++session_.lost_count;
      return;
    }
    const Timestamp time = std::max({estimate, target->end_time + 1, written_time_});
    if (!is_replace) return hold_order(order, time, target, nullptr);
    const TokenPointer reused_state = find_token(order.captured.token);
    const TokenPointer state = create_token(order, target.get(), time);
    state->is_consumed = false;
    end_token(order.captured.token, state, time);
    if (reused_state && reused_state->is_consumed) tokens_[order.captured.token] = reused_state;
    hold_order(order, time, state, target);
  }

  bool is_token_unanswered(const ouch::WireToken& token) const {
    const auto entry = unanswered_.find(token);
    return entry != unanswered_.end() && std::ranges::any_of(entry->second, [](const OrderPointer& order) {
             return order->captured.message->has_new_token();
           });
  }

  void write_events(Timestamp end_time) {
    for (; !held_events_.empty() && held_events_.front().event.time < end_time; held_events_.pop_front()) {
      auto& [event, index, token, previous_token] = held_events_.front();
      const Token previous_number = previous_token ? previous_token->number : 0;
      if (auto* order = std::get_if<ProductionOrder>(&event.content)) {
        if (order->output.message.has_new_token()) {
          token->number = ++last_number_;
          token->client_order_id = previous_token ? previous_token->client_order_id : token->number;
        }
        order->output.client_order_id = token->client_order_id;
        order->output.message.token = token->number;
        order->output.message.existing_token = previous_number;
        if (session_.order_message_count++ == 0) session_.first_order_time = event.time;
      } else if (auto* report = std::get_if<ProductionReport>(&event.content)) {
        ReportInput& input = report->input;
        if (token) input = {input.report, input.delay, token->client_order_id, token->symbol, token->side};
        input.report.timestamp = event.time;
        input.report.token = token ? token->number : 0;
        input.report.previous_token = previous_number;
        ++session_.report_count;
      }
      output_.append_value(event);
      session_.last_event_time = event.time;
      // A later order with this time could precede one that it depends on.
      written_time_ = event.time + 1;
    }
  }

  ProductionSession session_;
  SpoolReader<SpooledMessage> orders_;
  SpoolWriter<ProductionEvent> output_;
  std::uint64_t order_count_ = 0;
  std::uint64_t report_index_ = 0;
  Timestamp time_ = 0;  // The highest of the reports.
  std::deque<Timestamp> report_times_;
  std::deque<OrderPointer> sent_orders_;  // From the first that has neither an answer nor timed out.
  OrderPointer last_answered_order_;      // Before those.
  MapByToken<boost::container::small_vector<OrderPointer, 1>> unanswered_;
  MapByToken<TokenPointer> tokens_;  // Of the open orders, and those in ended_tokens_.
  std::deque<std::pair<ouch::WireToken, TokenPointer>> ended_tokens_;
  std::deque<HeldEvent> held_events_;  // Sorted. An order that times out goes between them.
  Timestamp written_time_ = 0;
  Token last_number_ = 0;
  std::set<std::uint64_t> symbols_;
};

}  // namespace

ProductionSession pair_messages(const CapturedLogin& login) { return MessagePairing(login).pair_messages(); }

}  // namespace lomond
