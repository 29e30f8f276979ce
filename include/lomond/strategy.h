// The strategy API. It is the same on every path: callbacks run serially, on saved inputs only.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lomond/types.h"

namespace lomond {

// A program loads the libraries of this and every earlier version, so new virtual functions go at the end of a class.
inline constexpr std::uint32_t kStrategyApiVersion = 2;

struct OrderRequest {
  InstrumentId instrument_id = 0;
  Side side = Side::kBuy;
  Price price = 0;
  Quantity quantity = 0;
  TimeInForce time_in_force = kDay;
  bool post_only = false;
  ClientOrderId client_order_id = 0;  // 0 selects one above the highest used so far.
};

// An open order, as known from the reports delivered so far.
struct Order {
  ClientOrderId client_order_id = 0;
  InstrumentId instrument_id = 0;
  Side side = Side::kBuy;
  Price price = 0;        // As last requested.
  Quantity quantity = 0;  // As last requested, including fills.
  Quantity filled_quantity = 0;
  Quantity leaves_quantity = 0;
  bool is_pending = false;  // The last submission or modification is unanswered.
  bool is_cancel_pending = false;
};

// An execution report. An order is final when leaves_quantity is 0.
struct OrderEvent {
  ReportType type = ReportType::kSystem;
  ClientOrderId client_order_id = 0;
  InstrumentId instrument_id = kNoInstrument;
  Side side = Side::kBuy;
  Price price = 0;
  Quantity quantity = 0;  // Shares accepted, filled or cancelled; open shares after a replace.
  Quantity leaves_quantity = 0;
  char code = ' ';  // OUCH reject reason, cancel reason, liquidity flag, order state or system event.
  Timestamp exchange_timestamp = 0;
};

struct PriceLevel {
  Price price = 0;  // 0 if the side is empty.
  Quantity quantity = 0;
};

// The spec's `parameters`. A getter throws if the value has another type; a parameter that the strategy's
// constructor does not read is reported as unknown.
class Parameters {
 public:
  virtual std::int64_t get_integer(std::string_view name, std::int64_t default_value) const = 0;
  virtual double get_number(std::string_view name, double default_value) const = 0;
  virtual bool get_boolean(std::string_view name, bool default_value) const = 0;
  virtual std::string get_string(std::string_view name, std::string_view default_value) const = 0;
  virtual Duration get_duration(std::string_view name, Duration default_value) const = 0;
  // Returns the content of the file named by a parameter whose name ends in `_file`. The run archives it.
  virtual std::string get_file_content(std::string_view name) const = 0;

 protected:
  ~Parameters() = default;
};

// Commands never block: their answers arrive as later events. Invalid arguments throw, which halts the strategy.
class StrategyContext {
 public:
  // The delivery time of the current input plus the environment's clock offset.
  virtual Timestamp get_time() const = 0;

  // Returns the id of `symbol`, and assigns the next id to a symbol that has none.
  virtual InstrumentId get_instrument_id(std::string_view symbol) = 0;
  virtual std::size_t get_instrument_count() const = 0;
  virtual Symbol get_symbol(InstrumentId instrument_id) const = 0;

  // Book and trade callbacks are on for all of the spec's symbols until they are turned off here.
  virtual void subscribe_book(InstrumentId instrument_id, bool is_enabled = true) = 0;
  virtual void subscribe_trades(InstrumentId instrument_id, bool is_enabled = true) = 0;
  // Maintains all price levels, for get_book and get_quantity_ahead. Valid only in on_start.
  virtual void subscribe_depth() = 0;
  virtual PriceLevel get_best_bid(InstrumentId instrument_id) const = 0;
  virtual PriceLevel get_best_ask(InstrumentId instrument_id) const = 0;
  // Returns up to level_count levels, best first.
  virtual std::vector<PriceLevel> get_book(InstrumentId instrument_id, Side side, std::size_t level_count) const = 0;
  // Feed shares at the order's price that were added before it arrived; the whole level while it is pending.
  virtual Quantity get_quantity_ahead(ClientOrderId client_order_id) const = 0;

  // Returns 0 after the end of the tape, when nothing is sent.
  virtual ClientOrderId submit_order(const OrderRequest& request) = 0;
  // The next three return false if the order is not open or its cancel is pending. Quantities include fills.
  // Replaces the order, which loses time priority.
  virtual bool modify_order(ClientOrderId client_order_id, Price price, Quantity quantity) = 0;
  // Lowers the order's quantity and keeps time priority.
  virtual bool reduce_order(ClientOrderId client_order_id, Quantity quantity) = 0;
  bool cancel_order(ClientOrderId client_order_id) { return reduce_order(client_order_id, 0); }
  // Cancels in ascending client_order_id.
  virtual void cancel_all_orders(InstrumentId instrument_id = kNoInstrument) = 0;
  // Returns nullptr unless the order is open. The pointer is valid until the next command or callback.
  virtual const Order* get_order(ClientOrderId client_order_id) const = 0;
  virtual std::vector<Order> get_open_orders(InstrumentId instrument_id = kNoInstrument) const = 0;

  virtual Quantity get_position(InstrumentId instrument_id) const = 0;
  // Proceeds of sales, less purchases and fees.
  virtual Money get_cash() const = 0;
  // Cash plus the value of the positions, less that of the starting positions. docs/reference/matching.md gives the
  // prices.
  virtual Money get_profit() const = 0;

  // Fires at `deadline` on the strategy's clock, and then every `period` if that is positive.
  virtual TimerId set_timer(Timestamp deadline, Duration period = 0) = 0;
  virtual void cancel_timer(TimerId timer_id) = 0;

  // Returns the next number of a sequence that depends only on the run's seed and the strategy's name.
  virtual std::uint64_t draw_random() = 0;
  // Journals a value as an output, so that a verdict can name diverging state before an order differs.
  virtual void record_signal(std::string_view name, double value) = 0;
  // Writes a line to the worker's log. It is not compared.
  virtual void write_log(std::string_view message) = 0;

  // The first check that fails on a path fails the run at the current event, and the session continues. A check that
  // passes leaves no output. check_position compares the position that the strategy believes it has with get_position.
  virtual void check_position(InstrumentId instrument_id, Quantity quantity) = 0;
  virtual void check_invariant(bool condition, std::string_view name) = 0;

 protected:
  ~StrategyContext() = default;
};

class Strategy {
 public:
  virtual ~Strategy() = default;

  // Runs at the spec's start_time, or at midnight. Start periodic timers from the first market event to avoid
  // ticks before the tape begins.
  virtual void on_start(StrategyContext& /*context*/) {}
  virtual void on_stop(StrategyContext& /*context*/) {}

  // Every change of the book, executions included.
  virtual void on_book_update(StrategyContext& /*context*/, const MarketEvent& /*event*/) {}
  // Every printable trade with shares and a price, after its on_book_update if it has one.
  virtual void on_trade(StrategyContext& /*context*/, const MarketEvent& /*event*/) {}
  // Listings, trading actions, operational halts, system events, and the types from kImbalance on.
  virtual void on_market_status(StrategyContext& /*context*/, const MarketEvent& /*event*/) {}

  virtual void on_order_accepted(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  virtual void on_order_rejected(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  virtual void on_order_updated(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  virtual void on_order_filled(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  virtual void on_order_canceled(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  // A cancel because the time in force ended, after its on_order_canceled.
  virtual void on_order_expired(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}
  // Every report, after its specific callback.
  virtual void on_order_event(StrategyContext& /*context*/, const OrderEvent& /*event*/) {}

  virtual void on_timer(StrategyContext& /*context*/, TimerId /*timer_id*/) {}

  // Returns the strategy's whole state, so that recovery starts here instead of at on_start. It is called at
  // arbitrary points and must not change behaviour.
  virtual std::optional<std::string> on_save() const { return std::nullopt; }
  // Replaces on_start in a new instance that resumes from `state`.
  virtual void on_load(std::string_view /*state*/) {}
};

}  // namespace lomond

// Exports a strategy from a shared library. StrategyType is constructed from `const lomond::Parameters&`.
#define LOMOND_EXPORT_STRATEGY(StrategyType)                                                  \
  extern "C" __attribute__((visibility("default"))) std::uint32_t lomond_get_api_version() {  \
    return lomond::kStrategyApiVersion;                                                       \
  }                                                                                           \
  extern "C" __attribute__((visibility("default"))) lomond::Strategy* lomond_create_strategy( \
      const lomond::Parameters& parameters) {                                                 \
    return new StrategyType(parameters);                                                      \
  }
