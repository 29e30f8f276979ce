// Calls a strategy as the release that stored its session did.
#pragma once

#include "runtime/strategy/strategy_runner.h"

namespace lomond {

class StoredSessionRunner final : public StrategyRunner {
 public:
  StoredSessionRunner(const SessionHeader& header, std::unique_ptr<Strategy> strategy, CallMonitor& monitor)
      : StrategyRunner(header, std::move(strategy), monitor), has_normalization_v1_(header.rules.normalization == 1) {}

 private:
  // Version 1 made each status callback at once, while the books were incomplete.
  void dispatch_snapshot_event(MarketEvent event, bool ends_snapshot) override {
    if (!has_normalization_v1_) return StrategyRunner::dispatch_snapshot_event(event, ends_snapshot);
    context_.apply_market_event(event);
    if (event.type >= MarketEventType::kListing) strategy_->on_market_status(context_, event);
  }

  // Version 1 made no exception for them.
  void dispatch_empty_event(const MarketEvent& event, const TradingContext::Instrument& instrument) override {
    if (!has_normalization_v1_) return StrategyRunner::dispatch_empty_event(event, instrument);
    call_market_callbacks(event, instrument.is_book_subscribed, instrument.is_trade_subscribed);
  }

  bool has_normalization_v1_;
};

}  // namespace lomond
