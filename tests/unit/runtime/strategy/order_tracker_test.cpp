#include "runtime/strategy/order_tracker.h"

#include <gtest/gtest.h>

#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

// Order 1 buys 100 shares at 500. The venue has accepted its token 1 at time 10.
class OrderTrackerTest : public testing::Test {
 protected:
  OrderTrackerTest() {
    submit_order();
    deliver_report(ReportType::kAccepted, 1, 100);
  }

  OrderOutput submit_order(ClientOrderId id = 0, InstrumentId instrument_id = 0) {
    return tracker_.submit_order({.instrument_id = instrument_id, .price = 500, .quantity = 100, .client_order_id = id},
                                 Symbol("A"));
  }

  OrderEvent deliver_report(ReportType type, Token token, std::uint32_t shares) {
    time_ += 10;
    const Report report{.type = type, .timestamp = time_, .token = token, .shares = shares};
    return tracker_.apply_report(tracker_.identify_report(report, time_ + 1));
  }

  std::vector<ClientOrderId> list_open_ids(InstrumentId instrument_id) const {
    std::vector<ClientOrderId> ids;
    for (const Order& order : tracker_.get_open_orders(instrument_id)) ids.push_back(order.client_order_id);
    return ids;
  }

  OrderTracker tracker_;
  Timestamp time_ = 0;
};

TEST_F(OrderTrackerTest, CountsAFillThatCrossesACancel) {
  EXPECT_EQ(deliver_report(ReportType::kFilled, 1, 10).leaves_quantity, 90);
  EXPECT_EQ(tracker_.reduce_order(1, 0).value().message, (OrderMessage{.action = OrderAction::kCancel, .token = 1}));
  EXPECT_FALSE(tracker_.reduce_order(1, 0));
  EXPECT_FALSE(tracker_.modify_order(1, 501, 100));
  EXPECT_EQ(deliver_report(ReportType::kFilled, 1, 30).leaves_quantity, 60);
  EXPECT_EQ(deliver_report(ReportType::kCanceled, 1, 60).leaves_quantity, 0);
  EXPECT_EQ(tracker_.find_order(1), nullptr);
  EXPECT_EQ(tracker_.get_totals().fills, 2U);
  EXPECT_EQ(tracker_.get_totals().cancel_fill_races, 1U);
}

TEST_F(OrderTrackerTest, ChainsUnansweredReplaces) {
  EXPECT_EQ(tracker_.get_priority_time(1), 10);
  EXPECT_EQ(tracker_.modify_order(1, 501, 100).value().message.existing_token, 1U);
  EXPECT_EQ(tracker_.modify_order(1, 502, 80).value().message.existing_token, 2U);
  deliver_report(ReportType::kReplaced, 2, 100);
  EXPECT_EQ(tracker_.get_priority_time(1), kNever);
  EXPECT_EQ(deliver_report(ReportType::kReplaced, 3, 80).leaves_quantity, 80);
  EXPECT_EQ(tracker_.get_priority_time(1), 30);
  EXPECT_EQ(tracker_.get_totals().peak_orders_in_flight, 2U);
}

TEST_F(OrderTrackerTest, FinalFillReleasesTheTokenOfAPendingReplace) {
  tracker_.modify_order(1, 501, 100);
  deliver_report(ReportType::kFilled, 1, 100);
  EXPECT_THROW(deliver_report(ReportType::kReplaced, 2, 100), HaltError);
  EXPECT_EQ(submit_order(1).message.token, 3U);
  EXPECT_EQ(tracker_.get_totals().peak_orders_in_flight, 1U);
}

TEST_F(OrderTrackerTest, HaltsOnReportsThatContradictTheOrder) {
  EXPECT_THROW(deliver_report(ReportType::kFilled, 1, 101), HaltError);
  EXPECT_THROW(deliver_report(ReportType::kFilled, 1, 0), HaltError);
  EXPECT_THROW(deliver_report(ReportType::kFilled, 9, 1), HaltError);
  EXPECT_THROW(deliver_report(ReportType::kAccepted, 1, 100), HaltError);
  tracker_.modify_order(1, 501, 100);
  tracker_.modify_order(1, 502, 100);
  EXPECT_THROW(deliver_report(ReportType::kReplaced, 3, 100), HaltError);
  const ReportInput fill = tracker_.identify_report({.type = ReportType::kFilled, .token = 1, .shares = 100}, 1);
  EXPECT_EQ(tracker_.apply_report(fill).leaves_quantity, 0);
  EXPECT_THROW(tracker_.apply_report(fill), HaltError);
}

TEST_F(OrderTrackerTest, InvalidCommandChangesNothing) {
  const Bytes state = tracker_.save_state();
  EXPECT_THROW(submit_order(1), std::invalid_argument);
  EXPECT_THROW(tracker_.submit_order({.price = -1, .quantity = 1}, Symbol("A")), std::invalid_argument);
  EXPECT_THROW(tracker_.modify_order(1, 500, Quantity{1} << 32), std::invalid_argument);
  EXPECT_THROW(tracker_.reduce_order(1, -1), std::invalid_argument);
  EXPECT_EQ(tracker_.save_state(), state);
}

TEST_F(OrderTrackerTest, ListsOpenOrdersByAscendingId) {
  submit_order(9);
  submit_order(4, 1);
  submit_order(5);
  EXPECT_EQ(submit_order().client_order_id, 10U);
  deliver_report(ReportType::kRejected, 2, 0);
  EXPECT_EQ(list_open_ids(0), (std::vector<ClientOrderId>{1, 5, 10}));
  EXPECT_EQ(list_open_ids(kNoInstrument), (std::vector<ClientOrderId>{1, 4, 5, 10}));
  EXPECT_TRUE(list_open_ids(2).empty());
}

TEST_F(OrderTrackerTest, RestoresLiveAndPendingTokens) {
  tracker_.modify_order(1, 501, 100);
  const Bytes state = tracker_.save_state();
  tracker_ = OrderTracker();
  tracker_.restore_state(state);
  EXPECT_EQ(deliver_report(ReportType::kFilled, 1, 40).leaves_quantity, 60);
  EXPECT_EQ(deliver_report(ReportType::kReplaced, 2, 60).client_order_id, 1U);
  const OrderOutput output = submit_order();
  EXPECT_EQ(output.client_order_id, 2U);
  EXPECT_EQ(output.message.token, 3U);
}

}  // namespace
}  // namespace lomond
