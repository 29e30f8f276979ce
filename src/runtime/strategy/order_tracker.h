// A strategy's open orders, and the mapping between its order ids and OUCH tokens.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/hash.h"
#include "lomond/strategy.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

class OrderTracker {
 public:
  // The commands throw std::invalid_argument for values that OUCH cannot carry, and return the message to send.
  OrderOutput submit_order(const OrderRequest& request, Symbol symbol);
  std::optional<OrderOutput> modify_order(ClientOrderId client_order_id, Price price, Quantity quantity);
  std::optional<OrderOutput> reduce_order(ClientOrderId client_order_id, Quantity quantity);

  bool is_token_open(Token token) const { return ids_by_token_.contains(token); }
  // Finds the order of a report that has arrived. Throws HaltError if its token is not open.
  ReportInput identify_report(const Report& report, Timestamp delivery_time) const;
  // Applies a report that is being delivered. Throws HaltError if it would overfill or reopen an order.
  OrderEvent apply_report(const ReportInput& input);

  const Order* find_order(ClientOrderId client_order_id) const;
  // Returns the venue time from which an open order has priority, or kNever while it is pending.
  Timestamp get_priority_time(ClientOrderId client_order_id) const;
  // In ascending client_order_id.
  std::vector<Order> get_open_orders(InstrumentId instrument_id) const;
  const TradingTotals& get_totals() const { return totals_; }

  Bytes save_state() const;
  void restore_state(ByteSpan state);

 private:
  struct TrackedOrder {
    Order order;
    Symbol symbol;
    TimeInForce time_in_force = kDay;
    char display = 'Y';
    Timestamp priority_time = kNever;
    Token live_token = 0;                                     // The last token that the venue has answered.
    boost::container::small_vector<Token, 1> pending_tokens;  // Unanswered, oldest first.

    Token get_last_token() const { return pending_tokens.empty() ? live_token : pending_tokens.back(); }
  };

  // Ascending ids. Those of final orders stay until they are the majority, so that erasing one moves no others.
  struct IdList {
    struct Entry {
      ClientOrderId id;
      bool is_open;
    };

    std::vector<Entry> entries;
    std::size_t open_count = 0;

    void insert_id(ClientOrderId id);
    void erase_id(ClientOrderId id);
  };

  // Ids and tokens are mostly consecutive. Four of them share a group of the table, and therefore its cache lines.
  struct SequenceHash {
    using is_avalanching = void;  // NOLINT(readability-identifier-naming)

    // The table takes the group from the high bits and the tag from the low byte.
    std::size_t operator()(std::uint64_t number) const { return mix_bits(number / 4) + number % 4; }
  };

  TrackedOrder* find_changeable_order(ClientOrderId client_order_id);
  TrackedOrder& insert_order(const TrackedOrder& tracked);
  void erase_order(const TrackedOrder& tracked);
  Token assign_token(TrackedOrder& tracked);
  void acknowledge_token(TrackedOrder& tracked, const Report& report);

  boost::unordered_flat_map<ClientOrderId, TrackedOrder, SequenceHash> orders_;
  boost::unordered_flat_map<Token, ClientOrderId, SequenceHash> ids_by_token_;
  std::vector<IdList> ids_by_instrument_;
  ClientOrderId highest_id_ = 0;
  Token last_token_ = 0;
  std::uint64_t in_flight_count_ = 0;
  TradingTotals totals_;
};

}  // namespace lomond
