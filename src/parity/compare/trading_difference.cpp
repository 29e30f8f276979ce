#include "parity/compare/trading_difference.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "parity/source/event_reader.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kTimelineEventsPerDirection = 8;

// How far after an event the counterpart of the other session's event is searched for.
constexpr std::size_t kMaxExtraEventCount = 8;
constexpr Duration kMaxCounterpartDistance = kSecond;

// Identifiers shift after an extra order, so these two ignore them.
auto get_event_kind(const SessionEvent& event) {
  const OrderOutput* order = event.get_order();
  return order != nullptr ? std::tuple(order->message.action, event.get_symbol(), event.get_order_side())
                          : std::tuple(OrderAction::kEnter, event.get_symbol(), event.get_report()->side);
}

auto get_event_terms(const SessionEvent& event) {
  const auto get_terms = [&](const auto& message) {
    return std::tuple(get_event_kind(event), Price{message.price}, Quantity{message.shares});
  };
  return event.is_fill() ? get_terms(event.get_report()->report) : get_terms(event.get_order()->message);
}

bool are_close_in_time(const SessionEvent& first, const SessionEvent& second) {
  return std::abs(get_origin_time(first) - get_origin_time(second)) <= kMaxCounterpartDistance;
}

// Returns the side whose event has no counterpart, if any. The readers are positioned after the two events.
std::optional<std::size_t> find_extra_side(const UnequalPair& pair, Sides<TradingReader>& readers, auto is_listed) {
  const auto& [left, right] = pair.events;
  const bool is_same_kind = get_event_kind(*left) == get_event_kind(*right);
  if (is_same_kind && get_origin_time(*left) == get_origin_time(*right)) return std::nullopt;
  Sides<bool> has_other_event_later{};
  for (const std::size_t side : {0, 1}) {
    const SessionEvent& other = *pair.events[1 - side];
    for (std::size_t count = 0; count < kMaxExtraEventCount && !has_other_event_later[side]; ++count) {
      const SessionEvent* event = readers[side].find_event(is_listed);
      has_other_event_later[side] =
          event != nullptr && get_event_terms(*event) == get_event_terms(other) && are_close_in_time(*event, other);
    }
  }
  if (has_other_event_later[0] != has_other_event_later[1]) return has_other_event_later[0] ? 0 : 1;
  const bool are_counterparts = is_same_kind && are_close_in_time(*left, *right);
  return are_counterparts ? std::nullopt : std::optional(pair.get_earlier_side());
}

std::optional<UnequalPair> find_first_unequal_pair(const SessionPair& sessions, auto is_listed, auto get_key) {
  Sides<TradingReader> readers{TradingReader(*sessions[0]), TradingReader(*sessions[1])};
  for (UnequalPair pair;; ++pair.index) {
    const Sides<const SessionEvent*> events{readers[0].find_event(is_listed), readers[1].find_event(is_listed)};
    if (events[0] != nullptr && events[1] != nullptr && get_key(*events[0]) == get_key(*events[1])) continue;
    for (const std::size_t side : {0, 1}) {
      if (events[side] != nullptr) {
        pair.events[side] = *events[side];
      } else if (events[1 - side] == nullptr || !sessions[side]->has_all_trading()) {
        return std::nullopt;
      }
    }
    if (pair.events[0] && pair.events[1]) pair.extra_side = find_extra_side(pair, readers, is_listed);
    return pair;
  }
}

std::vector<SessionEvent> read_fills_by_order(const SessionScan& session) {
  TradingReader reader(session);
  std::vector<SessionEvent> fills;
  while (const SessionEvent* fill = reader.find_event(std::mem_fn(&SessionEvent::is_fill))) fills.push_back(*fill);
  std::ranges::stable_sort(fills, {}, [](const SessionEvent& fill) { return fill.get_report()->report.token; });
  return fills;
}

auto get_fill_terms(const SessionEvent& event) {
  const ReportInput& fill = *event.get_report();
  return std::tuple(fill.symbol, fill.side, fill.report.price, fill.report.shares);
}

}  // namespace

Timestamp get_origin_time(const SessionEvent& event) {
  return event.is_fill() ? event.get_report()->report.timestamp : event.time;
}

std::size_t UnequalPair::get_earlier_side() const {
  return !events[0] || (events[1] && get_origin_time(*events[1]) < get_origin_time(*events[0])) ? 1 : 0;
}

TradingDifference compare_results(const SessionPair& sessions) {
  const auto [left, right] = sessions;
  if (!left->is_finished() || !right->is_finished()) return {};
  const auto get_rank = [](const PositionDifference& difference) {
    return std::pair(-std::abs(difference.quantity), difference.symbol.characters);
  };
  PositionDifference greatest;
  for (const SessionScan* session : sessions) {
    for (const auto& [symbol_bits, holding] : session->fills.holdings) {
      const auto symbol = std::bit_cast<Symbol>(symbol_bits);
      const Quantity quantity = right->fills.get_position(symbol) - left->fills.get_position(symbol);
      greatest = std::ranges::min(greatest, PositionDifference{symbol, quantity}, {}, get_rank);
    }
  }
  const Sides<std::optional<Money>> profits{left->get_profit(), right->get_profit()};
  return {profits[0] && profits[1] ? std::optional(*profits[1] - *profits[0]) : std::nullopt, greatest};
}

std::optional<UnequalPair> find_first_differing_order(const SessionPair& sessions) {
  return find_first_unequal_pair(
      sessions, [](const SessionEvent& event) { return event.get_order() != nullptr; },
      [](const SessionEvent& event) { return *event.get_order(); });
}

std::optional<UnequalPair> find_first_differing_fill(const SessionPair& sessions) {
  return find_first_unequal_pair(sessions, std::mem_fn(&SessionEvent::is_fill), get_fill_terms);
}

std::optional<UnequalPair> find_differing_fill_by_order(const SessionPair& sessions) {
  const Sides<std::vector<SessionEvent>> fills{read_fills_by_order(*sessions[0]), read_fills_by_order(*sessions[1])};
  const auto get_key = [](const SessionEvent& fill) {
    return std::pair(fill.get_report()->report.token, get_fill_terms(fill));
  };
  const auto mismatch = std::ranges::mismatch(fills[0], fills[1], {}, get_key, get_key);
  UnequalPair pair{static_cast<std::uint64_t>(mismatch.in1 - fills[0].begin())};
  for (const std::size_t side : {0, 1}) {
    if (pair.index < fills[side].size()) pair.events[side] = fills[side][pair.index];
  }
  return pair.events[0] || pair.events[1] ? std::optional(pair) : std::nullopt;
}

std::optional<SessionEvent> find_fill_after_cancel(const SessionScan& session) {
  // A TradingReader cannot tell whether a cancel preceded a fill that has the same time.
  EventReader reader(session);
  boost::unordered_flat_set<ClientOrderId> canceled_ids;
  while (const SessionEvent* event = reader.read_event([](const Input&) { return true; })) {
    if (event->is_fill() && canceled_ids.contains(event->get_report()->client_order_id)) return *event;
    const OrderOutput* order = event->get_order();
    if (order == nullptr) continue;
    if (order->message.action == OrderAction::kEnter) canceled_ids.erase(order->client_order_id);
    if (order->message.action == OrderAction::kCancel && order->message.shares == 0)
      canceled_ids.insert(order->client_order_id);
  }
  return std::nullopt;
}

std::vector<SessionEvent> read_timeline(const SessionScan& session, Timestamp time) {
  const auto is_listed = [](const SessionEvent& event) {
    return event.get_order() != nullptr || event.get_report() != nullptr;
  };
  TradingReader reader(session);
  std::deque<SessionEvent> events;
  for (std::size_t later_count = 0; later_count < kTimelineEventsPerDirection;) {
    const SessionEvent* event = reader.find_event(is_listed);
    if (event == nullptr) break;
    events.push_back(*event);
    if (event->time >= time) ++later_count;
    if (events.size() - later_count > kTimelineEventsPerDirection) events.pop_front();
  }
  return {events.begin(), events.end()};
}

}  // namespace lomond
