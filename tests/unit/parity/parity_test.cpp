#include <gtest/gtest.h>

#include <cmath>

#include "parity/report/json_writer.h"
#include "parity/source/fill_series.h"
#include "parity/source/order_ledger.h"

namespace lomond {
namespace {

using enum ReportType;

std::string format_json(const Cell& cell) {
  std::string text;
  append_json_cell(text, cell);
  return text;
}

std::string format_csv(const Cell& cell) {
  std::string text;
  append_csv_cell(text, cell);
  return text;
}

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

TEST(Cell, EscapesJsonTextForScriptElements) {
  EXPECT_EQ(format_json("</script>\"\\\n"), R"("\u003c/script>\"\\\u000a")");
}

TEST(Cell, ReplacesMalformedUtf8) {
  EXPECT_EQ(format_json("é€😀"), "\"é€😀\"");
  EXPECT_EQ(format_json("\xC0\x80|\xED\xA0\x80|\xE2\x82"), "\"\uFFFD\uFFFD|\uFFFD\uFFFD\uFFFD|\uFFFD\uFFFD\"");
}

TEST(Cell, WritesNumbersExactly) {
  EXPECT_EQ(format_json(Dollars{2'911'000}), "291.10");
  EXPECT_EQ(format_csv(Dollars{-1}), "-0.0001");
  EXPECT_EQ(format_json(UINT64_MAX), "18446744073709551615");
  EXPECT_EQ(format_json(std::bit_cast<DoubleBits>(0.1)), "0.1");
  EXPECT_EQ(format_json(std::bit_cast<DoubleBits>(HUGE_VAL)), "\"inf\"");
}

TEST(Cell, KeepsCsvTextFromBecomingAFormula) {
  EXPECT_EQ(format_csv("BRK-B"), "BRK-B");
  EXPECT_EQ(format_csv("@SUM(A1)"), "'@SUM(A1)");
  EXPECT_EQ(format_csv(" -1+2"), "' -1+2");
  EXPECT_EQ(format_csv("=F(\"a\",1)"), "\"'=F(\"\"a\"\",1)\"");
}

TEST(JsonWriter, SeparatesNestedValues) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_object("empty", [] {});
    json.write_objects("rows", std::array{true, false}, [&](bool value) { json.write_value("value", value); });
    json.write_dollars("pnl", std::nullopt);
  });
  EXPECT_EQ(text, R"({"empty":{},"rows":[{"value":true},{"value":false}],"pnl":null})");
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
