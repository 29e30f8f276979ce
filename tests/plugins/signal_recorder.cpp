// Records the signal `name` at each trade. With use_process_id, its value differs between runs.
#include <unistd.h>

#include "lomond/strategy.h"

class SignalRecorder final : public lomond::Strategy {
 public:
  explicit SignalRecorder(const lomond::Parameters& parameters)
      : name_(parameters.get_string("name", "price")),
        use_process_id_(parameters.get_boolean("use_process_id", false)) {}

  void on_trade(lomond::StrategyContext& context, const lomond::MarketEvent& event) override {
    context.record_signal(name_, use_process_id_ ? static_cast<double>(getpid()) : event.price);
  }

 private:
  std::string name_;
  bool use_process_id_;
};

LOMOND_EXPORT_STRATEGY(SignalRecorder)
