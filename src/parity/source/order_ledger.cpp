#include "parity/source/order_ledger.h"

#include <fmt/core.h>

#include <utility>

#include "venue/report_codes.h"

namespace lomond {

std::optional<OrderTerms> OrderLedger::apply_order(const OrderOutput& order) {
  const auto& [id, message] = order;
  ++totals_.order_messages;
  if (message.has_new_token()) {
    check_order(message.token == std::exchange(last_token_, message.token) + 1, id, "has a token out of sequence");
  }
  if (message.action == OrderAction::kEnter) {
    const OrderTerms terms{message.symbol, message.side == 'B' ? Side::kBuy : Side::kSell, message.price,
                           message.shares};
    const auto [entry, is_new] =
        orders_.try_emplace(id, OpenOrder{terms, terms.quantity, message.token, message.token});
    check_order(is_new, id, "was submitted twice");
    set_working(entry->second, message.time_in_force != kImmediateOrCancel);
    count_in_flight_message(entry->second);
    return std::nullopt;
  }
  const auto found = orders_.find(id);
  if (found == orders_.end()) {
    const auto closed = std::ranges::find(closed_orders_, id, [](const auto& entry) { return entry.first; });
    return closed == closed_orders_.end() ? std::nullopt : std::optional(closed->second);
  }
  OpenOrder& open_order = found->second;
  const OrderTerms previous = open_order.terms;
  if (message.action == OrderAction::kReplace) {
    if (message.existing_token == open_order.last_sent_token) open_order.last_sent_token = message.token;
    open_order.terms.price = message.price;
    count_in_flight_message(open_order);
  }
  if (message.action != OrderAction::kCancel) {
    open_order.terms.quantity = message.shares;
    open_order.max_quantity = std::max(open_order.max_quantity, open_order.terms.quantity);
  }
  if (message.action == OrderAction::kCancel && message.shares == 0 && message.token == open_order.last_sent_token) {
    open_order.is_cancel_sent = true;
    set_working(open_order, false);
  }
  return previous;
}

std::optional<OrderTerms> OrderLedger::apply_report(const ReportInput& input) {
  using enum ReportType;
  const Report& report = input.report;
  const ClientOrderId id = input.client_order_id;
  if (report.type == kSystem) return std::nullopt;
  if (report.type == kFilled) ++totals_.fills;  // The position and the exports also have a fill of a closed order.
  const auto found = orders_.find(id);
  check_order(found != orders_.end(), id, "has a report after its final state");
  if (found == orders_.end()) return std::nullopt;

  OpenOrder& order = found->second;
  const bool is_accepted = order.leaves_quantity > 0;
  check_order(report.type != kAccepted || !is_accepted, id, "was accepted twice");
  check_order(report.type == kAccepted || report.type == kRejected || is_accepted, id, "was never accepted");
  if (report.type == kFilled || report.type == kCanceled) {
    check_order(report.shares > 0, id, "has a fill or cancellation of 0 shares");
    order.leaves_quantity -= report.shares;
  } else {
    if (order.in_flight_count > 0) {
      --order.in_flight_count;
      --in_flight_count_;
    }
    order.token = report.token;
    order.leaves_quantity = report.type == kRejected || report.code == order_state::kDead ? 0 : report.shares;
  }
  if (report.type == kFilled) {
    totals_.cancel_fill_races += order.is_cancel_sent ? 1 : 0;
    order.filled_quantity += report.shares;
    check_order(report.reference > std::exchange(last_match_number_, report.reference), id,
                "has a fill whose match number does not increase");
  }
  check_order(order.leaves_quantity >= 0 && order.filled_quantity + order.leaves_quantity <= order.max_quantity, id,
              "has reports for more shares than were requested");
  const OrderTerms terms = order.terms;
  if (std::exchange(last_delivery_time_, input.get_delivery_time()) != input.get_delivery_time())
    closed_orders_.clear();
  if (order.leaves_quantity <= 0) {
    closed_orders_.emplace_back(id, terms);
    set_working(order, false);
    in_flight_count_ -= order.in_flight_count;
    orders_.erase(found);
  }
  return terms;
}

std::string OrderLedger::find_violation(bool is_session_finished) const {
  if (!violation_.empty() || !is_session_finished || orders_.empty()) return violation_;
  const auto first = std::ranges::min_element(orders_, {}, [](const auto& entry) { return entry.first; });
  return fmt::format("order {} has no final state", first->first);
}

std::vector<ReportInput> OrderLedger::make_halt_reports(Timestamp time) const {
  std::vector<ReportInput> reports;
  reports.reserve(orders_.size());
  for (const auto& [id, order] : orders_) {
    const Report report{.type = order.leaves_quantity > 0 ? ReportType::kCanceled : ReportType::kRejected,
                        .timestamp = time,
                        .token = order.token,
                        .shares = static_cast<std::uint32_t>(order.leaves_quantity),
                        .code = kSessionHaltReason};
    reports.push_back({report, 0, id, order.terms.symbol, order.terms.side});
  }
  std::ranges::sort(reports, {}, &ReportInput::client_order_id);
  return reports;
}

void OrderLedger::count_in_flight_message(OpenOrder& order) {
  ++order.in_flight_count;
  totals_.peak_orders_in_flight = std::max(totals_.peak_orders_in_flight, ++in_flight_count_);
}

void OrderLedger::set_working(OpenOrder& order, bool is_working) {
  if (std::exchange(order.is_working, is_working) != is_working) working_order_count_ += is_working ? 1 : -1;
}

void OrderLedger::check_order(bool condition, ClientOrderId id, std::string_view violation) {
  if (!condition && violation_.empty()) violation_ = fmt::format("order {} {}", id, violation);
}

}  // namespace lomond
