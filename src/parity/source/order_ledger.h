// Follows a session's open orders and checks promise P3. It shares no code with the runtime's order tracker.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "parity/source/session_event.h"

namespace lomond {

class OrderLedger {
 public:
  // Both return the order's terms before the event, or nullopt if it is not open.
  std::optional<OrderTerms> apply_order(const OrderOutput& order);
  std::optional<OrderTerms> apply_report(const ReportInput& input);
  std::size_t get_open_order_count() const { return orders_.size(); }
  // The open orders that can rest and whose cancel has not been sent.
  Quantity get_working_order_count() const { return working_order_count_; }
  const TradingTotals& get_totals() const { return totals_; }

  // Returns the first violation, or an empty string. In a finished session, an open order is one.
  std::string find_violation(bool is_session_finished) const;

  // Returns the final states that a halt at `time` gives the open orders, by ascending identifier: a cancellation if
  // the order was accepted, and otherwise a rejection.
  std::vector<ReportInput> make_halt_reports(Timestamp time) const;

 private:
  struct OpenOrder {
    OrderTerms terms;
    Quantity max_quantity = 0;  // The greatest that was requested.
    Token token = 0;            // Of the submission or the last acknowledged replace.
    Token last_sent_token = 0;  // The venue ignores a message that names another token of the order.
    Quantity filled_quantity = 0;
    Quantity leaves_quantity = 0;       // 0 until the order is accepted.
    std::uint32_t in_flight_count = 0;  // Its unanswered submission and replaces.
    bool is_working = false;
    bool is_cancel_sent = false;
  };

  void count_in_flight_message(OpenOrder& order);
  void set_working(OpenOrder& order, bool is_working);
  void check_order(bool condition, ClientOrderId id, std::string_view violation);

  boost::unordered_flat_map<ClientOrderId, OpenOrder> orders_;
  // The orders that ended at the last report's delivery time. An input with the same time can precede that report.
  std::vector<std::pair<ClientOrderId, OrderTerms>> closed_orders_;
  Timestamp last_delivery_time_ = 0;
  Quantity working_order_count_ = 0;
  std::uint64_t in_flight_count_ = 0;
  TradingTotals totals_;
  Token last_token_ = 0;
  std::uint64_t last_match_number_ = 0;
  std::string violation_;
};

}  // namespace lomond
