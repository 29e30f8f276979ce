#include "parity/difference/race.h"

#include "base/text/units.h"
#include "parity/difference/first_difference.h"
#include "parity/difference/one_sided_report.h"
#include "parity/source/trading_reader.h"

namespace lomond {
namespace {

// Messages that are sent later than this after a fill did not race it.
constexpr Duration kMaxRaceDuration = kSecond;

// Rounds to three significant digits.
std::string format_distance(Timestamp first, Timestamp second) {
  const Duration distance = std::abs(first - second);
  Duration unit = 1;
  while (distance / unit >= 1000) unit *= 10;
  return format_duration((distance + unit / 2) / unit * unit);
}

ClientOrderId get_order_id(const SessionEvent& message) { return message.get_order()->client_order_id; }
OrderAction get_action(const SessionEvent& message) { return message.get_order()->message.action; }

using PriceLevelKey = std::optional<std::tuple<Symbol, Side, Price>>;

// The level that a submission or replace joins.
PriceLevelKey get_level(const SessionEvent& event) {
  const OrderMessage& message = event.get_order()->message;
  if (!message.has_new_token()) return std::nullopt;
  return PriceLevelKey({event.get_symbol(), event.get_order_side(), message.price});
}

void visit_orders(const SessionScan& session, Timestamp end_time, auto visit_order) {
  DeliveredTradingReader reader(session);
  for (const SessionEvent* event; (event = reader.read_event()) != nullptr && event->time <= end_time;) {
    if (event->get_order() != nullptr) visit_order(*event);
  }
}

// A client order identifier can be reused, and a Cancel can leave shares open.
bool is_withdrawal(const SessionEvent& event, const SessionEvent& placement) {
  const OrderMessage& message = event.get_order()->message;
  const Token token = placement.get_order()->message.token;
  if (message.action == OrderAction::kReplace) return message.existing_token == token;
  return message.action == OrderAction::kCancel && message.token == token && message.shares == 0;
}

// The messages that put an order at a price level and that removed it.
struct OrderLifetime {
  std::optional<SessionEvent> placement;
  std::optional<SessionEvent> withdrawal;
};

OrderLifetime find_filled_order(const SessionScan& session, const ReportInput& fill) {
  OrderLifetime order;
  visit_orders(session, fill.get_delivery_time(), [&](const SessionEvent& event) {
    const OrderMessage& message = event.get_order()->message;
    if (message.has_new_token() && message.token == fill.report.token) {
      order.placement = event;
    } else if (order.placement && !order.withdrawal && is_withdrawal(event, *order.placement) &&
               event.arrival_time >= fill.report.timestamp) {
      order.withdrawal = event;
    }
  });
  return order;
}

// Order identifiers shift once the sessions differ, so the counterpart is the order at the same level that arrived
// nearest in time.
OrderLifetime find_counterpart(const SessionScan& session, const SessionEvent& placement, Timestamp fill_time) {
  const auto get_distance = [&](const SessionEvent& event) {
    return std::abs(*event.arrival_time - *placement.arrival_time);
  };
  const PriceLevelKey level = get_level(placement);
  OrderLifetime order;
  visit_orders(session, fill_time + kMaxRaceDuration, [&](const SessionEvent& event) {
    if (get_level(event) == level &&
        get_distance(event) < (order.placement ? get_distance(*order.placement) : kMaxRaceDuration)) {
      order = {event};
    } else if (order.placement && !order.withdrawal && is_withdrawal(event, *order.placement) &&
               event.arrival_time < fill_time) {
      order.withdrawal = event;
    }
  });
  return order;
}

std::string format_offset(Timestamp reference, Timestamp time) {
  return fmt::format("{} {}", format_distance(reference, time), time > reference ? "later" : "earlier");
}

// Returns when the session sent the message that `event` answers, or else the one that placed its order.
std::optional<Timestamp> find_send_time(const SessionScan& session, const SessionEvent& event) {
  const Report& report = event.get_report()->report;
  std::optional<Timestamp> send_time;
  visit_orders(session, event.time, [&](const SessionEvent& order) {
    const OrderMessage& message = order.get_order()->message;
    const bool is_placement = message.has_new_token() && message.token == report.token;
    const bool is_answered = !event.is_fill() && order.arrival_time == report.timestamp &&
                             (message.token == report.token || message.existing_token == report.token);
    if (is_placement || is_answered) send_time = order.time;
  });
  return send_time;
}

std::optional<std::string> find_fill_race(const SessionPair& sessions, const UnequalPair& fills) {
  const std::size_t side = fills.get_earlier_side();
  const ReportInput& fill = *fills.events[side]->get_report();
  const Timestamp time = fill.report.timestamp;
  const OrderLifetime order = find_filled_order(*sessions[side], fill);
  if (!order.placement) return std::nullopt;
  const OrderLifetime other = find_counterpart(*sessions[1 - side], *order.placement, time);
  if (!other.placement) return std::nullopt;

  const ClientOrderId id = fill.client_order_id;
  // An order with another identifier is a counterpart only if it was withdrawn after the filled order arrived.
  const bool is_concurrent = other.withdrawal && other.withdrawal->arrival_time >= order.placement->arrival_time;
  if (get_order_id(*other.placement) != id && !is_concurrent) return std::nullopt;
  const std::string& label = sessions[side]->label;
  const std::string& other_label = sessions[1 - side]->label;
  const ClientOrderId other_id = get_order_id(*other.placement);
  if (other.withdrawal) {
    const std::string_view action = get_action(*other.withdrawal) == OrderAction::kCancel ? "cancel" : "replace";
    const std::string lead = format_distance(*other.withdrawal->arrival_time, time);
    if (other_id == id && order.withdrawal && get_action(*order.withdrawal) == get_action(*other.withdrawal)) {
      return fmt::format("The {} of order {} arrived {} after its fill in {} and {} before it in {}.", action, id,
                         format_distance(*order.withdrawal->arrival_time, time), label, lead, other_label);
    }
    return fmt::format(
        "Order {} at {} filled in {}, {} after the {} that {} sent for its order {} at that price had arrived.", id,
        format_price(order.placement->get_order()->message.price), label, lead, action, other_label, other_id);
  }
  const Timestamp arrival_time = *order.placement->arrival_time;
  const Timestamp other_arrival_time = *other.placement->arrival_time;
  if (arrival_time == other_arrival_time) return std::nullopt;
  std::string text =
      fmt::format("Order {} filled {} at {} in {}, and reached the venue {} in {}", id, fill.report.shares,
                  format_price(fill.report.price), label, format_offset(arrival_time, other_arrival_time), other_label);
  // Otherwise the whole difference would read as a delay on the way to the venue.
  if (order.placement->time != other.placement->time)
    text += fmt::format(", which had sent it {}", format_offset(order.placement->time, other.placement->time));
  return text + '.';
}

std::string find_order_race(const SessionPair& sessions, const UnequalPair& orders) {
  const std::size_t side = orders.get_earlier_side();
  const Timestamp time = orders.events[side]->time;
  const std::string decision =
      fmt::format("When {} decided on \"{}\"", sessions[side]->label, describe_event(*orders.events[side]));
  const std::optional<OneSidedReport> report = find_one_sided_report(sessions, orders);
  if (!report) return decision + ", both sessions had received the same reports; the times of their inputs differed.";
  const std::string description = describe_event(report->report);
  const std::string& label = sessions[report->side]->label;
  if (!report->other_report || report->other_report->time == time)
    return fmt::format("{}, only {} had received the report \"{}\".", decision, label, description);
  const SessionScan& other = *sessions[1 - report->side];
  const SessionEvent& other_report = *report->other_report;
  const std::string arrival = fmt::format("{}, the report \"{}\" had arrived in {}", decision, description, label);
  if (const auto send_time = find_send_time(other, other_report); send_time > time) {
    return fmt::format("{}, but {} sent the order message that caused it only {}.", arrival, other.label,
                       format_offset(time, *send_time));
  }
  // A resting order can fill much later, which is no delay of a message.
  const Timestamp venue_time = other_report.get_report()->report.timestamp;
  if (other_report.is_fill() && venue_time > time)
    return fmt::format("{}, but in {} that fill occurred only {}.", arrival, other.label,
                       format_offset(time, venue_time));
  return fmt::format("{} but was still {} away in {}.", arrival, format_distance(other_report.time, time), other.label);
}

std::string describe_fills(const SessionPair& sessions, const UnequalPair& fills) {
  if (const auto& [left, right] = fills.events; left && right) {
    return fmt::format("The next fill is \"{}\" in {} and \"{}\" in {}.", describe_event(*left), sessions[0]->label,
                       describe_event(*right), sessions[1]->label);
  }
  const SessionEvent& fill = fills.get_earlier_event();
  return fmt::format("Only {} has the report \"{}\" with the venue time {}.", sessions[fills.get_earlier_side()]->label,
                     describe_event(fill), format_time_of_day(get_origin_time(fill)));
}

// An input precedes the outputs that have its index.
bool is_sent_before(const SessionEvent& message, const SessionEvent& event) {
  if (!event.event_index || message.time != event.time) return message.time < event.time;
  return *message.event_index < *event.event_index + (event.get_output() != nullptr);
}

struct Crossing {
  SessionEvent report;
  SessionEvent message;
};

bool changes_order_of(const SessionEvent& event, const SessionEvent& fill) {
  const OrderMessage& message = event.get_order()->message;
  const Token token = message.action == OrderAction::kReplace ? message.existing_token : message.token;
  return message.action != OrderAction::kEnter && token == fill.get_report()->report.token;
}

CrossedReport describe_crossing(const SessionScan& session, Crossing crossing) {
  auto& [report, message] = crossing;
  report.event_index = find_report_event_index(session, report.report_sequence);
  return {report,
          fmt::format("The report \"{}\" crossed \"{}\": it was delivered at {}, {} after that message was sent.",
                      describe_event(report), describe_event(message), format_time_of_day(report.time),
                      format_distance(report.time, message.time))};
}

}  // namespace

void describe_races(const SessionPair& sessions, TradingDifference& difference) {
  if (auto& orders = difference.first_order) difference.race = orders->race = find_order_race(sessions, *orders);
  auto& fills = difference.first_fill;
  if (!fills) return;
  if (const std::optional<std::string> race = find_fill_race(sessions, *fills)) {
    difference.race = fills->race = *race;
  } else {
    fills->race = describe_fills(sessions, *fills);
  }
}

std::optional<CrossedReport> find_preceding_race(const SessionScan& session, Symbol symbol, const SessionEvent& event,
                                                 bool includes_older_fills) {
  const Timestamp time = event.time;
  std::deque<SessionEvent> messages;  // Those that had not reached the venue when it made the last report.
  std::optional<Crossing> crossed_fill;
  std::optional<Crossing> crossed_report;
  DeliveredTradingReader reader(session);
  for (const SessionEvent* next; (next = reader.read_event()) != nullptr && next->time <= time + kMaxRaceDuration;) {
    if (symbol != Symbol() && next->get_symbol() != symbol) continue;
    if (next->get_order() != nullptr && is_sent_before(*next, event)) messages.push_back(*next);
    if (next->get_report() == nullptr) continue;
    const Timestamp venue_time = next->get_report()->report.timestamp;
    if (venue_time > time) break;
    while (!messages.empty() && messages.front().arrival_time < venue_time) messages.pop_front();
    const bool is_recent = next->time >= time - kMaxRaceDuration;
    if (next->is_fill() && next->time <= time && (is_recent || includes_older_fills)) {
      const auto change =
          std::ranges::find_if(messages, [&](const auto& message) { return changes_order_of(message, *next); });
      if (change != messages.end()) crossed_fill = {*next, *change};
    }
    // A message's own answer has its arrival time.
    if (is_recent && !messages.empty() && messages.back().arrival_time > venue_time)
      crossed_report = {*next, messages.back()};
    if (next->time > time) break;
  }
  if (!crossed_fill && !crossed_report) return std::nullopt;
  return describe_crossing(session, crossed_fill ? *crossed_fill : *crossed_report);
}

}  // namespace lomond
