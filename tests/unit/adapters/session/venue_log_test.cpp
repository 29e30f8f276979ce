#include "adapters/session/venue_log.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

// The venue has answered order 1, which arrived at time 10.
class VenueLogTest : public testing::Test {
 protected:
  static constexpr Report kAcceptance{.type = ReportType::kAccepted, .timestamp = 10, .token = 1, .shares = 5};
  static constexpr Report kFill{.type = ReportType::kFilled, .timestamp = 30, .token = 1, .shares = 5};

  VenueLogTest() {
    log_.add_order({10, {.token = 1}});
    log_.add_report({kAcceptance, 1});
    ExchangeReply reply;
    reply.watermark = 20;
    log_.finish_exchange(reply);
  }

  // Returns -1 if `reports` contradict the log.
  std::ptrdiff_t count_new_reports(std::initializer_list<Report> reports) const {
    ExchangeReply reply;
    reply.reports = reports;
    const auto new_reports = log_.find_new_reports(reply);
    return new_reports ? std::ssize(*new_reports) : -1;
  }

  VenueLog log_{0};
};

TEST_F(VenueLogTest, SendsAnsweredOrdersAgainOnlyForARestore) {
  EXPECT_EQ(log_.make_request(0).watermark, 20);
  log_.add_order({40, {.token = 2}});
  const ExchangeRequest request = log_.make_request(0);
  EXPECT_EQ(request.checkpoint, nullptr);
  EXPECT_EQ(request.watermark, 40);
  ASSERT_EQ(request.orders.size(), 1U);
  EXPECT_EQ(request.orders[0].message.token, 2U);
  log_.require_restore();
  EXPECT_EQ(log_.make_request(0).checkpoint, &log_.get_checkpoint());
  EXPECT_EQ(log_.make_request(0).orders.size(), 2U);
}

TEST_F(VenueLogTest, RestoredVenueMustRepeatTheReportsSinceTheCheckpoint) {
  log_.require_restore();
  EXPECT_EQ(count_new_reports({kAcceptance, kFill}), 1);
  EXPECT_EQ(count_new_reports({kFill}), -1);
  EXPECT_EQ(count_new_reports({}), -1);
  log_.set_checkpoint(log_.make_checkpoint(3, {}));
  EXPECT_TRUE(log_.make_request(0).orders.empty());
  EXPECT_EQ(count_new_reports({kFill}), 1);
}

TEST_F(VenueLogTest, NextReplyMustRepeatAReportFromAForecast) {
  EXPECT_EQ(count_new_reports({kFill}), 1);
  log_.add_report({kFill, 1});
  EXPECT_EQ(count_new_reports({kFill}), 0);
  Report smaller_fill = kFill;
  --smaller_fill.shares;
  EXPECT_EQ(count_new_reports({smaller_fill}), -1);
}

}  // namespace
}  // namespace lomond
