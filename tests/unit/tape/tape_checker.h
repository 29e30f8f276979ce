// Replays a tape through naive books that share no code with the generator, and collects its statistics.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/error.h"
#include "protocol/itch.h"

namespace lomond {

struct TapeStatistics {
  std::uint64_t message_count = 0;
  std::map<char, std::uint64_t> counts_by_type;
  std::string event_codes;
  std::map<char, Timestamp> event_times;
  std::vector<Duration> order_lifetimes;
  std::size_t peak_live_order_count = 0;
  std::uint64_t late_listing_count = 0;
  std::uint64_t tie_count = 0;     // Adjacent messages of different instruments with one timestamp.
  std::uint64_t repeat_count = 0;  // Adjacent messages of one instrument.
  std::uint64_t multi_level_sweep_count = 0;
  std::map<Price, std::uint64_t> counts_by_spread;  // Of the book after each message; 0 or less only in halts.
  std::map<std::string, std::set<Price>> execution_prices;
};

class TapeChecker {
 public:
  // Throws Error at the first message that an exchange could not have sent.
  void check_chunk(ByteSpan chunk) {
    require_condition(itch::find_valid_prefix(chunk).byte_count == chunk.size(), "invalid framing");
    for (const itch::MessageView message : itch::MessageRange(chunk)) {
      const Timestamp time = message.get_timestamp();
      require_condition(time >= previous_time_, "timestamp decreases");
      const bool is_repeat = message.get_stock_locate() == previous_locate_;
      statistics_.repeat_count += is_repeat;
      statistics_.tie_count += !is_repeat && time == previous_time_;
      if (message.get_type() == 'S') {
        statistics_.event_codes += message.get_event_code();
        statistics_.event_times[message.get_event_code()] = time;
      } else {
        Book& book = books_[message.get_stock_locate()];
        apply_message(message, book);
        check_spread(book);
      }
      previous_time_ = time;
      previous_locate_ = message.get_stock_locate();
      ++statistics_.counts_by_type[message.get_type()];
      ++statistics_.message_count;
    }
  }

  const TapeStatistics& get_statistics() const { return statistics_; }

 private:
  using Priority = std::pair<Price, std::uint64_t>;  // Price, negated for a bid, and message index.

  struct Book {
    Symbol symbol;
    bool is_trading = true;
    bool is_reopening = false;  // From a trading action until a message that is not part of the cross.
    bool is_crossing = false;   // After a non-printable execution.
    std::array<std::set<Priority>, 2> queues;
    std::pair<Timestamp, Price> last_execution;
  };

  struct Order {
    itch::StockLocate locate;
    std::size_t side_index;
    Priority priority;
    std::uint32_t shares;
    Timestamp add_time;
  };

  void require_condition(bool condition, const char* description) const {
    if (!condition) throw Error("message {}: {}", statistics_.message_count, description);
  }

  void apply_message(itch::MessageView message, Book& book) {
    const char type = message.get_type();
    require_condition((book.symbol == Symbol()) == (type == 'R'), "instrument is not listed exactly once");
    book.is_reopening = type == 'H' || (book.is_reopening && (type == 'Q' || type == 'C'));
    const bool was_crossing = std::exchange(book.is_crossing, type == 'C' && !message.is_printable());
    require_condition(!was_crossing || ((book.is_crossing || type == 'Q') && message.get_timestamp() == previous_time_),
                      "non-printable execution without its cross");
    if (type == 'R') {
      book.symbol = message.get_symbol();
      statistics_.late_listing_count += statistics_.event_times.contains('Q');
    } else if (type == 'H') {
      book.is_trading = message.get_trading_state() == 'T';
    } else if (type == 'A' || type == 'F') {
      require_condition(message.get_symbol() == book.symbol, "symbol differs from listing");
      add_order(message, book, message.get_order_reference(), message.get_side() == Side::kBuy ? 0 : 1);
    } else if (type == 'P') {
      require_condition(book.is_trading, "trade during halt");
    } else if (type == 'E' || type == 'C' || type == 'X' || type == 'D' || type == 'U') {
      reduce_order(message, book);
    }
  }

  void add_order(itch::MessageView message, Book& book, std::uint64_t reference, std::size_t side_index) {
    const Price price = message.get_price();
    require_condition(price > 0 && price < 200'000 * kDollar && message.get_shares() > 0, "invalid price or shares");
    const Priority priority{side_index == 0 ? -price : price, statistics_.message_count};
    const Order order{message.get_stock_locate(), side_index, priority, message.get_shares(), message.get_timestamp()};
    require_condition(orders_.emplace(reference, order).second, "duplicate reference");
    book.queues[side_index].insert(priority);
    statistics_.peak_live_order_count = std::max(statistics_.peak_live_order_count, orders_.size());
  }

  void reduce_order(itch::MessageView message, Book& book) {
    const auto entry = orders_.find(message.get_order_reference());
    require_condition(entry != orders_.end() && entry->second.locate == message.get_stock_locate(),
                      "unknown reference");
    const Order order = entry->second;
    const char type = message.get_type();
    if (type == 'E') check_execution(message.get_timestamp(), order, book);
    const std::uint32_t shares = type == 'D' || type == 'U' ? order.shares : message.get_shares();
    require_condition(shares > 0 && shares <= order.shares, "invalid decrement");
    entry->second.shares -= shares;
    if (shares < order.shares) return;
    book.queues[order.side_index].erase(order.priority);
    orders_.erase(entry);
    statistics_.order_lifetimes.push_back(message.get_timestamp() - order.add_time);
    if (type == 'U') add_order(message, book, message.get_new_order_reference(), order.side_index);
  }

  void check_execution(Timestamp time, const Order& order, Book& book) {
    require_condition(book.is_trading, "trade during halt");
    require_condition(order.priority == *book.queues[order.side_index].begin(), "execution behind the front");
    const Price price = std::abs(order.priority.first);
    statistics_.execution_prices[std::string(book.symbol.get_text())].insert(price);
    statistics_.multi_level_sweep_count += book.last_execution.first == time && book.last_execution.second != price;
    book.last_execution = {time, price};
  }

  void check_spread(const Book& book) {
    if (book.queues[0].empty() || book.queues[1].empty()) return;
    const Price spread = book.queues[1].begin()->first + book.queues[0].begin()->first;
    require_condition(spread > 0 || !book.is_trading || book.is_reopening, "locked or crossed book");
    ++statistics_.counts_by_spread[spread];
  }

  TapeStatistics statistics_;
  std::unordered_map<itch::StockLocate, Book> books_;
  std::unordered_map<std::uint64_t, Order> orders_;
  Timestamp previous_time_ = 0;
  itch::StockLocate previous_locate_ = 0;
};

}  // namespace lomond
