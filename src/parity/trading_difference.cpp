#include "parity/trading_difference.h"

#include "parity/trading_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kTimelineEventsPerDirection = 8;

std::optional<UnequalPair> find_first_unequal_pair(const SessionPair& sessions, auto is_listed, auto get_key) {
  Sides<TradingReader> readers{TradingReader(*sessions[0]), TradingReader(*sessions[1])};
  for (UnequalPair pair;; ++pair.index) {
    const Sides<const SessionEvent*> events{readers[0].find_event(is_listed), readers[1].find_event(is_listed)};
    if (events[0] != nullptr && events[1] != nullptr && get_key(*events[0]) == get_key(*events[1])) continue;
    for (const std::size_t side : {0, 1}) {
      if (events[side] != nullptr) {
        pair.events[side] = *events[side];
      } else if (events[1 - side] == nullptr || !sessions[side]->is_finished()) {
        return std::nullopt;
      }
    }
    return pair;
  }
}

}  // namespace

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
  return {right->end->profit - left->end->profit, greatest};
}

std::optional<UnequalPair> find_first_differing_order(const SessionPair& sessions) {
  return find_first_unequal_pair(
      sessions, [](const SessionEvent& event) { return event.get_order() != nullptr; },
      [](const SessionEvent& event) { return *event.get_order(); });
}

std::optional<UnequalPair> find_first_differing_fill(const SessionPair& sessions) {
  return find_first_unequal_pair(sessions, std::mem_fn(&SessionEvent::is_fill), [](const SessionEvent& event) {
    const ReportInput& fill = *event.get_report();
    return std::tuple(fill.symbol, fill.side, fill.report.price, fill.report.shares);
  });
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
