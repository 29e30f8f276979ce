// The state that a strategy can query, and the outputs that its commands produce.
#pragma once

#include <functional>
#include <map>

#include "format/rule_versions.h"
#include "runtime/strategy/depth_book.h"
#include "runtime/strategy/order_tracker.h"
#include "runtime/strategy/portfolio.h"

namespace lomond {

// More of either within one second of a strategy's time is a flood, which halts it.
inline constexpr std::uint64_t kMaxOutputsPerSecond = 1'000'000;
inline constexpr std::uint64_t kMaxTimerEventsPerSecond = 400'000;

class TradingContext final : public StrategyContext {
 public:
  struct Instrument {
    Symbol symbol;
    std::uint32_t bid_price = 0;
    std::uint32_t ask_price = 0;
    std::uint32_t bid_quantity = 0;
    std::uint32_t ask_quantity = 0;
    bool is_book_subscribed = true;
    bool is_trade_subscribed = true;
    bool is_valuation_suspended = false;
    // Its book is subscribed without depth, and its best prices would not change its valuation again.
    bool is_settled = false;
    PortfolioEntry holding;
  };

  TradingContext(const SessionConfig& config, const RuleVersions& rules);

  // Each input starts with begin_input and one of the apply functions. origin_time is its timestamp, or the time
  // at which its timer was due.
  void begin_input(Timestamp delivery_time, Timestamp origin_time) {
    begin_unstamped_input(delivery_time);
    origin_time_ = origin_time;
    if (is_input_overdue()) [[unlikely]]
      ++overdue_input_count_;
  }
  // A faster begin_input, unless has_stamps.
  void begin_unstamped_input(Timestamp delivery_time) {
    ++state_.input_count;
    state_.time = delivery_time;
  }
  bool has_stamps() const { return has_stamps_; }
  // Replaces the event's stock locate with the strategy's instrument id.
  const Instrument& apply_market_event(MarketEvent& event);
  // A faster apply_market_event for the commonest events: an add, a cancel or a replace of some shares that leaves the
  // best prices of a settled instrument unchanged. Returns its id. For any other event, only returns kNoInstrument.
  [[gnu::always_inline]] InstrumentId apply_quantity_change(const MarketEvent& event) {
    const InstrumentId id = find_instrument_id(event.instrument_id);
    if (id == kNoInstrument || event.type > MarketEventType::kReplace || event.quantity == 0) return kNoInstrument;
    Instrument& instrument = state_.instruments[id];
    if (pack_prices(event) != pack_prices(instrument) || !instrument.is_settled) return kNoInstrument;
    std::tie(instrument.bid_quantity, instrument.ask_quantity) = std::pair(event.bid_quantity, event.ask_quantity);
    return id;
  }
  // Takes an event of a late joiner's snapshot. Every book appears empty until complete_snapshot.
  void apply_snapshot_event(MarketEvent event);
  OrderEvent apply_report(const ReportInput& input);
  void apply_timer_event(TimerId timer_id, bool is_periodic);
  // Returns the snapshot's listings, trading actions and system events, with the quotes of the complete books.
  std::vector<MarketEvent> complete_snapshot();

  // The commands since the caller last cleared this.
  std::vector<Output>& get_outputs() { return outputs_; }
  // Throws HaltError if the last command was part of a flood. The strategy may have caught that command's exception.
  void check_output_rate() const;
  const OrderTracker& get_orders() const { return orders_; }
  const CheckTotals& get_check_totals() const { return state_.checks; }
  [[gnu::cold, gnu::noinline]] void add_failed_check(std::string_view name, Symbol symbol = {},
                                                     Quantity believed_position = 0, Quantity actual_position = 0);
  // `handler` receives the session's first failed check before the strategy continues.
  void set_failed_check_handler(std::function<void(const Output&)> handler) { on_failed_check_ = std::move(handler); }
  std::uint64_t get_input_count() const { return state_.input_count; }
  // Wall clock: the feed events and reports that an outage or a stall has delayed.
  std::uint64_t get_overdue_input_count() const { return overdue_input_count_; }
  Timestamp get_delivery_time() const { return state_.time; }
  Bytes save_state() const;
  void restore_state(ByteSpan state);

  Timestamp get_time() const override { return state_.time + clock_offset_; }
  InstrumentId get_instrument_id(std::string_view symbol) override;
  std::size_t get_instrument_count() const override { return state_.instruments.size(); }
  Symbol get_symbol(InstrumentId instrument_id) const override;
  void subscribe_book(InstrumentId instrument_id, bool is_enabled) override;
  void subscribe_trades(InstrumentId instrument_id, bool is_enabled) override;
  void subscribe_depth() override;
  PriceLevel get_best_bid(InstrumentId instrument_id) const override;
  PriceLevel get_best_ask(InstrumentId instrument_id) const override;
  std::vector<PriceLevel> get_book(InstrumentId instrument_id, Side side, std::size_t level_count) const override;
  Quantity get_quantity_ahead(ClientOrderId client_order_id) const override;
  ClientOrderId submit_order(const OrderRequest& request) override;
  bool modify_order(ClientOrderId client_order_id, Price price, Quantity quantity) override;
  bool reduce_order(ClientOrderId client_order_id, Quantity quantity) override;
  void cancel_all_orders(InstrumentId instrument_id) override;
  const Order* get_order(ClientOrderId client_order_id) const override { return orders_.find_order(client_order_id); }
  std::vector<Order> get_open_orders(InstrumentId instrument_id) const override;
  Quantity get_position(InstrumentId instrument_id) const override;
  Money get_cash() const override { return state_.portfolio.get_cash(); }
  Money get_profit() const override;
  TimerId set_timer(Timestamp deadline, Duration period) override;
  void cancel_timer(TimerId timer_id) override;
  std::uint64_t draw_random() override;
  void record_signal(std::string_view name, double value) override;
  void write_log(std::string_view message) override;
  void check_position(InstrumentId instrument_id, Quantity quantity) override;
  void check_invariant(bool condition, std::string_view name) override;

 private:
  // A shorter delay of inputs raises the rate of their timers' outputs by at most a tenth.
  static constexpr Duration kMinRecordedLateness = 100 * kMillisecond;

  bool is_input_overdue() const { return has_stamps_ && state_.time - origin_time_ >= kMinRecordedLateness; }

  struct RateWindow {
    Timestamp end_time = 0;
    std::uint64_t count = 0;
  };

  struct State {
    std::uint64_t input_count = 0;
    Timestamp time = 0;
    TimerId last_timer_id = 0;
    std::uint64_t random_count = 0;
    bool is_depth_subscribed = false;
    bool is_closed = false;
    RateWindow output_window;
    RateWindow timer_window;
    CheckTotals checks;
    std::vector<Instrument> instruments;
    std::vector<InstrumentId> ids_by_locate;
    // Without a default value, Boost.PFR needs 40 s of compile time to count these members.
    Portfolio portfolio{kCurrentRules.valuation};
    // Of an incomplete snapshot: its status events, and by instrument id its last event.
    std::vector<MarketEvent> snapshot_statuses;
    std::vector<MarketEvent> snapshot_quotes;
  };

  InstrumentId find_instrument_id(Locate locate) const {
    return locate < state_.ids_by_locate.size() ? state_.ids_by_locate[locate] : kNoInstrument;
  }
  static std::uint64_t pack_prices(const auto& quote) { return quote.bid_price | std::uint64_t{quote.ask_price} << 32; }
  [[gnu::always_inline]] static void copy_quote(const auto& source, auto& target) {
    target.bid_price = source.bid_price;
    target.ask_price = source.ask_price;
    target.bid_quantity = source.bid_quantity;
    target.ask_quantity = source.ask_quantity;
  }
  // Applies listings, halts and system events, and replaces the event's stock locate.
  void apply_status(MarketEvent& event);
  void apply_system_event(char code);
  void update_valuation(Instrument& instrument);
  InstrumentId intern_symbol(Symbol symbol);
  void apply_listing(const MarketEvent& event);
  InstrumentId check_instrument(InstrumentId instrument_id) const;
  const DepthBook& get_depth() const;
  bool is_in_late_timer() const { return state_.input_count == late_input_count_; }
  void count_event(RateWindow& window) const;
  bool add_order_output(const std::optional<OrderOutput>& order);
  void add_output(decltype(Output::command) command);

  StrategyConfig strategy_;
  Duration clock_offset_;
  bool has_stamps_;
  Timestamp origin_time_ = 0;
  // Wall clock: for each pending one-shot timer that an overdue input has set, by how much that input was overdue.
  std::map<TimerId, Duration> timer_lateness_;
  std::uint64_t overdue_input_count_ = 0;
  // The outputs of those timers have earlier times than other outputs, so they would keep resetting a common window.
  RateWindow late_output_window_;
  std::uint64_t late_input_count_ = UINT64_MAX;  // The input count in the callback of the last such timer.
  std::uint64_t random_key_;
  State state_;
  Instrument market_wide_{.is_book_subscribed = false, .is_trade_subscribed = false};
  boost::unordered_flat_map<std::uint64_t, InstrumentId> ids_by_symbol_;
  OrderTracker orders_;
  DepthBook depth_;
  std::vector<Output> outputs_;
  std::function<void(const Output&)> on_failed_check_;
};

}  // namespace lomond
