// TradingContext::apply_quantity_change against apply_market_event.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "runtime/strategy/trading_context.h"

namespace lomond {
namespace {

TEST(QuantityChange, GivesTheStateOfTheGeneralPath) {
  using enum MarketEventType;
  Random random(1);
  int shortcut_count = 0;
  for (int trial = 0; trial < 300; ++trial) {
    const SessionConfig config{{.starting_positions = {{Symbol("A"), 100}}}};
    const RuleVersions rules{.valuation = 1 + trial % kCurrentRules.valuation};
    TradingContext expected(config, rules);
    TradingContext actual(config, rules);
    MarketEvent event{.order_reference = Symbol("A").get_bits(), .instrument_id = 7, .type = kListing};
    for (int step = 0; step < 60; ++step) {
      std::array copies{event, event};
      const bool is_subscribed = expected.apply_market_event(copies[0]).is_book_subscribed;
      if (actual.apply_quantity_change(event) == kNoInstrument) {
        actual.apply_market_event(copies[1]);
      } else {
        ASSERT_TRUE(is_subscribed);
        ++shortcut_count;
      }
      ASSERT_EQ(actual.save_state(), expected.save_state()) << "trial=" << trial << " step=" << step;

      if (random.draw_boolean(0.05)) {
        for (TradingContext* context : {&expected, &actual}) context->subscribe_book(0, step % 3 != 0);
      }
      if (random.draw_boolean(0.2)) {
        event.bid_price = (1'000 + random.draw_below(3)) * kCent;
        event.ask_price = std::array{0, 1'001, 1'003, 1'003, 1'500}[random.draw_below(5)] * kCent;
      }
      constexpr std::array kRareTypes{kExecution, kAuctionTrade, kTradingAction, kSystemEvent};
      event.type = random.draw_boolean(0.8) ? kAdd : kRareTypes[random.draw_below(kRareTypes.size())];
      event.instrument_id = event.type == kSystemEvent ? 0 : 7;
      event.order_reference = static_cast<std::uint8_t>("SQMOCTTTT"[random.draw_below(9)]);
      event.price = 9 * kDollar;
      event.quantity = event.bid_quantity = 1 + random.draw_below(100);
      event.ask_quantity = random.draw_below(100);
    }
  }
  EXPECT_GT(shortcut_count, 500);
}

}  // namespace
}  // namespace lomond
