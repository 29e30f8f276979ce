#include "parity/difference/order_matching.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "parity/difference/share_pairing.h"
#include "parity/source/trading_reader.h"
#include "protocol/ouch.h"

namespace lomond {
namespace {

bool is_marked_as_overload(const OrderMessage& message) {
  OrderMessage marked_message = message;
  ouch::mark_as_overload(marked_message);
  return message.has_new_token() && marked_message == message;
}

// The gateway journals an amendment of an unanswered Replace only if it reads it before that Replace is matched. One of
// two equal clients may therefore lack such a message, and then has lower token numbers.
class OrderSequence {
 public:
  OrderSequence(const SessionScan& session, bool has_optional_messages) : reader_(session) {
    if (has_optional_messages) find_unanswered_replaces(session);
    read_order();
  }

  // Returns nullptr at the end.
  const SessionEvent* get_order() const { return order_; }
  void read_order() { order_ = reader_.find_event(std::mem_fn(&SessionEvent::get_order)); }

  bool is_order_optional() const { return order_ != nullptr && unanswered_tokens_.contains(get_amended_token()); }

  void skip_order() {
    const OrderMessage& message = order_->get_order()->message;
    if (message.has_new_token()) skipped_tokens_.push_back(message.token);
    read_order();
  }

  // Returns the number that `token` would have without the skipped messages, or 0 for one of those.
  Token renumber_token(Token token) const {
    const auto next = std::ranges::lower_bound(skipped_tokens_, token);
    if (next != skipped_tokens_.end() && *next == token) return 0;
    return token - static_cast<Token>(next - skipped_tokens_.begin());
  }

  bool is_order_overload() const { return is_marked_as_overload(order_->get_order()->message); }

  // With has_strategy, it omits what only an outside client can state.
  SessionEvent normalize_order(bool omits_display, bool has_strategy) const {
    SessionEvent event = *order_;
    auto& order = std::get<OrderOutput>(std::get<Output>(event.content).command);
    order.client_order_id = renumber_token(order.client_order_id);  // It is the token of a client's Enter.
    order.message.token = renumber_token(order.message.token);
    order.message.existing_token = renumber_token(order.message.existing_token);
    if (has_strategy) {
      order.client_order_id = 0;  // The token identifies the order.
      if (order.message.side == 'T' || order.message.side == 'E') order.message.side = 'S';
      if (order.message.display == 'A') order.message.display = 'Y';
      if (order.message.display == 'L') order.message.display = 'P';
    }
    if (omits_display) order.message.display = 0;
    return event;
  }

 private:
  void find_unanswered_replaces(const SessionScan& session) {
    for (TradingReader reader(session); const SessionEvent* event = reader.read_event();) {
      const OrderOutput* order = event->get_order();
      if (order != nullptr && order->message.action == OrderAction::kReplace)
        unanswered_tokens_.insert(order->message.token);
      if (const ReportInput* input = event->get_report()) unanswered_tokens_.erase(input->report.token);
    }
  }

  Token get_amended_token() const {
    const OrderMessage& message = order_->get_order()->message;
    return message.action == OrderAction::kReplace ? message.existing_token : message.token;
  }

  TradingReader reader_;
  const SessionEvent* order_ = nullptr;
  boost::unordered_flat_set<Token> unanswered_tokens_;
  std::vector<Token> skipped_tokens_;  // Ascending.
};

std::optional<UnequalPair> find_unmatched_order(const SessionPair& sessions, Sides<OrderSequence>& sequences,
                                                bool& has_overload) {
  OrderSequence& left = sequences[0];
  OrderSequence& right = sequences[1];
  const bool has_strategy = sessions[0]->coverage.is_replayable != sessions[1]->coverage.is_replayable;
  UnequalPair pair;
  while (left.get_order() != nullptr || right.get_order() != nullptr) {
    const bool has_both = left.get_order() != nullptr && right.get_order() != nullptr;
    const bool is_overload = has_both && (left.is_order_overload() || right.is_order_overload());
    if (has_both && have_same_message(left.normalize_order(is_overload, has_strategy),
                                      right.normalize_order(is_overload, has_strategy))) {
      has_overload |= is_overload;
      left.read_order();
      right.read_order();
      ++pair.index;
    } else if (left.is_order_optional() || right.is_order_optional()) {
      (left.is_order_optional() ? left : right).skip_order();
    } else {
      for (const std::size_t side : {0, 1}) {
        if (const SessionEvent* order = sequences[side].get_order()) pair.events[side] = *order;
        if (!pair.events[side] && !sessions[side]->has_all_trading()) return std::nullopt;
      }
      // A client's stream gives an order the time of the preceding report.
      for (const std::size_t side : {0, 1}) {
        std::optional<SessionEvent>& order = pair.events[side];
        if (order && !sessions[side]->coverage.is_replayable) order->time = order->arrival_time.value_or(order->time);
      }
      return pair;
    }
  }
  return std::nullopt;
}

std::vector<SessionEvent> read_fills_by_order(const SessionScan& session) {
  DeliveredTradingReader reader(session);
  std::vector<SessionEvent> fills;
  while (const SessionEvent* fill = reader.find_event(std::mem_fn(&SessionEvent::is_fill))) fills.push_back(*fill);
  std::ranges::stable_sort(fills, {}, [](const SessionEvent& fill) { return fill.get_report()->report.token; });
  return fills;
}

std::optional<UnequalPair> find_unmatched_fill(const SessionPair& sessions, const Sides<OrderSequence>& sequences) {
  const Sides<std::vector<SessionEvent>> fills{read_fills_by_order(*sessions[0]), read_fills_by_order(*sessions[1])};
  const auto get_key = [&](std::size_t side, const SessionEvent& event) {
    const ReportInput& fill = *event.get_report();
    return std::tuple(sequences[side].renumber_token(fill.report.token), fill.symbol, fill.side, fill.report.price,
                      fill.report.shares);
  };
  const auto mismatch = std::ranges::mismatch(
      fills[0], fills[1],
      [&](const SessionEvent& left, const SessionEvent& right) { return get_key(0, left) == get_key(1, right); });
  UnequalPair pair{static_cast<std::uint64_t>(mismatch.in1 - fills[0].begin())};
  for (const std::size_t side : {0, 1}) {
    if (pair.index < fills[side].size()) pair.events[side] = fills[side][pair.index];
  }
  return pair.events[0] || pair.events[1] ? std::optional(pair) : std::nullopt;
}

// Returns the earliest difference in the shares or prices of one token's fills.
std::optional<UnequalPair> find_unpaired_share(const SessionPair& sessions, const Sides<OrderSequence>& sequences) {
  std::map<Token, Sides<std::vector<SessionEvent>>> fills_by_token;
  for (const std::size_t side : {0, 1}) {
    for (const SessionEvent& fill : read_fills_by_order(*sessions[side]))
      fills_by_token[sequences[side].renumber_token(fill.get_report()->report.token)][side].push_back(fill);
  }
  std::optional<UnequalPair> first_pair;
  Timestamp first_time = kNever;
  for (std::uint64_t index = 0; const auto& [token, events] : fills_by_token) {
    Sides<std::vector<ComparedFill>> fills;
    for (const std::size_t side : {0, 1}) {
      for (const SessionEvent& event : events[side]) {
        const Report& report = event.get_report()->report;
        fills[side].push_back({report.timestamp, report.price, report.shares});
      }
    }
    const Sides<std::size_t> indices = pair_shares({fills[0], fills[1]}).indices;
    UnequalPair pair{index + indices[0]};
    Timestamp time = kNever;
    for (const std::size_t side : {0, 1}) {
      if (indices[side] == fills[side].size()) continue;
      pair.events[side] = events[side][indices[side]];
      time = std::min(time, fills[side][indices[side]].time);
    }
    if (time < first_time) std::tie(first_time, first_pair) = std::pair(time, pair);
    index += fills[0].size();
  }
  return first_pair;
}

}  // namespace

bool match_orders(const SessionPair& sessions, bool are_both_whole, TradingDifference& trading) {
  const bool are_clients = !sessions[0]->coverage.is_replayable && !sessions[1]->coverage.is_replayable;
  Sides<OrderSequence> sequences{OrderSequence(*sessions[0], are_clients), OrderSequence(*sessions[1], are_clients)};
  bool has_overload = false;
  trading.first_order = find_unmatched_order(sessions, sequences, has_overload);
  const bool has_import = sessions[0]->run->is_imported() || sessions[1]->run->is_imported();
  if (are_both_whole)
    trading.first_fill = (has_import ? find_unpaired_share : find_unmatched_fill)(sessions, sequences);
  return has_overload;
}

}  // namespace lomond
