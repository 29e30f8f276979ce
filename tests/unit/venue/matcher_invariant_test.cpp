#include <gtest/gtest.h>

#include "tests/support/memory_slice_source.h"
#include "venue/order_rules.h"

namespace lomond {
namespace {

constexpr RestingOrder kBid{.token = 1, .price = 500, .open_shares = 100, .time_in_force = kDay, .side_code = 'B'};
constexpr RestingOrder kAsk{.token = 2, .price = 500, .open_shares = 100, .time_in_force = kDay, .side_code = 'S'};

// Enters a bid at each of arrival_times into an empty book, and returns the number of reports up to time 50.
std::size_t count_match_reports(std::initializer_list<Timestamp> arrival_times, const Overlay& overlay = {}) {
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, Symbol("A"));
  MemorySliceSource slices(tape, 10);
  MatchRequest request{.locate = 1, .target_time = 50, .end_time = 100, .max_open_orders = 10, .overlay = overlay};
  for (const Timestamp time : arrival_times) {
    request.commands.push_back({{time, {OrderAction::kEnter, 7, 0, Symbol("A"), 'B', 1, 400, kDay, 'Y'}}});
  }
  MatchResult result;
  match_orders(slices.get_slice(0).partitions[1], request, result);
  return result.reports.size();
}

TEST(MatcherDeathTest, FillExceedsTheOpenSharesOrTheLimitPrice) {
  RestingOrder bid = kBid;
  RestingOrder ask = kAsk;
  execute_shares(bid, 40, 499);
  EXPECT_DEATH(execute_shares(bid, 61, 500), "token 1 with open_shares=60 and limit price=500 cannot fill shares=61");
  EXPECT_DEATH(execute_shares(bid, 0, 500), "cannot fill shares=0");
  EXPECT_DEATH(execute_shares(bid, 60, 501), "cannot fill shares=60 at price=501");
  EXPECT_DEATH(execute_shares(ask, 60, 499), "cannot fill shares=60 at price=499");
}

TEST(MatcherDeathTest, CancelAddsShares) {
  RestingOrder order = kBid;
  EXPECT_EQ(reduce_shares(order, 30), 70U);
  EXPECT_DEATH(reduce_shares(order, 31), "token 1: kept_shares=31 exceeds open_shares=30");
}

TEST(MatcherDeathTest, CommandsAreOutOfOrder) {
  EXPECT_EQ(count_match_reports({10, 10, 50}), 3U);
  EXPECT_DEATH(count_match_reports({20, 10}), "arrival_time=10, but applied_time=20 and target_time=50");
  EXPECT_DEATH(count_match_reports({20, 51}), "arrival_time=51, but applied_time=20 and target_time=50");
}

TEST(MatcherTest, ValidationRefusesRequestsThatWouldBreakAnInvariant) {
  MatchRequest request{.target_time = 50, .commands = {{{20}}, {{20}}}};
  request.overlay.sides[get_side_index(Side::kBuy)].orders = {kBid};
  validate_request(request);
  for (const Timestamp time : {19, 51}) {
    request.commands[1].order.arrival_time = time;
    EXPECT_THROW(validate_request(request), Error);
  }
  request.commands.clear();
  for (const RestingOrder& order : {kAsk, RestingOrder{.side_code = 'B'}}) {
    request.overlay.sides[get_side_index(Side::kBuy)].orders = {order};
    EXPECT_THROW(validate_request(request), Error);
  }
}

TEST(MatcherTest, RefusesAnOverlayWhoseOrdersCross) {
  Overlay overlay;
  overlay.sides[get_side_index(Side::kBuy)].orders = {kBid};
  overlay.sides[get_side_index(Side::kSell)].orders = {kAsk};
  EXPECT_THROW(count_match_reports({10}, overlay), Error);
  ++overlay.sides[get_side_index(Side::kSell)].orders[0].price;
  EXPECT_EQ(count_match_reports({10}, overlay), 1U);
}

}  // namespace
}  // namespace lomond
