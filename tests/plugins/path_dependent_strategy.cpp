// Buys at each trade and cancels on each fill. From trade 30 on, `defect` depends on a byte that it has not written.
#include <cstdlib>
#include <stdexcept>

#include "lomond/strategy.h"

namespace {

using namespace lomond;

class PathDependentStrategy final : public Strategy {
 public:
  explicit PathDependentStrategy(const Parameters& parameters)
      : defect_(parameters.get_string("defect", "")), threshold_(parameters.get_integer("threshold", 0)) {}

  void on_trade(StrategyContext& context, const MarketEvent& event) override {
    if (event.ask_price == 0) return;
    ++trade_count_;
    if (is_triggered("throw")) throw std::runtime_error("unexpected state");
    if (is_triggered("crash")) std::abort();
    if (!is_triggered("pause")) context.submit_order({event.instrument_id, Side::kBuy, event.ask_price + kDollar, 900});
  }

  void on_order_filled(StrategyContext& context, const OrderEvent&) override { context.cancel_all_orders(); }

  void on_stop(StrategyContext&) override {
    if (is_triggered("throw_on_stop")) throw std::runtime_error("unexpected state");
  }

 private:
  bool is_triggered(std::string_view defect) const {
    return defect == defect_ && trade_count_ >= 30 && byte_ > threshold_;
  }

  std::string defect_;
  std::int64_t threshold_;
  int trade_count_ = 0;
  volatile std::uint8_t byte_;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(PathDependentStrategy)
