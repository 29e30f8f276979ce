#include "production/tape_cleaner.h"

#include <unistd.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <queue>

#include "base/text/text.h"
#include "base/text/units.h"
#include "protocol/itch.h"
#include "tape/generator/segment_compression.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

// By how much the timestamps of one event may differ between ITCH and OUCH.
constexpr Duration kMaxProtocolSkew = 100 * kMillisecond;
// An order that ends sooner may have been marketable, and then never was on the tape.
constexpr Duration kMinRestingTime = kMillisecond;
constexpr std::size_t kCleanedSegmentSize = 4 << 20;
// The liquidity flags of the side that removes liquidity. Only the first is certain to have a message of its own.
constexpr std::string_view kTakerFlags = "Rmpqrt";

// An order reference or a match number, and Symbol::get_bits.
using TapeId = std::pair<std::uint64_t, std::uint64_t>;

// An order or a taking fill of the desk, while the tape can have its message.
struct DeskItem {
  std::size_t session_index = 0;
  Timestamp time = 0;
  Side side = Side::kBuy;
  std::uint32_t price = 0;
  std::uint32_t shares = 0;  // Of a fill.
  bool is_expected = false;
  bool is_day_order = false;
  bool is_found = false;
  Timestamp end_time = kNever;
};
using DeskItems = boost::unordered_flat_map<TapeId, DeskItem>;

struct TrackedOrder {
  std::uint32_t price = 0;
  std::uint32_t shares = 0;        // On the original tape.
  std::uint32_t taken_shares = 0;  // By the desk. They stay on the cleaned tape.
  Side side = Side::kBuy;
  bool is_own = false;
};

class TapeCleaner {
 public:
  TapeCleaner(Path tape_path, std::span<const ProductionSession> sessions, const Path& output_path)
      : tape_path_(std::move(tape_path)),
        sessions_(sessions),
        file_(open_file(output_path, O_WRONLY | O_CREAT | O_TRUNC)) {
    for (const ProductionSession& session : sessions) {
      for (const Symbol symbol : session.symbols) traded_symbols_.insert(symbol.get_bits());
      if (const ProductionEvent* event = events_.emplace_back(session.events_path).get_value())
        next_events_.emplace(event->time, events_.size() - 1);
    }
  }

  TapeCleaning clean_tape() {
    TapeReader reader(tape_path_);
    while (const std::optional<TapeBlock> block = reader.read_block()) {
      position_ = block->position;
      for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
        if (position_.message_index == 0) first_time_ = message.get_timestamp();
        if (message.get_timestamp() > time_) advance_time(time_ = message.get_timestamp());
        clean_message(message);
        position_ = {position_.byte_offset + message.get_frame().size(), position_.message_index + 1};
      }
      if (output_.size() >= kCleanedSegmentSize) write_segment();
    }
    result_.message_count = position_.message_index;
    write_segment();
    check_system_call(fsync(file_.get()), "fsync");
    check_matches();
    return result_;
  }

 private:
  struct Deletion {
    Timestamp time = 0;
    itch::StockLocate locate = 0;
    std::uint64_t reference = 0;

    auto operator<=>(const Deletion&) const = default;
  };
  struct Expiry {
    Timestamp time = 0;
    DeskItems* items = nullptr;
    TapeId id;
  };
  template <typename Value>
  using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

  void write_segment() {
    generator::compress_segment(TapeCompression::kZstd, output_);
    write_all(file_.get(), output_);
    output_.clear();
  }

  void advance_time(Timestamp time) {
    for (; !deletions_.empty() && deletions_.top().time <= time; deletions_.pop()) {
      const Deletion& deletion = deletions_.top();
      itch::append_order_delete(output_, static_cast<TapeKey>(deletion.time) << 16, deletion.locate,
                                deletion.reference);
    }
    while (!next_events_.empty() && next_events_.top().first <= time + kMaxProtocolSkew) {
      const auto [event_time, index] = next_events_.top();
      next_events_.pop();
      expire_items(std::min(time, event_time) - kMaxProtocolSkew);
      add_event(index, *events_[index].get_value());
      events_[index].advance_value();
      if (const ProductionEvent* event = events_[index].get_value()) next_events_.emplace(event->time, index);
    }
    expire_items(time - kMaxProtocolSkew);
  }

  void add_event(std::size_t session_index, const ProductionEvent& event) {
    if (const auto* change = std::get_if<ReferenceChange>(&event.content)) {
      const TapeId ended_id{change->ended_reference, change->symbol.get_bits()};
      if (const auto ended = desk_orders_.find(ended_id); ended != desk_orders_.end()) {
        ended->second.end_time = event.time;
        expiries_.push_back({event.time, &desk_orders_, ended_id});
      }
      if (change->new_reference == 0) return;
      desk_orders_[{change->new_reference, change->symbol.get_bits()}] = {
          session_index, event.time, change->side, change->price, 0, change->is_displayed, change->is_day_order};
    } else if (const auto* report = std::get_if<ProductionReport>(&event.content)) {
      const Report& fill = report->input.report;
      if (fill.type != ReportType::kFilled || kTakerFlags.find(fill.code) == std::string_view::npos) return;
      const TapeId id{fill.reference, report->input.symbol.get_bits()};
      desk_fills_[id] = {session_index, event.time,  report->input.side,
                         fill.price,    fill.shares, fill.code == kTakerFlags[0]};
      expiries_.push_back({event.time, &desk_fills_, id});
    }
  }

  void expire_items(Timestamp time) {
    for (; !expiries_.empty() && expiries_.front().time < time; expiries_.pop_front()) {
      DeskItems& items = *expiries_.front().items;
      const auto item = items.find(expiries_.front().id);
      if (item == items.end()) continue;
      count_item(item->first, item->second);
      items.erase(item);
    }
  }

  void count_item(const TapeId& id, const DeskItem& item) {
    found_count_ += item.is_found;
    const bool is_held = item.is_day_order && is_before_open_ && item.end_time != kNever;
    if (item.is_found || !item.is_expected || is_held || item.end_time - item.time < kMinRestingTime) return;
    ++result_.missing_count;
    if (!first_missing_ || std::pair(item.time, id) < std::pair(first_missing_->second.time, first_missing_->first))
      first_missing_ = {id, item};
  }

  void check_matches() {
    deletions_ = {};
    is_before_open_ = false;
    advance_time(kNever);
    for (const auto& [id, item] : desk_orders_) count_item(id, item);
    if (!first_missing_) {
      if (found_count_ == 0)
        result_.warning =
            "No order rested or took liquidity, so nothing shows that the tape is that of the capture's day.";
      return;
    }
    const auto& [id, item] = *first_missing_;
    const std::string text = fmt::format(
        "lacks {} of the desk's {} resting orders and taking fills. The first is the {} {} of {} at {}: {} {} at {}",
        result_.missing_count, result_.missing_count + found_count_,
        item.shares == 0 ? "order reference" : "match number", id.first, sessions_[item.session_index].login.name,
        format_time_of_day(item.time), item.side == Side::kBuy ? "buy" : "sell",
        quote_text(std::bit_cast<Symbol>(id.second).get_text()), format_price(item.price));
    if (result_.missing_count <= found_count_) {
      result_.warning = fmt::format("The tape {}.", text);
      return;
    }
    throw InputError(
        "the tape {} is the wrong one for this capture, such as another day's or venue's: it {}. The tape runs from {} "
        "to {}",
        tape_path_.string(), text, format_time_of_day(first_time_), format_time_of_day(time_));
  }

  void clean_message(itch::MessageView message) {
    const char type = message.get_type();
    if (type == itch::kSystemEvent && message.get_event_code() == itch::kStartOfSystemHours) is_before_open_ = true;
    if (type == itch::kSystemEvent && message.get_event_code() == itch::kStartOfMarketHours) is_before_open_ = false;
    std::uint64_t& symbol_bits = symbols_by_locate_[message.get_stock_locate()];
    if (type == itch::kStockDirectory && traded_symbols_.erase(message.get_symbol().get_bits()) > 0 && symbol_bits == 0)
      symbol_bits = message.get_symbol().get_bits();
    if (symbol_bits == 0 || is_message_kept(message, symbol_bits)) append_bytes(output_, message.get_frame());
  }

  // Returns false if it has written what replaces the message.
  bool is_message_kept(itch::MessageView message, std::uint64_t symbol_bits) {
    switch (message.get_type()) {
      case itch::kAddOrder:
      case itch::kAttributedAddOrder:
        return !add_order({message.get_order_reference(), symbol_bits},
                          {message.get_price(), message.get_shares(), 0, message.get_side()});
      case itch::kTrade:
        return find_taking_fill(message, symbol_bits) == nullptr;
      case itch::kOrderReplace:
      case itch::kOrderDelete:
      case itch::kOrderCancel:
      case itch::kOrderExecuted:
      case itch::kOrderExecutedWithPrice:
        update_order(message, symbol_bits);
        return false;
      default:
        return true;
    }
  }

  // Returns whether the order is the desk's.
  bool add_order(const TapeId& id, TrackedOrder order) {
    const auto item = desk_orders_.find(id);
    // An order that would lock the market is displayed one tick away.
    if (item != desk_orders_.end() && item->second.side == order.side &&
        (item->second.price == 0 || std::abs(Price{item->second.price} - order.price) <= kCent)) {
      order.is_own = item->second.is_found = true;
    }
    result_.removed_order_count += order.is_own;
    orders_[id] = order;
    return order.is_own;
  }

  const DeskItem* find_taking_fill(itch::MessageView message, std::uint64_t symbol_bits) {
    const auto item = desk_fills_.find({message.get_match_number(), symbol_bits});
    if (item == desk_fills_.end() || item->second.shares != message.get_shares()) return nullptr;
    item->second.is_found = true;
    return &item->second;
  }

  void update_order(itch::MessageView message, std::uint64_t symbol_bits) {
    const char type = message.get_type();
    const std::uint64_t reference = message.get_order_reference();
    const auto entry = orders_.find({reference, symbol_bits});
    const bool is_removal = type == itch::kOrderDelete || type == itch::kOrderReplace;
    if (entry == orders_.end() || (!is_removal && message.get_shares() > entry->second.shares)) {
      throw_tape_error(tape_path_, position_,
                       fmt::format("order reference {} is unknown or has too few shares", reference));
    }
    entry->second.shares -= is_removal ? entry->second.shares : message.get_shares();
    TrackedOrder order = entry->second;
    const bool is_trade =
        type == itch::kOrderExecuted || (type == itch::kOrderExecutedWithPrice && message.is_printable());
    const DeskItem* taking_fill = is_trade ? find_taking_fill(message, symbol_bits) : nullptr;
    if (taking_fill != nullptr) entry->second.taken_shares += message.get_shares();
    if (order.shares == 0) orders_.erase(entry);

    const itch::StockLocate locate = message.get_stock_locate();
    if (type == itch::kOrderReplace) return replace_order(message, symbol_bits, order);
    if (order.is_own) {
      if (!is_trade) return;
      ++result_.kept_trade_count;
      itch::append_trade(output_, message.get_key(), locate, message.get_shares(), std::bit_cast<Symbol>(symbol_bits),
                         type == itch::kOrderExecuted ? order.price : message.get_price(), message.get_match_number());
    } else if (taking_fill != nullptr) {
      ++result_.restored_trade_count;
      // A simulated order follows every tape message of its arrival time.
      if (order.shares == 0) deletions_.push({std::max(time_, taking_fill->time) + 1, locate, reference});
    } else {
      append_bytes(output_, message.get_frame());
      if (!is_removal && order.shares == 0 && order.taken_shares > 0)
        itch::append_order_delete(output_, message.get_key(), locate, reference);
    }
  }

  void replace_order(itch::MessageView message, std::uint64_t symbol_bits, const TrackedOrder& old_order) {
    const bool is_own = add_order(
        {message.get_new_order_reference(), symbol_bits},
        {message.get_price(), message.get_shares(), old_order.taken_shares, old_order.side, old_order.is_own});
    if (old_order.is_own) return;
    if (is_own)
      return itch::append_order_delete(output_, message.get_key(), message.get_stock_locate(),
                                       message.get_order_reference());
    // A session's taken shares follow a replace.
    itch::append_order_replace(output_, message.get_key(), message.get_stock_locate(), message.get_order_reference(),
                               message.get_new_order_reference(), message.get_shares() + old_order.taken_shares,
                               message.get_price());
  }

  Path tape_path_;
  std::span<const ProductionSession> sessions_;
  FileDescriptor file_;
  Bytes output_;
  TapeCleaning result_;
  TapePosition position_;
  Timestamp first_time_ = 0;
  Timestamp time_ = -1;
  bool is_before_open_ = false;  // Day orders are held, and not yet displayed.

  std::deque<SpoolReader<ProductionEvent>> events_;
  MinHeap<std::pair<Timestamp, std::size_t>> next_events_;
  DeskItems desk_orders_;
  DeskItems desk_fills_;
  std::deque<Expiry> expiries_;
  std::uint64_t found_count_ = 0;
  std::optional<std::pair<TapeId, DeskItem>> first_missing_;

  boost::unordered_flat_set<std::uint64_t> traded_symbols_;  // Those that the tape has not listed yet.
  std::vector<std::uint64_t> symbols_by_locate_ = std::vector<std::uint64_t>(1 << 16);  // 0 if it is not traded.
  boost::unordered_flat_map<TapeId, TrackedOrder> orders_;  // The live ones of the traded symbols.
  MinHeap<Deletion> deletions_;
};

}  // namespace

TapeCleaning clean_tape(const Path& tape_path, std::span<const ProductionSession> sessions, const Path& output_path) {
  return TapeCleaner(tape_path, sessions, output_path).clean_tape();
}

}  // namespace lomond
