#include <gtest/gtest.h>

#include "strategies/order_script.h"
#include "tests/unit/strategies/fake_market.h"

namespace lomond {
namespace {

struct TradingCase {
  std::string_view type;
  FakeParameters parameters;
  Quantity max_position;
};

const TradingCase kTradingCases[] = {
    {"market_maker", {}, 1'000},
    {"market_maker", {{"use_replace", "0"}, {"use_one_shot_timers", "1"}, {"max_position", "250"}}, 250},
    {"momentum", {}, 100},
    {"pairs", {}, 1'000},
    {"basket", {{"levels", "3"}, {"max_position", "500"}}, 500},
    {"twap", {{"total_quantity", "450"}}, 450},
};

class TradingStrategy : public testing::TestWithParam<TradingCase> {
 protected:
  static FakeMarket create_market(std::size_t instrument_count) {
    return {GetParam().type, GetParam().parameters, instrument_count};
  }
};

INSTANTIATE_TEST_SUITE_P(Bundled, TradingStrategy, testing::ValuesIn(kTradingCases),
                         [](const auto& info) { return fmt::format("{}_{}", info.param.type, info.index); });

TEST_P(TradingStrategy, TradesWithinItsPositionLimit) {
  for (const std::size_t instrument_count : {1, 2, 5}) {
    FakeMarket market = create_market(instrument_count);
    market.run_steps(2'000);
    EXPECT_GT(market.fill_count, 10);
    market.list_instrument();
    market.run_steps(2'000);
    EXPECT_GT(market.max_absolute_position, GetParam().max_position / 2);
    EXPECT_LE(market.max_absolute_position, GetParam().max_position);
  }
}

TEST_P(TradingStrategy, ResumesFromSavedStateWithEqualOutputs) {
  FakeMarket expected = create_market(3);
  FakeMarket restored = create_market(3);
  for (int step = 0; step < 2'000; ++step) {
    for (FakeMarket* market : {&expected, &restored}) {
      market->set_rejecting(step / 300 == 2);
      market->run_steps(1);
    }
    const std::string state = restored.strategy->on_save().value();
    restored.strategy = create_bundled_strategy(GetParam().type, GetParam().parameters);
    restored.strategy->on_load(state);
  }
  EXPECT_EQ(restored.outputs, expected.outputs);
}

TEST_P(TradingStrategy, SendsNothingInAHaltOrAfterTheClose) {
  FakeMarket market = create_market(1);
  const auto count_outputs_after = [&](MarketEventType type, InstrumentId instrument_id, char code) {
    market.send_status(type, instrument_id, code);
    market.outputs.clear();
    market.run_steps(1'000);
    return market.outputs.size();
  };
  market.run_steps(250);
  EXPECT_EQ(count_outputs_after(MarketEventType::kTradingAction, 0, 'H'), 0);
  EXPECT_GT(count_outputs_after(MarketEventType::kTradingAction, 0, 'T'), 0);
  EXPECT_EQ(count_outputs_after(MarketEventType::kSystemEvent, kNoInstrument, 'M'), 0);
}

TEST_P(TradingStrategy, BacksOffAfterRejections) {
  FakeMarket market = create_market(1);
  market.set_rejecting(true);
  market.run_steps(20'000);
  EXPECT_GT(std::exchange(market.rejection_count, 0), 0);
  market.run_steps(6'000);
  EXPECT_LE(market.rejection_count, 7);  // One burst in 30 s.
}

TEST(Basket, SendsEveryLevelOfEveryInstrumentInOneBurst) {
  FakeMarket market("basket", FakeParameters{{"levels", "5"}}, 10);
  market.run_steps(201);
  EXPECT_EQ(market.get_open_orders(kNoInstrument).size(), 10 * 2 * 5 + 1);
}

TEST(ClockReader, DivergesAtTheFirstDefectiveOrder) {
  FakeMarket left("clock_reader", FakeParameters{{"first_defective_order", "9"}}, 2);
  FakeMarket right("clock_reader", FakeParameters{{"first_defective_order", "9"}}, 2);
  left.run_steps(100);
  right.run_steps(100);
  const auto difference = std::ranges::mismatch(left.outputs, right.outputs).in1;
  ASSERT_NE(difference, left.outputs.end());
  EXPECT_TRUE(difference->starts_with("submit 9 ")) << *difference;
}

TEST(Observer, RecordsOneSignalPerPeriod) {
  FakeMarket market("observer", FakeParameters{}, 2);
  market.run_steps(601);
  ASSERT_EQ(market.outputs.size(), 3);
  EXPECT_TRUE(market.outputs[0].starts_with("feed_checksum "));
  EXPECT_NE(market.outputs[0], market.outputs[1]);
}

TEST(Bundled, RejectsUnknownTypesAndInvalidValues) {
  EXPECT_THROW(create_bundled_strategy("vwap", FakeParameters{}), InputError);
  EXPECT_THROW(create_bundled_strategy("scripted", FakeParameters{}), InputError);
  EXPECT_THROW(create_bundled_strategy("pairs", FakeParameters{{"quantity", "0"}}), InputError);
  EXPECT_THROW(create_bundled_strategy("observer", FakeParameters{{"timer_period", "0s"}}), InputError);
  EXPECT_THROW(create_bundled_strategy("twap", FakeParameters{{"side", "long"}}), InputError);
}

const std::string kScriptHeader = "time,action,client_order_id,symbol,side,price,quantity,time_in_force,post_only\n";

TEST(Scripted, SendsRowsByTimeWithTiesInFileOrder) {
  const std::string script = kScriptHeader +
                             "00:00:02,submit,9,AAPL,sell,291.05,300,IOC\n"
                             "00:00:01,submit,7,AAPL,buy,1.10,100.0,day,true\n"
                             "00:00:01,modify,7,,,1.11,200\n"
                             "00:00:01,reduce,7,,,,50\n"
                             "00:00:01,cancel,7,,,,,\n";
  FakeMarket market("scripted", FakeParameters{{"orders_file", script}}, 1);
  market.run_steps(400);
  const std::vector<std::string> expected = {"submit 7 0 buy 11000 100 99998 true", "modify 7 11100 200", "reduce 7 50",
                                             "reduce 7 0", "submit 9 0 sell 2910500 300 0 false"};
  EXPECT_EQ(market.outputs, expected);
}

TEST(Scripted, NamesTheLineOfAnError) {
  const std::string prefix = kScriptHeader + "12:00,submit,1,AAPL,buy,1,1\n";
  const std::pair<std::string, std::string> cases[] = {
      {prefix + "12:00,cancle,1", "orders.csv:3: column 'action': unknown value 'cancle'; did you mean 'cancel'?"},
      {prefix + "12:00,submit,2,AAPL,buy,,1", "orders.csv:3: column 'price': a value is required"},
      {prefix + "12:00,submit,2,AAPL,buy,1,1.000", "orders.csv:3: column 'quantity': '1.000' is ambiguous"},
      {prefix + "12:00,submit,1,AAPL,buy,1,1", "orders.csv:3: client_order_id 1 is already submitted on line 2"},
      {"time,action,time_in_forse", "orders.csv:1: unknown column 'time_in_forse'; did you mean 'time_in_force'?"},
  };
  for (const auto& [content, expected] : cases) {
    try {
      parse_order_script(content, "orders.csv");
      ADD_FAILURE() << "expected: " << expected;
    } catch (const InputError& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with(expected)) << error.what();
    }
  }
}

}  // namespace
}  // namespace lomond
