#pragma once

#include <chrono>
#include <random>
#include <thread>

#include "base/hash.h"
#include "io/temporary_directory.h"
#include "test_run.h"

namespace lomond::test {

// Quotes both sides and sometimes takes liquidity. Its decisions depend on every kind of delay, and on its clock.
class DefectiveStrategy final : public Strategy {
 public:
  DefectiveStrategy(const StrategyConfig& config, Plant plant, std::function<void()> log_defect)
      : quantity_(config.parameters.empty() ? 100 : std::get<std::int64_t>(config.parameters[0].value)),
        plant_(plant),
        log_defect_(std::move(log_defect)) {}

  void on_start(StrategyContext& context) override { context.record_signal("started", 1); }
  void on_stop(StrategyContext& context) override {
    context.record_signal("cash", static_cast<double>(context.get_cash()));
  }

  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    if (event.bid_price == 0 || event.ask_price == 0 || context.get_time() < next_quote_time_) return;
    next_quote_time_ = (context.get_time() / kQuoteInterval + 1) * kQuoteInterval;
    if (context.get_open_orders().size() > 4) return;
    const InstrumentId instrument = event.instrument_id;
    if (order_count_ % 3 == 0)
      submit_order(context, {instrument, Side::kBuy, event.ask_price, quantity_, kImmediateOrCancel});
    submit_order(context, {instrument, Side::kBuy, event.bid_price + kCent, quantity_});
    submit_order(context, {instrument, Side::kSell, event.ask_price, quantity_ + context.get_position(instrument) % 7});
    context.set_timer(context.get_time() + kQuoteInterval / 2);
  }

  void on_order_accepted(StrategyContext& context, const OrderEvent& event) override {
    const bool is_slow = context.get_time() - submission_times_.at(event.client_order_id - 1) > kDefaultRoundTrip;
    const Defect triggered_defect = is_slow ? Defect::kSlowAcknowledgement : Defect::kFastAcknowledgement;
    if (plant_.defect != triggered_defect || event.client_order_id <= plant_.ordinal) return;
    plant_.defect = Defect::kNone;
    log_defect_();
    submit_order(context, {event.instrument_id, event.side, event.price, quantity_});
  }

  void on_timer(StrategyContext& context, TimerId) override { context.cancel_all_orders(); }

 private:
  static constexpr Duration kQuoteInterval = 100 * kMillisecond;
  static constexpr Duration kDefaultRoundTrip = 50 * kMicrosecond;

  void submit_order(StrategyContext& context, OrderRequest request) {
    submission_times_.push_back(context.get_time());
    if (order_count_++ == plant_.ordinal) {
      if (is_nondeterministic(plant_.defect)) {
        log_defect_();
        context.record_signal("state", static_cast<double>(read_outside_state() >> 11));
      }
      if (plant_.defect == Defect::kLastOrderShare) ++request.quantity;
      if (plant_.defect == Defect::kException) throw std::runtime_error("planted exception");
    }
    context.submit_order(request);
  }

  std::uint64_t read_outside_state() const {
    switch (plant_.defect) {
      case Defect::kSystemClock:
        return mix_bits(std::chrono::system_clock::now().time_since_epoch().count());
      case Defect::kUnseededRandom:
        return mix_bits(std::random_device()());
      case Defect::kAddressOrder:
        return hash_iteration_order();
      case Defect::kThreadRace:
        return mix_bits(read_counter_of_running_thread());
      default:
        return mix_bits(extend_state_file());
    }
  }

  // Iterates over objects in the order of their addresses' hashes. Earlier sessions keep their memory.
  static std::uint64_t hash_iteration_order() {
    static std::deque<std::uint8_t> objects;
    std::map<std::uint64_t, const std::uint8_t*> objects_by_hash;
    for (std::uint8_t value = 0; value < 32; ++value) {
      const std::uint8_t* object = &objects.emplace_back(value);
      objects_by_hash[mix_bits(reinterpret_cast<std::uintptr_t>(object))] = object;
    }
    std::uint64_t hash = 0;
    for (const auto& [address_hash, object] : objects_by_hash) hash = mix_bits(hash + *object);
    return hash;
  }

  static std::uint64_t read_counter_of_running_thread() {
    static std::atomic<std::uint64_t> counter;
    const std::uint64_t initial_value = counter;
    const std::jthread thread([] {
      for (int iteration = 0; iteration < 10'000; ++iteration) ++counter;
    });
    while (counter == initial_value) std::this_thread::yield();
    return counter;
  }

  static std::uint64_t extend_state_file() {
    static const TemporaryDirectory directory;
    const Path path = directory.get_path() / "state";
    replace_file(path, (std::filesystem::exists(path) ? read_file(path) : "") + "x");
    return std::filesystem::file_size(path);
  }

  Quantity quantity_;
  Plant plant_;
  std::function<void()> log_defect_;
  Timestamp next_quote_time_ = 0;
  std::uint64_t order_count_ = 0;
  std::vector<Timestamp> submission_times_;
};

}  // namespace lomond::test
