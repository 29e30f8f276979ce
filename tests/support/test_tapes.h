// Tapes in memory: files, generated days, and small random ones that are dense in edge cases.
#pragma once

#include <cstdlib>
#include <map>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "protocol/itch.h"
#include "tape/generator/tape_generator.h"
#include "tape/tape_reader.h"

namespace lomond {

inline Bytes read_whole_tape(const Path& path) {
  Bytes tape;
  TapeReader reader(path);
  while (const std::optional<TapeBlock> block = reader.read_block()) append_bytes(tape, block->bytes);
  return tape;
}

// Returns the tapes in the directory LOMOND_REAL_TAPES; none if it is not set.
inline std::vector<Bytes> read_real_tapes() {
  const char* directory = std::getenv("LOMOND_REAL_TAPES");
  if (directory == nullptr) return {};
  std::vector<Bytes> tapes;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".gz") tapes.push_back(read_whole_tape(entry.path()));
  }
  std::ranges::sort(tapes, {}, &Bytes::size);
  return tapes;
}

inline Bytes generate_whole_tape(const TapeOptions& options) {
  Bytes tape;
  generate_tape(options, TapeCompression::kNone, 1, [&tape](ByteSpan bytes) { append_bytes(tape, bytes); });
  return tape;
}

// Writes a consistent tape with a narrow price range, many equal timestamps, halts, crossed books, late listings,
// crosses, short sale restrictions, half cents and system events. Timestamps are multiples of time_step. Two of its
// three instruments share a partition.
class DenseTapeWriter {
 public:
  // A book holds at most max_order_count orders. A deep one is never crossed, because it would stay so.
  DenseTapeWriter(Random& random, Duration time_step, std::uint32_t max_order_count = kShallowOrderCount)
      : random_(random), time_step_(time_step), max_order_count_(max_order_count) {}

  Bytes write_tape(std::uint32_t message_count) {
    const std::uint32_t market_close_index = message_count * 3 / 4 + draw_below(message_count / 4);
    const std::uint32_t system_close_index = market_close_index + 1 + draw_below(message_count / 4);
    std::map<std::uint32_t, char> event_codes{{market_close_index, 'M'}, {system_close_index, 'E'}};
    std::uint32_t event_index = 0;
    for (const char code : {'O', 'S', 'Q'}) {
      event_index += 1 + draw_below(1 + message_count / (code == 'Q' ? 2 : 30));
      if (draw_below(5) != 0) event_codes.emplace(event_index, code);
    }
    for (std::uint32_t index = 0; index < message_count; ++index) {
      if (draw_below(3) == 0) key_ += static_cast<TapeKey>(time_step_ * (1 + draw_below(2))) << 16;
      if (event_codes.contains(index)) {
        itch::append_system_event(tape_, key_, event_codes[index]);
      } else {
        write_message(instruments_[draw_below(index < message_count / 8 ? 2 : 3)]);
      }
    }
    return std::move(tape_);
  }

 private:
  static constexpr std::uint32_t kShallowOrderCount = 20;

  struct Order {
    std::uint64_t reference;
    Side side;
    std::uint32_t shares;
  };

  struct Instrument {
    itch::StockLocate locate;
    Symbol symbol;
    bool is_listed = false;
    bool is_halted = false;
    bool is_operationally_halted = false;
    std::vector<Order> orders;
  };

  std::uint32_t draw_below(std::size_t bound) { return static_cast<std::uint32_t>(random_.draw_below(bound)); }

  std::uint32_t draw_price(Side side) {
    const std::uint32_t depth =
        max_order_count_ == kShallowOrderCount && draw_below(25) == 0 ? draw_below(2) : 2 + draw_below(3);
    return 100 * (side == Side::kBuy ? 101 - depth : 99 + depth) + (draw_below(150) == 0 ? 50 : 0);
  }

  std::uint32_t draw_trade_price(std::uint32_t price) {
    return draw_below(12) != 0 ? price : draw_below(2) * 0x7FFFFFFF;
  }

  void write_message(Instrument& instrument) {
    const itch::StockLocate locate = instrument.locate;
    const Symbol symbol = instrument.symbol;
    const std::uint32_t choice = draw_below(100);
    const Order order{random_.draw_bits(), static_cast<Side>(draw_below(2)), 1 + draw_below(8)};
    const std::uint32_t price = draw_price(order.side);
    if (!std::exchange(instrument.is_listed, true) || choice == 0) {
      itch::append_stock_directory(tape_, key_, locate, symbol);
    } else if (choice < (instrument.is_halted ? 25U : 2U)) {
      instrument.is_halted = !instrument.is_halted;
      itch::append_trading_action(tape_, key_, locate, symbol, instrument.is_halted ? "HPQ"[draw_below(3)] : 'T');
    } else if (choice >= (instrument.is_operationally_halted ? 70U : 98U)) {
      const char market_code = "QQBX"[draw_below(4)];
      itch::append_operational_halt(tape_, key_, locate, symbol, market_code,
                                    instrument.is_operationally_halted ? 'T' : 'H');
      instrument.is_operationally_halted ^= market_code == 'Q';
    } else if (choice < 5) {
      const std::uint32_t shares = (order.shares - 1) * (1 + draw_below(8));
      const char cross_type = "OCH"[draw_below(3)];
      for (std::uint32_t count = draw_below(4); count > 0; --count) write_cross_execution(instrument, price);
      itch::append_cross_trade(tape_, key_, locate, shares, symbol, draw_trade_price(price), 1, cross_type);
    } else if (choice < 6) {
      itch::append_message(tape_, 'z', key_, locate);
    } else if (choice < 7) {
      itch::append_message(tape_, 'Y', key_, locate, symbol, "012"[draw_below(3)]);
    } else if (choice < 14) {
      itch::append_trade(tape_, key_, locate, order.shares - 1, symbol, draw_trade_price(price + 50 * draw_below(2)),
                         1);
    } else if (draw_below(max_order_count_) >= instrument.orders.size()) {
      instrument.orders.push_back(order);
      itch::append_add_order(tape_, key_, locate, order.reference, order.side, order.shares, symbol, price);
    } else {
      write_order_update(instrument);
    }
  }

  // Precedes its cross, as at Nasdaq, but may have an earlier timestamp.
  void write_cross_execution(Instrument& instrument, std::uint32_t price) {
    if (instrument.orders.empty()) return;
    const auto order = instrument.orders.begin() + draw_below(instrument.orders.size());
    const std::uint32_t shares = 1 + draw_below(order->shares);
    itch::append_order_executed_with_price(tape_, key_, instrument.locate, order->reference, shares, 1, false, price);
    if ((order->shares -= shares) == 0) instrument.orders.erase(order);
    if (draw_below(4) == 0) key_ += static_cast<TapeKey>(time_step_) << 16;
  }

  void write_order_update(Instrument& instrument) {
    const itch::StockLocate locate = instrument.locate;
    Order& order = instrument.orders[draw_below(instrument.orders.size())];
    const std::uint64_t reference = order.reference;
    const std::uint32_t price = draw_price(order.side);
    const std::uint32_t shares = draw_below(order.shares + 1);
    const std::uint32_t trade_price = draw_trade_price(price);
    order.shares -= shares;
    switch (draw_below(6)) {
      case 0:
        itch::append_order_cancel(tape_, key_, locate, reference, shares);
        break;
      case 1:
        itch::append_order_executed(tape_, key_, locate, reference, shares, 1);
        break;
      case 2:
        itch::append_order_executed_with_price(tape_, key_, locate, reference, shares, 1, draw_below(2) == 0,
                                               trade_price);
        break;
      case 3:
        order = {random_.draw_bits(), order.side, 1 + draw_below(8)};
        itch::append_order_replace(tape_, key_, locate, reference, order.reference, order.shares, price);
        break;
      default:
        order.shares = 0;
        itch::append_order_delete(tape_, key_, locate, reference);
    }
    std::erase_if(instrument.orders, [](const Order& other) { return other.shares == 0; });
  }

  Random& random_;
  Duration time_step_;
  std::uint32_t max_order_count_;
  TapeKey key_ = 0;
  std::array<Instrument, 3> instruments_{{{256, Symbol("AAA")}, {2, Symbol("BBB")}, {1, Symbol("CCC")}}};
  Bytes tape_;
};

}  // namespace lomond
