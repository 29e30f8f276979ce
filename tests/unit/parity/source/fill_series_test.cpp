#include "parity/source/fill_series.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(FillSeries, SaturatesANotionalBeyond64BitsAndReturnsFromIt) {
  const StrategyConfig strategy;
  FillSeries series;
  FillSeriesBuilder builder(strategy, series);
  const Report fill{.type = ReportType::kFilled, .shares = 3'000'000'000, .price = 1'999'990'000};
  builder.add_fill({fill, 0, 1, Symbol("A"), Side::kBuy});
  builder.add_fill({fill, 0, 2, Symbol("B"), Side::kSell});
  EXPECT_EQ(series.get_saturated_notional(), FillSeries::kMaxNotional);
  builder.add_fill({fill, 0, 3, Symbol("B"), Side::kBuy});
  EXPECT_EQ(series.get_saturated_notional(), 3'000'000'000 * 1'999'990'000);
}

}  // namespace
}  // namespace lomond
