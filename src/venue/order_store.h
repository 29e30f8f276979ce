// Keeps a session's many orders in one instrument, so that a match request carries only the few that it can touch.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>

#include "venue/matcher.h"

namespace lomond {

// A request gets a selection: the orders that its commands name, those that expire by its target time, and the first
// others of each queue. Matching reaches any other order only through the front of its queue. Thus the result is that
// of the whole overlay if each queue keeps one selected order that is ahead of all omitted ones.
class OrderStore {
 public:
  // Moves the orders out of `overlay`. They replace the last selection.
  void take_orders(Overlay& overlay);
  // Adds all orders to `overlay`, which has none.
  void copy_orders(Overlay& overlay) const;
  std::size_t get_order_count() const { return orders_.size(); }

  // Extends the selection by front_size orders of each queue, and copies it to request.overlay, which has no orders.
  // Adjusts the request's limits for the omitted orders.
  void select_orders(MatchRequest& request, std::size_t front_size);
  // Returns whether the selection was enough for `result`.
  bool is_selection_sufficient(const MatchResult& result) const;
  // Takes the orders of a sufficient result, and limits its look-ahead to what the omitted orders cannot change.
  void apply_result(const MatchRequest& request, MatchResult& result);

 private:
  static constexpr std::uint32_t kQueueCount = 4;  // The orders of each side, then the held orders of each side.

  // Sorts by queue, and then front first.
  struct QueuePosition {
    std::uint32_t queue_index = 0;
    std::uint32_t inverted_price_rank = 0;
    Timestamp arrival_time = -kNever;
    std::uint32_t inbound_index = 0;

    auto operator<=>(const QueuePosition&) const = default;
  };
  struct Entry {
    RestingOrder order;
    bool is_selected = false;
  };
  using Orders = std::map<QueuePosition, Entry>;
  // Sorts orders with the same kind of time in force by deadline.
  using Deadlines = std::set<std::pair<Timestamp, Token>>;

  static QueuePosition get_position(std::uint32_t queue_index, const RestingOrder& order);
  Deadlines& get_deadlines(const RestingOrder& order);
  void select_order(Orders::iterator entry);
  void insert_order(const QueuePosition& position, const RestingOrder& order);
  void erase_order(Orders::iterator entry);
  // Returns the last order of the result that was selected and is ahead of the queue's omitted orders, or nullptr.
  const RestingOrder* find_last_front_order(const MatchResult& result, std::uint32_t queue_index) const;

  Orders orders_;
  boost::unordered_flat_map<Token, Orders::iterator> orders_by_token_;
  std::array<Deadlines, 3> deadlines_;     // Timed, day and system-hours orders, unless they are held.
  std::array<Quantity, 2> open_shares_{};  // By side.
  std::vector<Orders::iterator> selection_;
  std::array<std::optional<QueuePosition>, kQueueCount> first_omitted_;
};

}  // namespace lomond
