// Times each context method for bench/context_methods.py, and records its CPU nanoseconds per call as a signal.
// context_probe.py does the same in Python.
#include <ctime>
#include <functional>

#include "lomond/strategy.h"

namespace {

using namespace lomond;

constexpr Timestamp kStartTime = 36'000 * kSecond;
constexpr Price kBestBid = 1'000 * kDollar;
constexpr std::int64_t kListCallCount = 20;  // For the methods whose result grows with `size`.

double get_cpu_nanoseconds() { return 1e9 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class ContextProbe final : public Strategy {
 public:
  explicit ContextProbe(const Parameters& parameters) : size_(parameters.get_integer("size", 1'000)) {}

  void on_start(StrategyContext& context) override {
    context.subscribe_depth();
    timer_id_ = context.set_timer(kStartTime, kMillisecond);
    const auto submit_bid = [&context](std::int64_t) { context.submit_order({0, Side::kBuy, kBestBid, 10}); };
    const auto repeat_call = [this](const Call& call) {
      return [this, call](std::int64_t) {
        for (std::int64_t number = 1; number <= size_; ++number) call(number);
      };
    };
    stages_ = {
        {"round trip: submit", size_, submit_bid},
        {"", 1, [&](std::int64_t) { time_queries(context); }},
        {"round trip: modify", size_, [&](std::int64_t id) { context.modify_order(id, kBestBid - kCent, 10); }},
        {"round trip: cancel", size_, [&](std::int64_t id) { context.cancel_order(id); }},
        {"round trip: submit all", 1, repeat_call(submit_bid)},
        {"round trip: cancel all", 1, [&](std::int64_t) { context.cancel_all_orders(); }},
        {"", 1, [&](std::int64_t) { time_commands(context); }},
        {"round trip: take", size_,
         [&](std::int64_t) { context.submit_order({0, Side::kSell, kBestBid, 100, kImmediateOrCancel}); }},
    };
  }

  // A stage makes one call per tick, so its time includes matching and the reports.
  void on_timer(StrategyContext& context, TimerId /*timer_id*/) override {
    const Stage& stage = stages_[stage_index_];
    if (call_count_ == 0) start_nanoseconds_ = get_cpu_nanoseconds();
    if (call_count_ < stage.call_count) return stage.call(++call_count_);
    if (!stage.name.empty()) context.record_signal(stage.name, (get_cpu_nanoseconds() - start_nanoseconds_) / size_);
    call_count_ = 0;
    if (++stage_index_ == stages_.size()) context.cancel_timer(timer_id_);
  }

 private:
  using Call = std::function<void(std::int64_t number)>;  // Numbers count from 1.

  struct Stage {
    std::string name;
    std::int64_t call_count;
    Call call;
  };

  // Records the time per call, or per element if each call handles element_count.
  void time_calls(StrategyContext& context, const char* name, const Call& call, std::int64_t element_count = 1) const {
    const std::int64_t call_count = element_count == 1 ? size_ : kListCallCount;
    const double start_nanoseconds = get_cpu_nanoseconds();
    for (std::int64_t number = 1; number <= call_count; ++number) call(number);
    context.record_signal(name, (get_cpu_nanoseconds() - start_nanoseconds) / call_count / element_count);
  }

  void time_queries(StrategyContext& context) const {
    time_calls(context, "get_time", [&](auto) { context.get_time(); });
    time_calls(context, "get_instrument_id", [&](auto) { context.get_instrument_id("S9"); });
    time_calls(context, "get_instrument_count", [&](auto) { context.get_instrument_count(); });
    time_calls(context, "get_symbol", [&](auto) { context.get_symbol(0); });
    time_calls(context, "subscribe_book", [&](auto) { context.subscribe_book(0); });
    time_calls(context, "subscribe_trades", [&](auto) { context.subscribe_trades(0); });
    time_calls(context, "get_best_bid", [&](auto) { context.get_best_bid(0); });
    time_calls(context, "get_best_ask", [&](auto) { context.get_best_ask(0); });
    time_calls(context, "get_book", [&](auto) { context.get_book(0, Side::kBuy, 10); });
    time_calls(context, "get_quantity_ahead", [&](auto id) { context.get_quantity_ahead(id); });
    time_calls(context, "get_order", [&](auto id) { context.get_order(id); });
    time_calls(context, "get_open_orders", [&](auto) { context.get_open_orders(); }, size_);
    time_calls(context, "get_open_orders(0)", [&](auto) { context.get_open_orders(0); }, size_);
    time_calls(context, "get_position", [&](auto) { context.get_position(0); });
    time_calls(context, "get_cash", [&](auto) { context.get_cash(); });
    time_calls(context, "get_profit", [&](auto) { context.get_profit(); });
    time_calls(context, "draw_random", [&](auto) { context.draw_random(); });
  }

  void time_commands(StrategyContext& context) const {
    const ClientOrderId last_id = 2 * size_;
    time_calls(context, "submit_order", [&](auto) { context.submit_order({0, Side::kBuy, kBestBid, 10}); });
    time_calls(context, "modify_order", [&](auto number) { context.modify_order(last_id + number, kBestBid, 9); });
    time_calls(context, "reduce_order", [&](auto number) { context.reduce_order(last_id + number, 8); });
    time_calls(context, "cancel_order", [&](auto number) { context.cancel_order(last_id + number); });
    time_calls(context, "cancel_all_orders", [&](auto) { context.cancel_all_orders(); }, size_);
    time_calls(context, "set_timer", [&](auto) { context.set_timer(kNever); });
    time_calls(context, "cancel_timer", [&](auto number) { context.cancel_timer(timer_id_ + number); });
    time_calls(context, "record_signal", [&](auto) { context.record_signal("", 0); });
    const Quantity position = context.get_position(0);
    time_calls(context, "check_position", [&](auto) { context.check_position(0, position); });
    time_calls(context, "check_invariant", [&](auto) { context.check_invariant(true, "name"); });
    time_calls(context, "write_log", [&](auto) { context.write_log(""); });
  }

  const std::int64_t size_;
  std::vector<Stage> stages_;
  TimerId timer_id_ = 0;
  std::size_t stage_index_ = 0;
  std::int64_t call_count_ = 0;
  double start_nanoseconds_ = 0;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(ContextProbe)
