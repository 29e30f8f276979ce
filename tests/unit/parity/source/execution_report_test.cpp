#include <gtest/gtest.h>

#include "parity/source/fill_series.h"
#include "parity/source/order_ledger.h"

namespace lomond {
namespace {

using enum ReportType;

ReportInput make_report(ReportType type, std::uint32_t shares, std::uint64_t reference = 0) {
  return {{.type = type, .token = 1, .shares = shares, .price = 10 * kDollar, .reference = reference},
          0,
          7,
          Symbol("AAPL")};
}

// Submits order 7 for 10 shares, applies the reports and ends the session.
std::string find_violation(std::initializer_list<ReportInput> reports, Token token = 1) {
  OrderLedger ledger;
  ledger.apply_order({7, {.token = token, .side = 'B', .shares = 10}});
  for (const ReportInput& report : reports) ledger.apply_report(report);
  return ledger.find_violation(true);
}

TEST(SessionEvent, DescribesAFill) {
  EXPECT_EQ(describe_event({make_report(kFilled, 3)}), "filled order 7: buy 3 AAPL at 10.00");
}

TEST(OrderLedger, FindsEachViolationOfOneFinalState) {
  const ReportInput accepted = make_report(kAccepted, 10);
  const ReportInput fill = make_report(kFilled, 4, 1);
  const ReportInput canceled = make_report(kCanceled, 6);
  EXPECT_EQ(find_violation({accepted, fill, canceled}), "");
  EXPECT_EQ(find_violation({make_report(kRejected, 0)}), "");
  EXPECT_EQ(find_violation({accepted, fill}), "order 7 has no final state");
  EXPECT_EQ(find_violation({accepted, fill, canceled, canceled}), "order 7 has a report after its final state");
  EXPECT_EQ(find_violation({accepted, fill, fill}), "order 7 has a fill whose match number does not increase");
  EXPECT_EQ(find_violation({accepted, fill, make_report(kFilled, 7, 2)}),
            "order 7 has reports for more shares than were requested");
  EXPECT_EQ(find_violation({accepted, accepted}), "order 7 was accepted twice");
  EXPECT_EQ(find_violation({fill}), "order 7 was never accepted");
  EXPECT_EQ(find_violation({accepted, fill, canceled}, 2), "order 7 has a token out of sequence");
}

TEST(FillSeries, BoundsItsSamplesAndKeepsTheFirstAndLast) {
  constexpr std::int64_t kFillCount = 10'000;
  const StrategyConfig strategy{.starting_positions = {{Symbol("AAPL"), 5}}, .taker_fee = 3'000};
  FillSeries series;
  FillSeriesBuilder builder(strategy, series);
  ReportInput fill = make_report(kFilled, 1);
  for (std::int64_t number = 1; number <= kFillCount; ++number) {
    fill.report.timestamp = number * kSecond;
    if (number == kFillCount) fill.report.price += kCent;
    builder.add_fill(fill);
  }
  EXPECT_LE(series.samples.size(), FillSeries::kMaxSampleCount);
  EXPECT_GE(series.samples.size(), FillSeries::kMaxSampleCount / 2);
  EXPECT_EQ(series.samples.front().position, 6);
  EXPECT_EQ(series.get_position(Symbol("AAPL")), 5 + kFillCount);
  EXPECT_EQ(series.samples.back().profit, (4 + kFillCount) * kCent - kFillCount * 30);
}

}  // namespace
}  // namespace lomond
