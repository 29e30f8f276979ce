#include "venue/order_store.h"

#include "venue/order_rules.h"

namespace lomond {
namespace {

bool is_held_queue(std::uint32_t queue_index) { return queue_index >= 2; }

auto& get_queue(auto& overlay, std::uint32_t queue_index) {
  auto& side = overlay.sides[queue_index % 2];
  return is_held_queue(queue_index) ? side.held_orders : side.orders;
}

std::pair<Timestamp, Token> get_deadline_key(const RestingOrder& order) {
  return {order.arrival_time + order.time_in_force * kSecond, order.token};
}

}  // namespace

void OrderStore::take_orders(Overlay& overlay) {
  // Most selected orders return with their position unchanged.
  for (std::uint32_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    std::erase_if(get_queue(overlay, queue_index), [&](const RestingOrder& order) {
      const auto found = orders_by_token_.find(order.token);
      if (found == orders_by_token_.end() || found->second->first != get_position(queue_index, order)) return false;
      Entry& entry = found->second->second;
      open_shares_[get_side_index(order.get_side())] -= entry.order.open_shares - order.open_shares;
      entry = {.order = order, .is_selected = false};
      return true;
    });
  }
  for (const Orders::iterator entry : selection_) {
    if (entry->second.is_selected) erase_order(entry);
  }
  selection_.clear();
  for (std::uint32_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    OrderQueue& queue = get_queue(overlay, queue_index);
    for (const RestingOrder& order : queue) insert_order(get_position(queue_index, order), order);
    queue.clear();
  }
}

void OrderStore::copy_orders(Overlay& overlay) const {
  for (const auto& [position, entry] : orders_) get_queue(overlay, position.queue_index).push_back(entry.order);
}

void OrderStore::select_orders(MatchRequest& request, std::size_t front_size) {
  for (const MatchCommand& command : request.commands) {
    const auto found = orders_by_token_.find(command.get_amended_token());
    if (found != orders_by_token_.end()) select_order(found->second);
  }
  for (const Deadlines& deadlines : deadlines_) {
    for (const auto& [time, token] : deadlines) {
      const Orders::iterator entry = orders_by_token_.at(token);
      const RestingOrder& order = entry->second.order;
      // A day order is held also if system event M has the slice's end_time.
      if (std::min(get_deadline(request, order), get_deadline_in_slice(request, order)) > request.target_time) break;
      select_order(entry);
    }
  }
  for (std::uint32_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    first_omitted_[queue_index].reset();
    std::size_t count = 0;
    for (auto entry = orders_.lower_bound({queue_index});
         entry != orders_.end() && entry->first.queue_index == queue_index; ++entry) {
      if (entry->second.is_selected) continue;
      if (count++ == front_size) {
        first_omitted_[queue_index] = entry->first;
        break;
      }
      select_order(entry);
    }
  }

  std::ranges::sort(selection_, {}, [](Orders::iterator entry) { return entry->first; });
  request.max_open_orders -= static_cast<std::uint32_t>(orders_.size() - selection_.size());
  request.omitted_shares = open_shares_;
  for (const Orders::iterator entry : selection_) {
    const RestingOrder& order = entry->second.order;
    get_queue(request.overlay, entry->first.queue_index).push_back(order);
    request.omitted_shares[get_side_index(order.get_side())] -= order.open_shares;
  }
}

bool OrderStore::is_selection_sufficient(const MatchResult& result) const {
  for (std::uint32_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    if (first_omitted_[queue_index] && find_last_front_order(result, queue_index) == nullptr) return false;
  }
  return true;
}

void OrderStore::apply_result(const MatchRequest& request, MatchResult& result) {
  Timestamp& end_time = result.forecast.end_time;
  for (std::uint32_t queue_index = 0; queue_index < kQueueCount; ++queue_index) {
    if (!first_omitted_[queue_index]) continue;
    // Held orders may leave their queue without a report.
    if (is_held_queue(queue_index)) end_time = result.next_report_time;
    const RestingOrder& order = *find_last_front_order(result, queue_index);
    end_time = std::min(end_time, get_deadline_in_slice(request, order));
    for (const MatchReport& entry : result.forecast.reports) {
      if (entry.is_final && entry.report.token == order.token) end_time = std::min(end_time, entry.report.timestamp);
    }
  }
  for (const Deadlines& deadlines : deadlines_) {
    for (const auto& [sort_time, token] : deadlines) {
      const Entry& entry = orders_by_token_.at(token)->second;
      if (entry.is_selected) continue;
      const Timestamp time = get_deadline_in_slice(request, entry.order);
      result.next_report_time = std::min(result.next_report_time, time);
      end_time = std::min(end_time, time);
      break;
    }
  }
  take_orders(result.overlay);
}

OrderStore::QueuePosition OrderStore::get_position(std::uint32_t queue_index, const RestingOrder& order) {
  return {queue_index, ~get_price_rank(order.get_side(), order.price), order.arrival_time, order.inbound_index};
}

OrderStore::Deadlines& OrderStore::get_deadlines(const RestingOrder& order) {
  return deadlines_[order.time_in_force < kDay ? 0 : order.time_in_force == kDay ? 1 : 2];
}

void OrderStore::select_order(Orders::iterator entry) {
  if (!entry->second.is_selected) selection_.push_back(entry);
  entry->second.is_selected = true;
}

void OrderStore::insert_order(const QueuePosition& position, const RestingOrder& order) {
  orders_by_token_.emplace(order.token, orders_.emplace(position, Entry{order}).first);
  if (!is_held_queue(position.queue_index)) get_deadlines(order).insert(get_deadline_key(order));
  open_shares_[get_side_index(order.get_side())] += order.open_shares;
}

void OrderStore::erase_order(Orders::iterator entry) {
  const RestingOrder& order = entry->second.order;
  open_shares_[get_side_index(order.get_side())] -= order.open_shares;
  get_deadlines(order).erase(get_deadline_key(order));
  orders_by_token_.erase(order.token);
  orders_.erase(entry);
}

const RestingOrder* OrderStore::find_last_front_order(const MatchResult& result, std::uint32_t queue_index) const {
  const OrderQueue& queue = get_queue(result.overlay, queue_index);
  for (auto order = queue.rbegin(); order != queue.rend(); ++order) {
    const QueuePosition position = get_position(queue_index, *order);
    if (position < *first_omitted_[queue_index] && orders_.contains(position)) return &*order;
  }
  return nullptr;
}

}  // namespace lomond
