#include "runtime/strategy/order_tracker.h"

#include <utility>

#include "base/codec.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

std::uint32_t to_wire_value(std::int64_t value, const char* name) {
  if (!std::in_range<std::uint32_t>(value)) {
    throw std::invalid_argument(fmt::format("order {}={} is outside [0, {}]", name, value, UINT32_MAX));
  }
  return static_cast<std::uint32_t>(value);
}

}  // namespace

OrderOutput OrderTracker::submit_order(const OrderRequest& request, Symbol symbol) {
  const ClientOrderId id = request.client_order_id != 0 ? request.client_order_id : highest_id_ + 1;
  if (id == 0) throw std::invalid_argument(fmt::format("no automatic client_order_id follows {}", highest_id_));
  if (orders_.contains(id)) throw std::invalid_argument(fmt::format("client_order_id={} is already open", id));
  OrderMessage message{.action = OrderAction::kEnter,
                       .symbol = symbol,
                       .side = request.side == Side::kBuy ? 'B' : 'S',
                       .shares = to_wire_value(request.quantity, "quantity"),
                       .price = to_wire_value(request.price, "price"),
                       .time_in_force = request.time_in_force,
                       .display = request.post_only ? 'P' : 'Y'};
  highest_id_ = std::max(highest_id_, id);
  const Order order{id, request.instrument_id, request.side, request.price, request.quantity, 0, request.quantity};
  // A Replace has no cross type, and keeps that of its order.
  const TimeInForce replace_time_in_force =
      is_cross_only(request.time_in_force) ? kImmediateOrCancel : request.time_in_force;
  message.token = assign_token(insert_order({order, symbol, replace_time_in_force, message.display}));
  return {id, message};
}

std::optional<OrderOutput> OrderTracker::modify_order(ClientOrderId client_order_id, Price price, Quantity quantity) {
  TrackedOrder* tracked = find_changeable_order(client_order_id);
  if (tracked == nullptr) return std::nullopt;
  OrderMessage message{.action = OrderAction::kReplace,
                       .existing_token = tracked->get_last_token(),
                       .shares = to_wire_value(quantity, "quantity"),
                       .price = to_wire_value(price, "price"),
                       .time_in_force = tracked->time_in_force,
                       .display = tracked->display};
  message.token = assign_token(*tracked);
  tracked->order.price = price;
  tracked->order.quantity = quantity;
  return OrderOutput{client_order_id, message};
}

std::optional<OrderOutput> OrderTracker::reduce_order(ClientOrderId client_order_id, Quantity quantity) {
  TrackedOrder* tracked = find_changeable_order(client_order_id);
  if (tracked == nullptr) return std::nullopt;
  const std::uint32_t shares = to_wire_value(quantity, "quantity");
  ++totals_.order_messages;
  tracked->order.is_cancel_pending = quantity == 0;
  if (quantity > 0) tracked->order.quantity = std::min(tracked->order.quantity, quantity);
  return OrderOutput{client_order_id,
                     {.action = OrderAction::kCancel, .token = tracked->get_last_token(), .shares = shares}};
}

ReportInput OrderTracker::identify_report(const Report& report, Timestamp delivery_time) const {
  if (report.type == ReportType::kSystem) return {report, delivery_time - report.timestamp};
  const auto id = ids_by_token_.find(report.token);
  if (id == ids_by_token_.end()) {
    throw HaltError(HaltCause::kVenue, "the venue sent a report for token {}, which is not open", report.token);
  }
  const TrackedOrder& tracked = orders_.at(id->second);
  return {report, delivery_time - report.timestamp, id->second, tracked.symbol, tracked.order.side};
}

OrderEvent OrderTracker::apply_report(const ReportInput& input) {
  const Report& report = input.report;
  if (report.type == ReportType::kSystem) return {.code = report.code, .exchange_timestamp = report.timestamp};
  const auto position = orders_.find(input.client_order_id);
  if (position == orders_.end()) {
    throw HaltError(HaltCause::kVenue, "order {} received a report after its final state", input.client_order_id);
  }
  TrackedOrder& tracked = position->second;
  Order& order = tracked.order;
  if (report.type == ReportType::kFilled || report.type == ReportType::kCanceled) {
    if (report.shares == 0 || report.shares > order.leaves_quantity) {
      throw HaltError(HaltCause::kVenue, "a report removes {} shares from order {}, which has {} open", report.shares,
                      order.client_order_id, order.leaves_quantity);
    }
    order.leaves_quantity -= report.shares;
  } else {
    acknowledge_token(tracked, report);
    order.leaves_quantity = report.type == ReportType::kRejected || report.code == 'D' ? 0 : report.shares;
  }
  if (report.type == ReportType::kFilled) {
    order.filled_quantity += report.shares;
    ++totals_.fills;
    totals_.cancel_fill_races += order.is_cancel_pending ? 1 : 0;
  }
  const OrderEvent event{report.type,
                         order.client_order_id,
                         order.instrument_id,
                         order.side,
                         report.price != 0 ? report.price : order.price,
                         report.type == ReportType::kRejected ? order.quantity : report.shares,
                         order.leaves_quantity,
                         report.code,
                         report.timestamp};
  if (order.leaves_quantity == 0) erase_order(tracked);
  return event;
}

const Order* OrderTracker::find_order(ClientOrderId client_order_id) const {
  const auto position = orders_.find(client_order_id);
  return position == orders_.end() ? nullptr : &position->second.order;
}

Timestamp OrderTracker::get_priority_time(ClientOrderId client_order_id) const {
  const TrackedOrder& tracked = orders_.at(client_order_id);
  return tracked.order.is_pending ? kNever : tracked.priority_time;
}

std::vector<Order> OrderTracker::get_open_orders(InstrumentId instrument_id) const {
  std::vector<Order> orders;
  if (instrument_id < ids_by_instrument_.size()) {
    orders.reserve(ids_by_instrument_[instrument_id].open_count);
    for (const auto& [id, is_open] : ids_by_instrument_[instrument_id].entries) {
      if (is_open) orders.push_back(orders_.at(id).order);
    }
  } else if (instrument_id == kNoInstrument && !orders_.empty()) {
    std::vector<std::pair<ClientOrderId, const Order*>> entries;
    entries.reserve(orders_.size());
    for (const auto& [id, tracked] : orders_) entries.emplace_back(id, &tracked.order);
    std::ranges::sort(entries, {}, [](const auto& entry) { return entry.first; });
    orders.reserve(entries.size());
    for (const auto& [id, order] : entries) orders.push_back(*order);
  }
  return orders;
}

Bytes OrderTracker::save_state() const {
  std::vector<TrackedOrder> orders;
  for (const Order& order : get_open_orders(kNoInstrument)) orders.push_back(orders_.at(order.client_order_id));
  return encode_value(orders, highest_id_, last_token_, in_flight_count_, totals_);
}

void OrderTracker::restore_state(ByteSpan state) {
  std::vector<TrackedOrder> orders;
  Decoder(state).read_into(orders, highest_id_, last_token_, in_flight_count_, totals_);
  for (const TrackedOrder& tracked : orders) {
    insert_order(tracked);
    if (tracked.live_token != 0) ids_by_token_[tracked.live_token] = tracked.order.client_order_id;
    for (const Token token : tracked.pending_tokens) ids_by_token_[token] = tracked.order.client_order_id;
  }
}

OrderTracker::TrackedOrder* OrderTracker::find_changeable_order(ClientOrderId client_order_id) {
  const auto position = orders_.find(client_order_id);
  return position == orders_.end() || position->second.order.is_cancel_pending ? nullptr : &position->second;
}

OrderTracker::TrackedOrder& OrderTracker::insert_order(const TrackedOrder& tracked) {
  const Order& order = tracked.order;
  if (order.instrument_id >= ids_by_instrument_.size()) ids_by_instrument_.resize(order.instrument_id + 1);
  ids_by_instrument_[order.instrument_id].insert_id(order.client_order_id);
  return orders_[order.client_order_id] = tracked;
}

void OrderTracker::erase_order(const TrackedOrder& tracked) {
  const ClientOrderId id = tracked.order.client_order_id;
  // The venue ignores replaces of a final order, so their tokens are never answered.
  for (const Token token : tracked.pending_tokens) ids_by_token_.erase(token);
  in_flight_count_ -= tracked.pending_tokens.size();
  ids_by_token_.erase(tracked.live_token);
  ids_by_instrument_[tracked.order.instrument_id].erase_id(id);
  orders_.erase(id);
}

void OrderTracker::IdList::insert_id(ClientOrderId id) {
  auto entry = std::ranges::lower_bound(entries, id, {}, &Entry::id);
  if (entry == entries.end() || entry->id != id) entry = entries.insert(entry, {id});
  entry->is_open = true;
  ++open_count;
}

void OrderTracker::IdList::erase_id(ClientOrderId id) {
  std::ranges::lower_bound(entries, id, {}, &Entry::id)->is_open = false;
  --open_count;
  if (entries.size() > 2 * open_count) std::erase_if(entries, [](const Entry& entry) { return !entry.is_open; });
}

Token OrderTracker::assign_token(TrackedOrder& tracked) {
  ++totals_.order_messages;
  tracked.pending_tokens.push_back(++last_token_);
  tracked.order.is_pending = true;
  ids_by_token_[last_token_] = tracked.order.client_order_id;
  totals_.peak_orders_in_flight = std::max(totals_.peak_orders_in_flight, ++in_flight_count_);
  return last_token_;
}

void OrderTracker::acknowledge_token(TrackedOrder& tracked, const Report& report) {
  if (tracked.pending_tokens.empty() || tracked.pending_tokens.front() != report.token) {
    throw HaltError(HaltCause::kVenue, "the venue answered token {} of order {} twice or out of order", report.token,
                    tracked.order.client_order_id);
  }
  ids_by_token_.erase(std::exchange(tracked.live_token, report.token));
  tracked.pending_tokens.erase(tracked.pending_tokens.begin());
  tracked.order.is_pending = !tracked.pending_tokens.empty();
  tracked.priority_time = report.timestamp;
  --in_flight_count_;
}

}  // namespace lomond
