#include "runtime/strategy/portfolio.h"

#include <gtest/gtest.h>

#include "protocol/itch.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

class PortfolioTest : public testing::Test {
 protected:
  // Quotes a spread of two cents.
  void quote_midpoint(std::uint32_t price) { portfolio_.apply_quote(entry_, price - kCent, price + kCent); }

  void apply_cross(char cross_type, std::uint32_t price, std::uint32_t quantity = 1000) {
    portfolio_.apply_cross(entry_, {.order_reference = static_cast<std::uint64_t>(cross_type),
                                    .price = price,
                                    .quantity = quantity,
                                    .type = MarketEventType::kAuctionTrade});
  }

  Portfolio portfolio_;
  PortfolioEntry entry_;
};

TEST_F(PortfolioTest, RoundTripEarnsThePriceDifferenceLessFees) {
  portfolio_.apply_fill(entry_, Side::kBuy, 10 * kDollar, 100, 3'000);
  EXPECT_EQ(portfolio_.get_cash(), -1000 * kDollar - 30 * kCent);
  EXPECT_EQ(portfolio_.get_profit(), -30 * kCent);
  portfolio_.apply_fill(entry_, Side::kSell, 11 * kDollar, 100, -2'000);
  EXPECT_EQ(entry_.position, 0);
  EXPECT_EQ(portfolio_.get_profit(), 100 * kDollar - 10 * kCent);
}

TEST_F(PortfolioTest, LaterTradesAndWideQuotesReplaceAStalePrice) {
  portfolio_.set_starting_position(entry_, 100, 0);
  quote_midpoint(20 * kDollar);
  for (const auto& [bid_dollars, ask_dollars, expected_dollars] :
       {std::tuple(1, 1000, 20), {9, 8, 20}, {9, 13, 13}, {0, 12, 12}, {14, 0, 14}}) {
    portfolio_.apply_quote(entry_, bid_dollars * kDollar, ask_dollars * kDollar);
    EXPECT_EQ(portfolio_.get_profit(), 100 * (expected_dollars - 20) * kDollar) << bid_dollars << " at " << ask_dollars;
  }
  MarketEvent trade{.price = 11 * kDollar,
                    .quantity = 1,
                    .bid_price = 9 * kDollar,
                    .ask_price = 15 * kDollar,
                    .type = MarketEventType::kHiddenTrade};
  portfolio_.apply_event(entry_, trade);
  EXPECT_EQ(portfolio_.get_profit(), -900 * kDollar);
  portfolio_.apply_system_event(itch::kEndOfMarketHours);
  trade.price = 10 * kDollar;
  portfolio_.apply_event(entry_, trade);
  EXPECT_EQ(portfolio_.get_profit(), -900 * kDollar);
}

TEST_F(PortfolioTest, OnlyVersion3FollowsLaterTradesAfterTheClose) {
  for (const std::uint32_t version : {3U, kCurrentRules.valuation}) {
    portfolio_ = Portfolio(version);
    entry_ = {};
    portfolio_.set_starting_position(entry_, 1, 0);
    portfolio_.apply_system_event(itch::kEndOfMarketHours);
    for (const std::uint32_t price : {1000, 1500})
      portfolio_.apply_event(entry_, {.price = price, .quantity = 1, .type = MarketEventType::kHiddenTrade});
    EXPECT_EQ(portfolio_.get_profit(), version == 3 ? 500 : 0);
    apply_cross('H', 1700);
    EXPECT_EQ(portfolio_.get_profit(), version == 3 ? 700 : 0);
  }
  EXPECT_GT(kCurrentRules.valuation, 3);
}

TEST_F(PortfolioTest, OverflowHaltsAndKeepsTheLastProfit) {
  constexpr Quantity kQuantity = 6'000'000'000;
  quote_midpoint(kDollar);
  portfolio_.apply_fill(entry_, Side::kBuy, kDollar, kQuantity, 0);
  quote_midpoint(2 * kDollar);
  EXPECT_THROW(quote_midpoint(190'000 * kDollar), HaltError);
  EXPECT_THROW(apply_cross(itch::kClosingCross, 190'000 * kDollar), HaltError);
  EXPECT_THROW(portfolio_.apply_fill(entry_, Side::kSell, 190'000 * kDollar, kQuantity, 0), HaltError);
  EXPECT_EQ(portfolio_.get_profit(), kQuantity * kDollar);
}

TEST_F(PortfolioTest, Version2FollowsOnlyNarrowQuotes) {
  portfolio_ = Portfolio(2);
  portfolio_.apply_fill(entry_, Side::kSell, 10 * kDollar, 100, 0);
  quote_midpoint(11 * kDollar);
  quote_midpoint(12 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), -200 * kDollar);
  for (const auto& [bid_dollars, ask_dollars] : {std::pair(0, 9), {9, 0}, {9, 8}, {5, 9}, {1, 1000}}) {
    portfolio_.apply_quote(entry_, bid_dollars * kDollar, ask_dollars * kDollar);
    EXPECT_EQ(portfolio_.get_profit(), -200 * kDollar) << bid_dollars << " at " << ask_dollars;
  }
}

TEST_F(PortfolioTest, CrossesValueAStartingPosition) {
  portfolio_.set_starting_position(entry_, 100, 0);
  quote_midpoint(9 * kDollar);
  apply_cross(itch::kOpeningCross, 10 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), 0);
  apply_cross(itch::kClosingCross, 50 * kDollar, 0);
  EXPECT_EQ(portfolio_.get_profit(), 0);
  apply_cross(itch::kClosingCross, 12 * kDollar);
  quote_midpoint(13 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), 200 * kDollar);
  EXPECT_EQ(portfolio_.get_cash(), 0);
}

TEST_F(PortfolioTest, GivenStartingPriceOverridesTheOpeningCross) {
  portfolio_.set_starting_position(entry_, 100, 8 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), 0);
  apply_cross(itch::kOpeningCross, 10 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), 200 * kDollar);
}

TEST_F(PortfolioTest, WithoutCrossesTheFirstAndLastQuotesOfMarketHoursApply) {
  portfolio_.set_starting_position(entry_, 100, 0);
  EXPECT_FALSE(portfolio_.apply_system_event(itch::kStartOfSystemHours));
  quote_midpoint(7 * kDollar);
  EXPECT_TRUE(portfolio_.apply_system_event(itch::kStartOfMarketHours));
  Portfolio::begin_market_hours(entry_);
  quote_midpoint(10 * kDollar);
  quote_midpoint(11 * kDollar);
  EXPECT_FALSE(portfolio_.apply_system_event(itch::kEndOfMarketHours));
  quote_midpoint(20 * kDollar);
  EXPECT_EQ(portfolio_.get_profit(), 100 * kDollar);
}

}  // namespace
}  // namespace lomond
