#include "parity/difference/trading_difference.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "parity/difference/first_difference.h"
#include "parity/source/event_reader.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kTimelineEventsPerDirection = 8;

// Bounds the work for each pair of fills that differ only in their times.
constexpr std::size_t kMaxCandidateFillCount = 256;

// Lists the order messages, or the fills, of two sessions side by side.
class EventPairer {
 public:
  EventPairer(const SessionPair& sessions, EventFilter is_listed, Timestamp order_split_time)
      : sessions_(sessions),
        is_listed_(is_listed),
        order_split_time_(order_split_time),
        finders_{CounterpartFinder(*sessions[1], is_listed, order_split_time),
                 CounterpartFinder(*sessions[0], is_listed, order_split_time)} {}

  std::optional<UnequalPair> find_first_unequal_pair() {
    Sides<DeliveredTradingReader> readers{DeliveredTradingReader(*sessions_[0]), DeliveredTradingReader(*sessions_[1])};
    for (UnequalPair pair;; ++pair.index) {
      const Events events{readers[0].find_event(is_listed_), readers[1].find_event(is_listed_)};
      const bool has_both = events[0] != nullptr && events[1] != nullptr;
      if (has_both && are_equal(events, pair.index)) continue;
      for (const std::size_t side : {0, 1}) {
        if (events[side] != nullptr) {
          pair.events[side] = *events[side];
        } else if (events[1 - side] == nullptr || !sessions_[side]->has_all_trading()) {
          return std::nullopt;
        }
      }
      if (has_both) pair.extra_side = find_extra_side(events, pair);
      if (const auto side = pair.extra_side;
          side && events[*side]->is_fill() && has_unpaired_counterpart(*events[*side], *side, pair.index))
        pair.extra_side.reset();
      return pair;
    }
  }

 private:
  using Events = Sides<const SessionEvent*>;

  // Returns how well each event corresponds with one that follows the other event.
  Sides<Correspondence> find_later_counterparts(const Events& events, std::uint64_t index, std::size_t max_count) {
    return {finders_[0].find_correspondence(*events[0], index + 1, max_count),
            finders_[1].find_correspondence(*events[1], index + 1, max_count)};
  }

  bool are_equal(const Events& events, std::uint64_t index) {
    const auto [left, right] = events;
    if (!left->is_fill()) return have_same_message(*left, *right);
    const Correspondence mutual = measure_correspondence(*left, *right, order_split_time_);
    if (mutual == Correspondence::kExact) return true;
    return mutual != Correspondence::kNone && have_same_terms(*left, *right) &&
           std::ranges::max(find_later_counterparts(events, index, kMaxCandidateFillCount)) <= mutual;
  }

  // Whether the other session has a later fill with the terms of `fill` that is no later fill of `side`. It must be
  // within a second, or of an order with the same identifier.
  bool has_unpaired_counterpart(const SessionEvent& fill, std::size_t side, std::uint64_t index) const {
    CounterpartFinder own_fills(*sessions_[side], is_listed_, order_split_time_);
    const SessionScan& session = *sessions_[1 - side];
    DeliveredTradingReader reader(session);
    for (std::uint64_t count = 0; const SessionEvent* other = reader.find_event(is_listed_); ++count) {
      if (session.is_complete() &&
          session.fill_ids.has_passed(other->get_report()->client_order_id, fill.get_report()->client_order_id) &&
          session.fill_times.has_passed(get_origin_time(*other), get_origin_time(fill) + kMaxCounterpartDistance))
        return false;
      const bool has_same_id = fill.get_report()->client_order_id == other->get_report()->client_order_id;
      if (count > index && (has_same_id || are_close_in_time(fill, *other)) && have_same_terms(fill, *other) &&
          own_fills.find_correspondence(*other, index + 1, SIZE_MAX) < Correspondence::kSameOrder)
        return true;
    }
    return false;
  }

  // Returns the side whose event has no counterpart, or nullopt if that is not certain of exactly one.
  std::optional<std::size_t> find_extra_side(const Events& events, const UnequalPair& pair) {
    const auto [left, right] = events;
    const bool is_simultaneous = get_origin_time(*left) == get_origin_time(*right);
    if (is_simultaneous && have_same_kind(*left, *right)) return std::nullopt;
    const Correspondence mutual = measure_correspondence(*left, *right, order_split_time_);
    const Sides<Correspondence> later = find_later_counterparts(events, pair.index, SIZE_MAX);
    // One order may have other terms in each session, and a later one may repeat either by chance.
    const bool are_alike = have_same_kind(*left, *right) && are_close_in_time(*left, *right);
    if (are_alike && !left->is_fill() && std::ranges::max(later) != Correspondence::kExact) return std::nullopt;
    if (std::ranges::max(later) > mutual) {
      if (later[0] == later[1] || std::ranges::min(later) >= Correspondence::kSameOrder) return std::nullopt;
      const std::size_t side = later[0] < later[1] ? 0 : 1;
      if (left->is_fill()) return side;
      // An earlier order is omitted only if the other session sends it next. A more distant one can be a coincidence.
      const bool hides_earlier_order =
          !is_simultaneous && side != pair.get_earlier_side() &&
          find_later_counterparts(events, pair.index, 1)[1 - side] == Correspondence::kNone;
      return hides_earlier_order ? std::nullopt : std::optional(side);
    }
    const bool are_related = mutual != Correspondence::kNone || is_simultaneous || are_alike;
    return are_related ? std::nullopt : std::optional(pair.get_earlier_side());
  }

  SessionPair sessions_;
  EventFilter is_listed_;
  Timestamp order_split_time_;
  Sides<CounterpartFinder> finders_;  // Each searches the other side's session.
};

}  // namespace

std::size_t UnequalPair::get_earlier_side() const {
  return !events[0] || (events[1] && get_origin_time(*events[1]) < get_origin_time(*events[0])) ? 1 : 0;
}

bool have_same_message(const SessionEvent& left, const SessionEvent& right) {
  return *left.get_order() == *right.get_order() &&
         (!left.attribution || !right.attribution || left.attribution == right.attribution);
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
  // An outside client's orders have attributions, which the digest omits.
  const auto has_whole_digest = [](const SessionScan* session) {
    return session->is_complete() && session->coverage.is_replayable;
  };
  if (std::ranges::all_of(sessions, has_whole_digest) && sessions[0]->order_digest == sessions[1]->order_digest)
    return std::nullopt;
  const auto is_order = [](const SessionEvent& event) { return event.get_order() != nullptr; };
  return EventPairer(sessions, is_order, kNever).find_first_unequal_pair();
}

std::optional<UnequalPair> find_first_differing_fill(const SessionPair& sessions,
                                                     const std::optional<UnequalPair>& first_order) {
  const auto is_fill = [](const SessionEvent& event) { return event.is_fill(); };
  const Timestamp order_split_time = first_order ? first_order->get_earlier_event().time : kNever;
  return EventPairer(sessions, is_fill, order_split_time).find_first_unequal_pair();
}

std::optional<SessionEvent> find_fill_after_cancel(const SessionScan& session) {
  // A TradingReader cannot tell whether a cancel preceded a fill that has the same time.
  EventReader reader(session);
  boost::unordered_flat_set<ClientOrderId> canceled_ids;
  const auto is_target = [&](const SessionEvent& event) {
    return event.is_fill() && canceled_ids.contains(event.get_report()->client_order_id);
  };
  while (const SessionEvent* event = reader.read_event([](const Input&) { return true; })) {
    if (is_target(*event)) return *event;
    const OrderOutput* order = event->get_order();
    if (order == nullptr) continue;
    if (order->message.action == OrderAction::kEnter) canceled_ids.erase(order->client_order_id);
    if (order->message.action == OrderAction::kCancel && order->message.shares == 0)
      canceled_ids.insert(order->client_order_id);
  }
  const std::optional<SessionEvent> input = find_failed_input(session);
  return input && is_target(*input) ? input : std::nullopt;
}

std::vector<SessionEvent> read_timeline(const SessionScan& session, Timestamp time) {
  const auto is_listed = [](const SessionEvent& event) {
    return event.get_order() != nullptr || event.get_report() != nullptr;
  };
  DeliveredTradingReader reader(session);
  std::deque<SessionEvent> events;
  for (std::size_t later_count = 0; later_count < kTimelineEventsPerDirection;) {
    const SessionEvent* event = reader.find_event(is_listed);
    if (event == nullptr) break;
    if (event->time >= time) ++later_count;
    // An outside client's send times are unknown. Its orders can arrive after reports that follow them in the stream.
    SessionEvent listed = *event;
    if (!session.coverage.is_replayable) listed.time = listed.arrival_time.value_or(listed.time);
    events.insert(std::ranges::upper_bound(events, listed.time, {}, &SessionEvent::time), listed);
    const auto earlier_count =
        static_cast<std::size_t>(std::ranges::lower_bound(events, time, {}, &SessionEvent::time) - events.begin());
    if (events.size() - earlier_count > kTimelineEventsPerDirection) events.pop_back();
    if (earlier_count > kTimelineEventsPerDirection) events.pop_front();
  }
  return {events.begin(), events.end()};
}

}  // namespace lomond
