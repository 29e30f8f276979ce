// Trades at random, and writes every input and output to one file per worker process, outside the journal.
// tests/promises/recording.py reads the files and owns the gate.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <system_error>
#include <thread>

#include "lomond/strategy.h"

namespace {

using namespace lomond;

enum class RowKind : std::uint8_t {
  kFeed,
  kReport,
  kTimer,
  kSubmit,
  kModify,
  kReduce,
  kSetTimer,
  kCancelTimer,
  kSignal,
  kStop
};

// Shared with the test, which uses it to keep a run from ending before all faults have been injected.
struct Gate {
  std::atomic<Timestamp> limit;      // A book update with a later timestamp blocks.
  std::atomic<Timestamp> live_time;  // Of a recent book update on the live path.
};

std::int64_t get_monotonic_time() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void check_success(bool is_success, const std::string& operation) {
  if (!is_success) throw std::system_error(errno, std::generic_category(), operation);
}

// Does nothing outside a worker process, such as in the launcher's check of the parameters.
class Recorder {
 public:
  Recorder() {
    std::ifstream command_line("/proc/self/cmdline");
    std::array<std::string, 3> arguments;
    for (std::string& argument : arguments) std::getline(command_line, argument, '\0');
    if (arguments[1] != "internal-worker") return;

    std::string& stream = arguments[2];
    is_live_ = stream.starts_with("live/");
    std::ranges::replace(stream, '/', '.');
    const char* variable = std::getenv("LOMOND_RECORDING_DIRECTORY");
    if (variable == nullptr) throw std::runtime_error("LOMOND_RECORDING_DIRECTORY is not set");
    const std::string directory = variable;
    const std::string path = directory + "/" + stream + "." + std::to_string(get_monotonic_time()) + ".rows";
    descriptor_ = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
    check_success(descriptor_ >= 0, "open " + path);
    const int gate_descriptor = open((directory + "/gate").c_str(), O_RDWR);
    void* mapping = mmap(nullptr, sizeof(Gate), PROT_READ | PROT_WRITE, MAP_SHARED, gate_descriptor, 0);
    check_success(mapping != MAP_FAILED, "mmap " + directory + "/gate");
    gate_ = static_cast<Gate*>(mapping);
  }

  bool is_live() const { return is_live_; }

  // The write is unbuffered, so the row survives SIGKILL.
  void write_row(const std::array<std::int64_t, 10>& row) const {
    if (descriptor_ >= 0) check_success(write(descriptor_, &row, sizeof(row)) == sizeof(row), "write");
  }

  void wait_for_gate(Timestamp time) const {
    while (gate_ != nullptr) {
      if (is_live_) gate_->live_time = time;
      if (time <= gate_->limit) return;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }

 private:
  int descriptor_ = -1;
  Gate* gate_ = nullptr;
  bool is_live_ = false;
};

class RecordingStrategy final : public Strategy {
 public:
  explicit RecordingStrategy(const Parameters& parameters)
      : timer_period_(parameters.get_duration("timer_period", 100 * kMillisecond)),
        updates_per_action_(parameters.get_integer("updates_per_action", 50)),
        burst_size_(parameters.get_integer("burst_size", 1)),
        diverging_update_(parameters.get_integer("diverging_update", 0)),
        has_checkpoints_(parameters.get_boolean("has_checkpoints", true)),
        use_replace_(parameters.get_boolean("use_replace", true)),
        is_probe_(parameters.get_boolean("is_probe", false)) {}

  void on_start(StrategyContext& context) override {
    for (InstrumentId id = 0; is_probe_ && id < context.get_instrument_count(); ++id) {
      context.subscribe_book(id, false);
      context.subscribe_trades(id, false);
    }
  }

  void on_stop(StrategyContext& context) override { record_row(context, RowKind::kStop, context.get_cash()); }

  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    record_market_event(context, event);
    recorder_.wait_for_gate(event.get_exchange_timestamp());
    if (++state_.update_count == diverging_update_) {
      context.record_signal("is_live", recorder_.is_live() ? 1 : 0);
      record_row(context, RowKind::kSignal, recorder_.is_live());
    }
    if (state_.update_count % updates_per_action_ == 0) take_action(context, event.instrument_id);
  }

  void on_trade(StrategyContext& context, const MarketEvent& event) override {
    // on_book_update has recorded the other trades.
    if (event.type >= MarketEventType::kHiddenTrade) record_market_event(context, event);
  }

  void on_market_status(StrategyContext& context, const MarketEvent& event) override {
    record_market_event(context, event);
    if (state_.periodic_timer == 0 && event.type == MarketEventType::kListing) {
      state_.periodic_timer = set_timer(context, timer_period_, timer_period_);
    }
  }

  void on_order_event(StrategyContext& context, const OrderEvent& event) override {
    record_row(context, RowKind::kReport, event.exchange_timestamp, event.type, event.client_order_id, event.code,
               event.price, event.quantity, event.leaves_quantity);
  }

  void on_timer(StrategyContext& context, TimerId timer_id) override {
    record_row(context, RowKind::kTimer, timer_id, is_probe_ ? get_monotonic_time() : 0);
    take_action(context, static_cast<InstrumentId>(context.draw_random() % context.get_instrument_count()));
  }

  std::optional<std::string> on_save() const override {
    if (!has_checkpoints_) return std::nullopt;
    return std::string(reinterpret_cast<const char*>(&state_), sizeof(state_));
  }

  void on_load(std::string_view state) override { state.copy(reinterpret_cast<char*>(&state_), sizeof(state_)); }

 private:
  struct State {
    std::int64_t row_count = 0;
    std::int64_t update_count = 0;
    TimerId periodic_timer = 0;
    TimerId one_shot_timer = 0;
  };

  template <typename... Values>
  void record_row(const StrategyContext& context, RowKind kind, Values... values) {
    recorder_.write_row({state_.row_count++, static_cast<std::int64_t>(kind), context.get_time(),
                         static_cast<std::int64_t>(values)...});
  }

  void record_market_event(const StrategyContext& context, const MarketEvent& event) {
    const Symbol symbol = event.instrument_id == kNoInstrument ? Symbol() : context.get_symbol(event.instrument_id);
    record_row(context, RowKind::kFeed, event.key, event.type, symbol.get_bits(), event.price, event.quantity,
               std::uint64_t{event.bid_price} << 32 | event.bid_quantity,
               std::uint64_t{event.ask_price} << 32 | event.ask_quantity);
  }

  TimerId set_timer(StrategyContext& context, Duration delay, Duration period) {
    const TimerId timer_id = context.set_timer(context.get_time() + delay, period);
    record_row(context, RowKind::kSetTimer, timer_id, context.get_time() + delay, period);
    return timer_id;
  }

  void take_action(StrategyContext& context, InstrumentId instrument_id) {
    constexpr std::uint64_t kTargetOpenOrderCount = 12;
    const std::vector<Order> orders = context.get_open_orders();
    const std::uint64_t order_index = context.draw_random() % kTargetOpenOrderCount;
    if (context.draw_random() % 5 == 0) {
      if (state_.one_shot_timer != 0) {
        context.cancel_timer(state_.one_shot_timer);
        record_row(context, RowKind::kCancelTimer, state_.one_shot_timer);
      }
      state_.one_shot_timer = set_timer(context, static_cast<Duration>(context.draw_random() % timer_period_), 0);
    } else if (order_index < orders.size()) {
      change_order(context, orders[order_index]);
    } else {
      for (std::int64_t index = 0; index < burst_size_; ++index) submit_order(context, instrument_id);
    }
  }

  void submit_order(StrategyContext& context, InstrumentId instrument_id) {
    const Side side = context.draw_random() % 2 == 0 ? Side::kBuy : Side::kSell;
    const bool is_aggressive = context.draw_random() % 4 == 0;
    const Price price = get_best_price(context, instrument_id, is_aggressive ? get_opposite_side(side) : side);
    if (price == 0) return;
    const auto quantity = static_cast<Quantity>(2 + context.draw_random() % 900);
    const TimeInForce time_in_force =
        std::array{is_aggressive ? kImmediateOrCancel : kDay, TimeInForce{1}}[context.draw_random() % 2];
    if (const ClientOrderId id = context.submit_order({instrument_id, side, price, quantity, time_in_force})) {
      record_row(context, RowKind::kSubmit, id, price, quantity, context.get_symbol(instrument_id).get_bits(), side,
                 time_in_force);
    }
  }

  void change_order(StrategyContext& context, const Order& order) {
    const ClientOrderId id = order.client_order_id;
    const Price price = get_best_price(context, order.instrument_id, order.side);
    if (use_replace_ && price != 0 && context.draw_random() % 2 == 0) {
      const Quantity quantity = order.quantity + 10;
      if (context.modify_order(id, price, quantity)) record_row(context, RowKind::kModify, id, price, quantity);
    } else {
      const Quantity quantity = context.draw_random() % 4 == 0 ? order.quantity / 2 : 0;
      if (context.reduce_order(id, quantity)) record_row(context, RowKind::kReduce, id, quantity);
    }
  }

  static Price get_best_price(const StrategyContext& context, InstrumentId instrument_id, Side side) {
    return (side == Side::kBuy ? context.get_best_bid(instrument_id) : context.get_best_ask(instrument_id)).price;
  }

  Duration timer_period_;
  std::int64_t updates_per_action_;
  std::int64_t burst_size_;
  std::int64_t diverging_update_;  // At this book update, counted from 1, a signal differs on the live path.
  bool has_checkpoints_;
  bool use_replace_;
  bool is_probe_;  // Acts on timers only, and records the real time of each.
  Recorder recorder_;
  State state_;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(RecordingStrategy)
