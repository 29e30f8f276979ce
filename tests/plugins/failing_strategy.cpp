// Fails in the way that `failure` names, at its 100th book update. From 09:30:05, it also blocks while the file
// `hold_file` exists, so that a run cannot end before a test has injected its fault.
#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <stdexcept>
#include <thread>

#include "lomond/strategy.h"

namespace {

using lomond::StrategyContext;

// Spends 3 s runnable, while another thread has nearly all of its core.
void wait_for_core() {
  cpu_set_t cores{};
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof(cores), &cores);
  const auto spin = [deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3)] {
    while (std::chrono::steady_clock::now() < deadline) continue;
  };
  const std::jthread competitor(spin);
  setpriority(PRIO_PROCESS, 0, 19);
  spin();
}

class FailingStrategy final : public lomond::Strategy {
 public:
  explicit FailingStrategy(const lomond::Parameters& parameters)
      : failure_(parameters.get_string("failure", "")), hold_file_(parameters.get_string("hold_file", "")) {
    if (failure_ == "crash_in_constructor") std::raise(SIGSEGV);
  }

  void on_book_update(StrategyContext& context, const lomond::MarketEvent& event) override {
    if (!hold_file_.empty() && context.get_time() >= kHoldTime) wait_for_release();
    if (++update_count_ != 100) return;
    const std::string unwound_object(100, ' ');
    context.record_signal("fatal_input", static_cast<double>(unwound_object.size()));
    if (failure_ == "crash") std::raise(SIGSEGV);
    if (failure_ == "exit") std::exit(0);
    if (failure_ == "throw") throw std::runtime_error("the model is not calibrated");
    if (failure_ == "invalid_argument") context.get_position(999);
    if (failure_ == "flood_timers") context.set_timer(0, 1);
    if (failure_ == "hang") std::this_thread::sleep_for(std::chrono::hours(1));
    if (failure_ == "wait_for_core") wait_for_core();
    if (failure_ != "flood_orders") return;
    for (;;) context.submit_order({.instrument_id = event.instrument_id, .price = lomond::kDollar, .quantity = 1});
  }

 private:
  static constexpr lomond::Timestamp kHoldTime = 34'205 * lomond::kSecond;

  void wait_for_release() {
    while (std::filesystem::exists(hold_file_)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    hold_file_.clear();
  }

  std::string failure_;
  std::string hold_file_;
  int update_count_ = 0;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(FailingStrategy)
