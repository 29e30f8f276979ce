// Scenarios with their complete lists of reports.
#include "venue/session_venue.h"

#include <gtest/gtest.h>

#include "tests/support/memory_slice_source.h"
#include "tests/support/report_text.h"

namespace lomond {
namespace {

using Lines = std::vector<std::string>;

constexpr TapeKey get_key(Timestamp time) { return static_cast<TapeKey>(time) << 16; }
Symbol get_symbol(Locate locate) { return Symbol(fmt::format("S{}", locate)); }

class SessionVenueTest : public testing::Test {
 protected:
  SessionVenueTest() {
    for (const Locate locate : {1, 2}) itch::append_stock_directory(tape_, 0, locate, get_symbol(locate));
  }

  void add_tape_order(Timestamp time, std::uint64_t reference, Side side, std::uint32_t shares, std::uint32_t price) {
    itch::append_add_order(tape_, get_key(time), 1, reference, side, shares, get_symbol(1), price);
  }
  void add_trade(Timestamp time, std::uint32_t shares, std::uint32_t price, Locate locate = 1) {
    itch::append_trade(tape_, get_key(time), locate, shares, get_symbol(locate), price, 1);
  }
  void add_cross(Timestamp time, std::uint32_t shares, std::uint32_t price, char cross_type) {
    itch::append_cross_trade(tape_, get_key(time), 1, shares, get_symbol(1), price, 1, cross_type);
  }
  void add_cross_execution(Timestamp time, std::uint64_t reference, std::uint32_t shares, std::uint32_t price) {
    itch::append_order_executed_with_price(tape_, get_key(time), 1, reference, shares, 1, false, price);
  }
  void add_short_sale_restriction(Timestamp time, char action) {
    itch::append_message(tape_, itch::kShortSaleRestriction, get_key(time), 1, get_symbol(1), action);
  }
  void add_system_event(Timestamp time, char code) { itch::append_system_event(tape_, get_key(time), code); }
  void add_trading_action(Timestamp time, char state) {
    itch::append_trading_action(tape_, get_key(time), 1, get_symbol(1), state);
  }
  void add_operational_halt(Timestamp time, char market_code, char action) {
    itch::append_operational_halt(tape_, get_key(time), 1, get_symbol(1), market_code, action);
  }

  OrderMessage& enter_order(Timestamp time, Token token, char side, std::uint32_t shares, std::uint32_t price,
                            Locate locate = 1) {
    orders_.push_back({time, {OrderAction::kEnter, token, 0, get_symbol(locate), side, shares, price, kDay, 'Y'}});
    return orders_.back().message;
  }
  void replace_order(Timestamp time, Token existing_token, Token token, std::uint32_t shares, std::uint32_t price) {
    orders_.push_back({time, {OrderAction::kReplace, token, existing_token, Symbol(), ' ', shares, price, kDay, 'Y'}});
  }
  void modify_order(Timestamp time, Token token, char side, std::uint32_t shares) {
    orders_.push_back({time, {.action = OrderAction::kModify, .token = token, .side = side, .shares = shares}});
  }
  void cancel_order(Timestamp time, Token token, std::uint32_t intended_size = 0) {
    orders_.push_back({time, {.action = OrderAction::kCancel, .token = token, .shares = intended_size}});
  }

  MemorySliceSource create_slices(std::size_t slice_size) const {
    Bytes tape = tape_;
    itch::append_system_event(tape, get_key(end_time_ - 1), itch::kEndOfMessages);
    return {tape, slice_size};
  }

  static void append_lines(Lines& lines, const SessionVenue& venue) {
    for (const Report& report : venue.get_reports()) lines.push_back(format_report_text(report));
  }

  // `expected` omits the two system events. Runs the day as one exchange on one slice, then as one exchange per order
  // on one slice per message, with a restore after each exchange.
  void expect_reports(Lines expected) {
    expected.insert(expected.begin(), "0 system S");
    expected.push_back(fmt::format("{} system E", end_time_));
    for (const bool is_batched : {true, false}) {
      MemorySliceSource slices = create_slices(is_batched ? 1000 : 1);
      SessionVenue venue(limits_, 0, 0, account_);
      Lines actual;
      std::span<const TimedOrder> orders = orders_;
      for (; !is_batched && !orders.empty(); orders = orders.subspan(1)) {
        venue.run_exchange(orders.first(1), orders.front().arrival_time, slices);
        append_lines(actual, venue);
        venue = SessionVenue::restore_state(venue.save_state());
      }
      venue.run_exchange(orders, end_time_, slices);
      append_lines(actual, venue);
      EXPECT_EQ(actual, expected) << "is_batched=" << is_batched;
    }
  }

  Bytes tape_;
  std::vector<TimedOrder> orders_;
  VenueLimits limits_;
  SessionAccount account_;
  Timestamp end_time_ = 1000;
};

TEST_F(SessionVenueTest, CancelWinsOnlyIfItArrivesBeforeTheTrade) {
  enter_order(10, 1, 'B', 100, 500);
  add_trade(20, 100, 500);
  cancel_order(19, 1);
  expect_reports({"10 accepted #1 100@500 L", "19 canceled #1 100 U"});
  for (const Timestamp time : {20, 21}) {
    orders_.back().arrival_time = time;
    expect_reports({"10 accepted #1 100@500 L", "20 filled #1 100@500 A"});
  }
}

TEST_F(SessionVenueTest, PartlyFilledOrderStaysCanceledWhenMessagesAreResent) {
  enter_order(10, 1, 'B', 20, 500);
  add_trade(20, 1, 500);
  enter_order(25, 1, 'B', 20, 500);
  cancel_order(30, 1);
  enter_order(35, 1, 'B', 20, 500);
  cancel_order(35, 1);
  add_trade(40, 100, 500);
  expect_reports({"10 accepted #1 20@500 L", "20 filled #1 1@500 A", "30 canceled #1 19 U"});
}

TEST_F(SessionVenueTest, FillsOnceUnderRepeatedCrossingAdds) {
  enter_order(10, 1, 'B', 100, 500);
  for (int index = 0; index <= 100; ++index) add_tape_order(20 + index, index, Side::kSell, 100, 400);
  expect_reports({"10 accepted #1 100@500 L", "20 filled #1 100@500 A"});
}

TEST_F(SessionVenueTest, PartialFillsAddUpToTheQuantity) {
  enter_order(10, 1, 'S', 10, 500);
  add_trade(20, 3, 500);
  add_trade(30, 3, 600);
  add_trade(40, 9, 500);
  add_trade(50, 9, 500);
  expect_reports({"10 accepted #1 10@500 L", "20 filled #1 3@500 A", "30 filled #1 3@500 A", "40 filled #1 4@500 A"});
}

TEST_F(SessionVenueTest, TakesOfferedSharesOnceEvenAcrossTapeReplace) {
  add_tape_order(5, 1, Side::kSell, 100, 500);
  enter_order(10, 1, 'B', 100, 500);
  enter_order(11, 2, 'B', 100, 500);
  itch::append_order_replace(tape_, get_key(20), 1, 1, 2, 130, 400);
  expect_reports({"10 accepted #1 100@500 L", "10 filled #1 100@500 R", "11 accepted #2 100@500 L",
                  "20 filled #2 30@500 A", "1000 canceled #2 70 E"});
}

TEST_F(SessionVenueTest, WaitsForTheTapeOrdersAheadInTheQueue) {
  add_tape_order(1, 'A', Side::kBuy, 100, 500);
  add_tape_order(10, 'B', Side::kBuy, 100, 500);
  enter_order(10, 1, 'B', 100, 500);
  add_tape_order(11, 'C', Side::kBuy, 100, 500);
  add_tape_order(12, 'D', Side::kBuy, 100, 500);
  itch::append_order_delete(tape_, get_key(20), 1, 'A');
  itch::append_order_delete(tape_, get_key(21), 1, 'C');
  itch::append_order_executed(tape_, get_key(22), 1, 'B', 100, 1);
  itch::append_order_executed(tape_, get_key(23), 1, 'D', 1, 2);
  expect_reports({"10 accepted #1 100@500 L", "23 filled #1 1@500 A", "1000 canceled #1 99 E"});
}

TEST_F(SessionVenueTest, OrdersFillsOfOneTimestampByTapePositionThenPriority) {
  Lines expected;
  for (std::uint32_t token = 1; token <= 6; ++token) {
    enter_order(10, token, 'B', 1, 500 + token / 5, 2 - token % 2);
    expected.push_back(fmt::format("10 accepted #{} 1@{} L", token, 500 + token / 5));
  }
  add_trade(20, 3, 500, 2);
  add_trade(20, 3, 500, 1);
  for (const int token : {6, 2, 4, 5, 1, 3})
    expected.push_back(fmt::format("20 filled #{} 1@{} A", token, 500 + token / 5));
  expect_reports(expected);
}

TEST_F(SessionVenueTest, CancelsHundredOrdersInInboundOrder) {
  Lines expected;
  for (Token token = 1; token <= 100; ++token) {
    enter_order(10, token, 'B', 1, 500, 1 + token % 2);
    expected.push_back(fmt::format("10 accepted #{} 1@500 L", token));
  }
  for (Token token = 100; token >= 1; --token) {
    cancel_order(20, token);
    expected.push_back(fmt::format("20 canceled #{} 1 U", token));
  }
  expect_reports(expected);
}

TEST_F(SessionVenueTest, ReplaceAndCancelQuantitiesIncludeEarlierFills) {
  enter_order(10, 1, 'B', 500, 500);
  add_trade(20, 100, 500);
  replace_order(30, 1, 2, 500, 400);
  replace_order(31, 1, 3, 500, 400);
  cancel_order(32, 3);
  cancel_order(40, 2, 300);
  cancel_order(41, 2, 300);
  replace_order(50, 2, 4, 100, 400);
  expect_reports({"10 accepted #1 500@500 L", "20 filled #1 100@500 A", "30 replaced #2 400@400 L",
                  "40 canceled #2 200 U", "50 replaced #4 0@400 D"});
}

TEST_F(SessionVenueTest, CancelsPostOnlyImmediateAndSelfMatchingOrders) {
  add_tape_order(5, 1, Side::kSell, 10, 500);
  enter_order(10, 1, 'B', 30, 500).display = 'P';
  enter_order(11, 2, 'S', 30, 700);
  enter_order(12, 3, 'B', 30, 700);
  enter_order(13, 4, 'B', 30, 600).time_in_force = kImmediateOrCancel;
  expect_reports({"10 accepted #1 30@500 L", "10 canceled #1 30 G", "11 accepted #2 30@700 L",
                  "12 accepted #3 30@700 L", "12 canceled #3 30 Q", "13 accepted #4 30@600 L", "13 filled #4 10@500 R",
                  "13 canceled #4 20 I", "1000 canceled #2 30 E"});
}

TEST_F(SessionVenueTest, ThrottleRejectsEntersTurnsReplacesIntoCancelsAndPassesCancels) {
  limits_ = {.throttle_rate = 10'000'000, .throttle_burst = 2};
  for (const Token token : {1, 2, 3}) enter_order(10, token, 'B', 1, 500);
  replace_order(109, 1, 4, 1, 400);
  cancel_order(109, 2);
  enter_order(110, 5, 'B', 1, 500);
  expect_reports({"10 accepted #1 1@500 L", "10 accepted #2 1@500 L", "10 rejected #3 t", "109 canceled #1 1 t",
                  "109 canceled #2 1 U", "110 accepted #5 1@500 L", "1000 canceled #5 1 E"});
}

TEST_F(SessionVenueTest, ExpiresOrdersAfterTheTapeMessagesOfTheirLastTimestamp) {
  end_time_ = 2 * kSecond;
  enter_order(10, 1, 'B', 5, 500);
  enter_order(10, 2, 'B', 5, 400).time_in_force = 1;
  enter_order(10, 3, 'B', 5, 400).time_in_force = kSystemHours;
  add_trade(20, 1, 500);
  itch::append_system_event(tape_, get_key(20), itch::kEndOfMarketHours);
  enter_order(20, 4, 'B', 5, 500);
  itch::append_system_event(tape_, get_key(30), itch::kEndOfSystemHours);
  add_trade(30, 1, 400);
  expect_reports({"10 accepted #1 5@500 L", "10 accepted #2 5@400 L", "10 accepted #3 5@400 L", "20 filled #1 1@500 A",
                  "20 rejected #4 C", "30 canceled #3 5 T", "1000000010 canceled #2 5 T",
                  "2000000000 canceled #1 4 E"});
}

TEST_F(SessionVenueTest, RestingOrdersShareAReopeningCrossAtItsPrice) {
  add_tape_order(5, 1, Side::kBuy, 100, 400);
  enter_order(10, 1, 'B', 100, 500);
  enter_order(10, 2, 'B', 100, 400);
  enter_order(10, 3, 'B', 100, 300);
  add_tape_order(15, 2, Side::kBuy, 100, 400);
  add_trading_action(20, 'H');
  add_cross(30, 230, 400, 'H');
  expect_reports({"10 accepted #1 100@500 L", "10 accepted #2 100@400 L", "10 accepted #3 100@300 L",
                  "30 filled #1 100@400 H", "30 filled #2 30@400 H", "1000 canceled #2 70 E",
                  "1000 canceled #3 100 E"});
}

TEST_F(SessionVenueTest, DayOrderWaitsForTheOpeningCrossAndThenTakesTheRest) {
  add_system_event(1, 'O');
  enter_order(2, 1, 'B', 1, 600);
  add_system_event(3, 'S');
  add_tape_order(5, 1, Side::kSell, 100, 500);
  enter_order(10, 2, 'B', 50, 600);
  enter_order(11, 3, 'B', 7, 600).time_in_force = kSystemHours;
  add_cross(15, 100, 400, 'H');
  add_system_event(20, 'Q');
  add_trade(25, 100, 450);
  add_cross(30, 20, 480, 'O');
  expect_reports({"2 rejected #1 C", "10 accepted #2 50@600 L", "11 accepted #3 7@600 L", "11 filled #3 7@500 R",
                  "30 filled #2 20@480 O", "30 filled #2 30@500 R"});
}

TEST_F(SessionVenueTest, DayOrderTradesOnlyInTheClosingCrossAfterMarketHours) {
  enter_order(10, 1, 'S', 50, 400);
  add_system_event(20, 'M');
  add_trade(25, 100, 450);
  add_cross(30, 20, 480, 'C');
  expect_reports({"10 accepted #1 50@400 L", "30 filled #1 20@480 C", "30 canceled #1 30 T"});
}

TEST_F(SessionVenueTest, HeldOrdersStopWaitingForAMissingCross) {
  end_time_ = 20 * kSecond;
  add_system_event(3, 'S');
  add_tape_order(5, 1, Side::kSell, 10, 500);
  enter_order(10, 1, 'B', 50, 600);
  add_system_event(20, 'Q');
  add_system_event(10 * kSecond, 'M');
  expect_reports({"10 accepted #1 50@600 L", "5000000020 filled #1 10@500 R", "15000000000 canceled #1 40 T"});
}

TEST_F(SessionVenueTest, TradesOnlyWithoutATradingHaltAndWithoutAnOperationalHaltOfNasdaq) {
  enter_order(10, 1, 'B', 2, 500);
  add_operational_halt(20, 'B', 'H');
  add_trade(21, 1, 500);
  add_operational_halt(30, 'Q', 'H');
  add_trading_action(31, 'T');
  add_trade(32, 1, 500);
  enter_order(33, 2, 'B', 1, 500);
  add_trading_action(40, 'H');
  add_operational_halt(41, 'Q', 'T');
  add_trade(42, 1, 500);
  add_trading_action(50, 'T');
  add_trade(51, 1, 500);
  expect_reports({"10 accepted #1 2@500 L", "21 filled #1 1@500 A", "33 rejected #2 H", "51 filled #1 1@500 A"});
}

TEST_F(SessionVenueTest, TradesWithoutSharesOrAValidPriceFillNothing) {
  enter_order(10, 1, 'B', 1, 400);
  enter_order(10, 2, 'S', 1, 500);
  add_cross(20, 0, 300, 'O');
  for (const std::uint32_t price : {0, 0x7FFFFFFF}) {
    add_trade(20, 1, price);
    add_cross(20, 1, price, 'H');
  }
  expect_reports({"10 accepted #1 1@400 L", "10 accepted #2 1@500 L", "1000 canceled #1 1 E", "1000 canceled #2 1 E"});
}

TEST_F(SessionVenueTest, AcceptsFractionsOfACentOnlyBelowOneDollar) {
  enter_order(10, 1, 'B', 1, 9'999);
  enter_order(10, 2, 'B', 1, 10'001);
  replace_order(11, 1, 3, 1, 10'100);
  replace_order(12, 3, 4, 1, 10'150);
  expect_reports({"10 accepted #1 1@9999 L", "10 rejected #2 X", "11 replaced #3 1@10100 L", "12 canceled #3 1 Z"});
}

TEST_F(SessionVenueTest, HalfCentsAreValidOnceTheInstrumentHasDisplayedOne) {
  enter_order(10, 1, 'B', 1, 100'050);
  add_tape_order(20, 1, Side::kSell, 1, 100'150);
  itch::append_order_delete(tape_, get_key(21), 1, 1);
  enter_order(30, 2, 'B', 1, 100'050);
  enter_order(30, 3, 'B', 1, 100'025);
  enter_order(30, 4, 'B', 1, 100'050, 2);
  expect_reports({"10 rejected #1 X", "30 accepted #2 1@100050 L", "30 rejected #3 X", "30 rejected #4 X",
                  "1000 canceled #2 1 E"});
}

TEST_F(SessionVenueTest, CrossCountsItsEarlierExecutionsOfOrdersAhead) {
  add_tape_order(5, 1, Side::kBuy, 50, 500);
  enter_order(10, 1, 'B', 30, 500);
  add_tape_order(15, 2, Side::kBuy, 7, 500);
  add_cross_execution(20, 1, 50, 500);
  add_cross_execution(20, 2, 7, 500);
  add_cross(30, 57, 500, 'H');
  expect_reports({"10 accepted #1 30@500 L", "30 filled #1 7@500 H", "1000 canceled #1 23 E"});
  orders_.back().arrival_time = 25;
  expect_reports({"25 accepted #1 30@500 L", "1000 canceled #1 30 E"});
}

TEST_F(SessionVenueTest, OrdersThatAHaltKeptFromMatchingTakeLiquidityByPriceAndTime) {
  end_time_ = 100 * kSecond;
  add_system_event(1, 'S');
  add_tape_order(5, 1, Side::kSell, 15, 500);
  enter_order(10, 1, 'B', 10, 600);
  enter_order(11, 2, 'B', 10, 700);
  add_operational_halt(20, 'Q', 'H');
  add_system_event(30, 'Q');
  add_operational_halt(10 * kSecond, 'Q', 'T');
  expect_reports({"10 accepted #1 10@600 L", "11 accepted #2 10@700 L", "10000000000 filled #2 10@500 R",
                  "10000000000 filled #1 5@500 R", "100000000000 canceled #1 5 E"});
}

TEST_F(SessionVenueTest, OrderOfAPauseWaitsBrieflyForACrossAfterTheTradingAction) {
  end_time_ = 100 * kSecond;
  add_tape_order(5, 1, Side::kSell, 50, 510);
  add_trading_action(6, 'P');
  enter_order(10, 1, 'B', 10, 600);
  enter_order(11, 2, 'B', 10, 600).time_in_force = kImmediateOrCancel;
  add_trading_action(20, 'T');
  expect_reports({"10 accepted #1 10@600 L", "11 rejected #2 H", "1000000020 filled #1 10@510 R"});
  add_cross(30, 4, 500, 'H');
  expect_reports({"10 accepted #1 10@600 L", "11 rejected #2 H", "30 filled #1 4@500 H", "30 filled #1 6@510 R"});
}

TEST_F(SessionVenueTest, PriceTestCancelsTheShortSharesAtOrBelowTheBid) {
  account_.starting_positions = {{get_symbol(1), 4}};
  add_tape_order(5, 1, Side::kBuy, 100, 500);
  add_short_sale_restriction(6, '1');
  enter_order(10, 1, 'S', 10, 500);
  enter_order(11, 2, 'E', 10, 500);
  enter_order(12, 3, 'S', 10, 501);
  add_tape_order(15, 2, Side::kBuy, 10, 501);
  add_short_sale_restriction(20, '0');
  enter_order(21, 4, 'T', 10, 500);
  expect_reports({"10 accepted #1 10@500 L", "10 canceled #1 6 D", "10 filled #1 4@500 R", "11 accepted #2 10@500 L",
                  "11 filled #2 10@500 R", "12 accepted #3 10@501 L", "15 filled #3 10@501 A",
                  "21 accepted #4 10@500 L", "21 filled #4 10@500 R"});
}

TEST_F(SessionVenueTest, SplitSellsTradeOnlyThePositionAtOrBelowTheBid) {
  account_.starting_positions = {{get_symbol(1), 10}};
  add_tape_order(5, 1, Side::kBuy, 5, 500);
  add_short_sale_restriction(6, '1');
  for (const Token token : {1, 2, 3}) enter_order(10, token, 'S', 5, 490);
  add_tape_order(20, 2, Side::kBuy, 100, 500);
  expect_reports({"10 accepted #1 5@490 L", "10 filled #1 5@500 R", "10 accepted #2 5@490 L", "10 accepted #3 5@490 L",
                  "20 filled #2 5@490 A", "20 canceled #3 5 D"});
}

TEST_F(SessionVenueTest, ShortSaleDisplayedAboveTheBidStillFillsAtTheBid) {
  add_short_sale_restriction(6, '1');
  enter_order(10, 1, 'T', 10, 500);
  add_tape_order(20, 1, Side::kBuy, 5, 500);
  add_tape_order(30, 2, Side::kBuy, 5, 500);
  expect_reports({"10 accepted #1 10@500 L", "20 filled #1 5@500 A", "30 filled #1 5@500 A"});
}

TEST_F(SessionVenueTest, ModifyToAShortSaleRepeatsThePriceTest) {
  account_.marks_short_sales = true;
  add_short_sale_restriction(6, '1');
  enter_order(10, 1, 'S', 10, 500);
  add_tape_order(20, 1, Side::kBuy, 5, 500);
  modify_order(25, 1, 'T', 100);
  add_tape_order(30, 2, Side::kBuy, 5, 500);
  expect_reports({"10 accepted #1 10@500 L", "20 filled #1 5@500 A", "25 replaced #1 95  ", "25 canceled #1 95 D"});
}

TEST_F(SessionVenueTest, NewMarketableOrderFollowsTheOrdersThatWaitAfterAResumption) {
  add_tape_order(5, 1, Side::kSell, 15, 500);
  add_trading_action(6, 'P');
  enter_order(10, 1, 'B', 10, 550);
  add_trading_action(20, 'T');
  enter_order(25, 2, 'B', 10, 499).time_in_force = kImmediateOrCancel;
  enter_order(30, 3, 'B', 10, 500);
  expect_reports({"10 accepted #1 10@550 L", "25 accepted #2 10@499 L", "25 canceled #2 10 I",
                  "30 accepted #3 10@500 L", "30 filled #1 10@500 R", "30 filled #3 5@500 R", "1000 canceled #3 5 E"});
}

TEST_F(SessionVenueTest, CloseAppliesInTapeOrderWithinItsTimestamp) {
  enter_order(10, 1, 'S', 50, 400);
  add_trade(20, 1, 450);
  add_system_event(20, 'M');
  add_trade(20, 2, 450);
  add_cross(20, 20, 480, 'C');
  expect_reports({"10 accepted #1 50@400 L", "20 filled #1 1@400 A", "20 filled #1 20@480 C", "20 canceled #1 29 T"});
}

// 40 orders need an OrderStore.
TEST_F(SessionVenueTest, ClosingCrossAtTheTimestampOfTheCloseEndsAllDayOrders) {
  Lines expected, cancellations;
  for (Token token = 1; token <= 40; ++token) {
    enter_order(10, token, 'S', 1, 500);
    expected.push_back(fmt::format("10 accepted #{} 1@500 L", token));
    cancellations.push_back(fmt::format("20 canceled #{} 1 T", token));
  }
  add_system_event(20, 'M');
  add_cross(20, 20, 480, 'C');
  expected.insert(expected.end(), cancellations.begin(), cancellations.end());
  expect_reports(expected);
}

TEST_F(SessionVenueTest, EndOfTheTapeCancelsAHeldOrderAsClosed) {
  enter_order(10, 1, 'S', 50, 400);
  add_system_event(20, 'M');
  expect_reports({"10 accepted #1 50@400 L", "1000 canceled #1 50 E"});
}

TEST_F(SessionVenueTest, OnlyAHeldOrderCanBeReplacedByADayOrderAfterTheClose) {
  enter_order(10, 1, 'B', 10, 500);
  enter_order(11, 2, 'B', 10, 500).time_in_force = kSystemHours;
  add_system_event(20, 'M');
  replace_order(21, 1, 3, 20, 500);
  replace_order(22, 2, 4, 20, 500);
  add_trade(25, 100, 500);
  add_cross(30, 100, 480, 'C');
  expect_reports({"10 accepted #1 10@500 L", "11 accepted #2 10@500 L", "21 replaced #3 20@500 L",
                  "22 canceled #2 10 E", "30 filled #3 20@480 C"});
}

TEST_F(SessionVenueTest, PositionLimitCountsTheStartingPosition) {
  limits_.max_position = 100;
  account_.starting_positions = {{get_symbol(1), 90}};
  enter_order(10, 1, 'B', 11, 400);
  enter_order(11, 2, 'B', 10, 400);
  enter_order(12, 3, 'S', 191, 500);
  enter_order(13, 4, 'S', 190, 500);
  expect_reports({"10 rejected #1 m", "11 accepted #2 10@400 L", "12 rejected #3 m", "13 accepted #4 190@500 L",
                  "1000 canceled #2 10 E", "1000 canceled #4 190 E"});
}

TEST_F(SessionVenueTest, RequestSizeIsIndependentOfOpenOrdersAndConsumedDepth) {
  constexpr Token kOrderCount = 1'000;
  for (Token token = 1; token <= kOrderCount; ++token) {
    add_tape_order(5, token, Side::kSell, 1, 5'000);
    enter_order(10, 2 * token, 'B', 1, static_cast<std::uint32_t>(token));
    enter_order(10, 2 * token + 1, 'B', 1, 5'000);
  }
  MemorySliceSource slices = create_slices(10'000);
  SessionVenue venue(limits_, 0, 0);
  venue.run_exchange(orders_, 10, slices);
  EXPECT_EQ(venue.get_reports().size(), 1 + 3 * kOrderCount);
  orders_.clear();
  cancel_order(20, kOrderCount);
  venue.begin_exchange(orders_, 20);
  ASSERT_EQ(venue.advance_exchange(), SessionVenue::Step::kNeedResults);
  const Overlay& overlay = venue.get_requests()[0].overlay;
  EXPECT_EQ(overlay.get_order_count(), 5U);
  EXPECT_LT(overlay.consumed_orders.size() + overlay.consumed_levels.size(), 10U);
}

TEST_F(SessionVenueTest, OrderOfAConsumedLevelKeepsItsConsumedSharesThroughACancelAndAReplace) {
  Lines expected{"10 accepted #1 200@500 L"};
  for (std::uint64_t reference = 1; reference <= 10; ++reference) {
    add_tape_order(5, reference, Side::kSell, 10, 500);
    expected.push_back("10 filled #1 10@500 R");
  }
  enter_order(10, 1, 'B', 200, 500);
  itch::append_order_cancel(tape_, get_key(20), 1, 3, 6);
  itch::append_order_replace(tape_, get_key(30), 1, 3, 11, 13, 500);
  itch::append_order_replace(tape_, get_key(40), 1, 4, 12, 15, 500);
  expected.insert(expected.end(), {"30 filled #1 3@500 A", "40 filled #1 5@500 A", "1000 canceled #1 92 E"});
  expect_reports(expected);
}

TEST_F(SessionVenueTest, ServesForecastReportsWithoutARequest) {
  enter_order(10, 1, 'B', 2, 500);
  add_trade(20, 1, 500);
  MemorySliceSource slices = create_slices(1000);
  SessionVenue venue(limits_, 0, 0);
  venue.set_forecast_limits({100});
  venue.run_exchange(orders_, 10, slices);
  venue.begin_exchange({}, 20);
  ASSERT_EQ(venue.advance_exchange(), SessionVenue::Step::kDone);
  Lines actual;
  append_lines(actual, venue);
  venue = SessionVenue::restore_state(venue.save_state());
  venue.run_exchange({}, end_time_, slices);
  append_lines(actual, venue);
  EXPECT_EQ(actual, Lines({"20 filled #1 1@500 A", "1000 canceled #1 1 E", "1000 system E"}));
}

TEST_F(SessionVenueTest, EndsAForecastAtTheFirstReportBeyondItsLimit) {
  enter_order(10, 1, 'B', 2, 500, 1);
  enter_order(10, 2, 'B', 2, 500, 2);
  for (const Timestamp time : {20, 30, 40, 50}) add_trade(time, 1, 500, 1 + time / 10 % 2);
  for (const std::size_t report_count : {0, 1, 2, 3}) {
    MemorySliceSource slices = create_slices(1000);
    SessionVenue venue(limits_, 0, 0);
    venue.set_forecast_limits({100, report_count});
    venue.run_exchange(orders_, 10, slices);
    ReportForecast forecast;
    venue.write_forecast(forecast);
    EXPECT_EQ(forecast.reports.size(), report_count);
    EXPECT_EQ(forecast.end_time, 20 + 10 * static_cast<Timestamp>(report_count));
  }
}

TEST_F(SessionVenueTest, KeepsTheEndOfAHoldThatOnlyAForecastHasSeen) {
  add_system_event(3, 'S');
  enter_order(10, 1, 'B', 1, 500);
  add_cross(20, 0, 0, 'O');
  add_trade(40, 1, 500);
  MemorySliceSource slices = create_slices(4);
  SessionVenue venue(limits_, 0, 0);
  venue.set_forecast_limits({100});
  venue.run_exchange(orders_, 10, slices);
  for (const Timestamp watermark : {30, 40}) venue.run_exchange({}, watermark, slices);
  Lines actual;
  append_lines(actual, venue);
  EXPECT_EQ(actual, Lines({"40 filled #1 1@500 A"}));
}

TEST_F(SessionVenueTest, RequestsOnlyInstrumentsWithCommandsOrDueReports) {
  enter_order(10, 1, 'B', 1, 500, 1);
  enter_order(10, 2, 'B', 1, 500, 2);
  add_trade(20, 1, 600, 1);
  add_trade(30, 1, 500, 2);
  MemorySliceSource slices = create_slices(1000);
  SessionVenue venue(limits_, 0, 0);
  venue.run_exchange(orders_, 10, slices);
  EXPECT_EQ(venue.get_next_report_time(), 30);
  venue.begin_exchange({}, 29);
  ASSERT_EQ(venue.advance_exchange(), SessionVenue::Step::kDone);
  venue.begin_exchange({}, 30);
  ASSERT_EQ(venue.advance_exchange(), SessionVenue::Step::kNeedResults);
  ASSERT_EQ(venue.get_requests().size(), 1U);
  EXPECT_EQ(venue.get_requests()[0].locate, 2);
  EXPECT_THROW(match_orders({}, venue.get_requests()[0], venue.get_results()[0]), Error);
}

TEST_F(SessionVenueTest, DropsTheConsumedCountOfADeadTapeOrder) {
  add_tape_order(5, 1, Side::kSell, 100, 500);
  enter_order(10, 1, 'B', 10, 500);
  itch::append_order_executed(tape_, get_key(20), 1, 1, 99, 1);
  itch::append_order_cancel(tape_, get_key(30), 1, 1, 1);
  MemorySliceSource slices = create_slices(1000);
  for (const Timestamp time : {29, 30}) {
    MatchRequest request{.locate = 1, .target_time = time, .end_time = end_time_, .max_open_orders = 1};
    request.commands.push_back({orders_[0]});
    MatchResult result;
    match_orders(slices.get_slice(0).partitions[1], request, result);
    EXPECT_EQ(result.overlay.has_consumed_shares(), time == 29);
  }
}

TEST_F(SessionVenueTest, SessionThatStartsAfterTheTapeIsClosed) {
  enter_order(2000, 1, 'B', 1, 500);
  MemorySliceSource slices = create_slices(1000);
  SessionVenue venue(limits_, 2000, 0);
  venue.run_exchange(orders_, 2000, slices);
  Lines actual;
  append_lines(actual, venue);
  EXPECT_EQ(actual, Lines({"2000 system S", "2000 system E", "2000 rejected #1 C"}));
  EXPECT_EQ(venue.get_next_report_time(), kNever);
}

TEST_F(SessionVenueTest, RefusesDecreasingWatermarksAndDamagedCheckpoints) {
  enter_order(10, 1, 'B', 1, 500);
  MemorySliceSource slices = create_slices(1000);
  EXPECT_THROW(SessionVenue(limits_, 11, 0).begin_exchange(orders_, 20), Error);
  SessionVenue venue(limits_, 0, 0);
  EXPECT_THROW(venue.begin_exchange(orders_, 9), Error);
  venue.run_exchange({}, 11, slices);
  Bytes state = venue.save_state();
  EXPECT_THROW(venue.begin_exchange(orders_, 20), Error);
  EXPECT_THROW(venue.begin_exchange({}, 10), Error);
  EXPECT_EQ(venue.save_state(), state);
  EXPECT_THROW(SessionVenue::restore_state(ByteSpan(state).first(state.size() - 1)), Error);
  ++state[0];
  EXPECT_THROW(SessionVenue::restore_state(state), Error);
}

}  // namespace
}  // namespace lomond
