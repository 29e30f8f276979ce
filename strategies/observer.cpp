// `observer` sends no orders. In each period it records a checksum of the book updates that it has received.
#include "strategies/market_strategy.h"

namespace lomond {
namespace {

class Observer final : public MarketStrategy {
 public:
  explicit Observer(const Parameters& parameters) : MarketStrategy(parameters, kSecond) {}

  void on_book_update(StrategyContext& context, const MarketEvent& event) override {
    checksum_ = 31 * checksum_ + event.instrument_id + event.price + event.quantity + event.level_quantity;
    MarketStrategy::on_book_update(context, event);
  }

 private:
  void on_periodic_timer(StrategyContext& context) override { context.record_signal("feed_checksum", checksum_); }
  void save_state(Encoder& encoder) const override { encoder.write(checksum_); }
  void load_state(Decoder& decoder) override { decoder.read_into(checksum_); }

  std::uint32_t checksum_ = 0;
};

}  // namespace

std::unique_ptr<Strategy> create_observer(const Parameters& parameters) {
  return std::make_unique<Observer>(parameters);
}

}  // namespace lomond
