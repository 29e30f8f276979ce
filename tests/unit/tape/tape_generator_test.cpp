#include "tape/generator/tape_generator.h"

#include "tests/support/random_input.h"
#include "tests/unit/tape/tape_checker.h"

namespace lomond {
namespace {

constexpr Timestamp kOpenTime = 34'200 * kSecond;

Bytes generate_bytes(const TapeOptions& options, std::size_t thread_count = 1,
                     TapeCompression compression = TapeCompression::kNone) {
  Bytes tape;
  generate_tape(options, compression, thread_count, [&](ByteSpan bytes) { append_bytes(tape, bytes); });
  return tape;
}

TapeStatistics check_tape(ByteSpan tape) {
  TapeChecker checker;
  checker.check_chunk(tape);
  return checker.get_statistics();
}

// Returns the message count of each symbol in [start_time, end_time).
std::map<std::string, double> count_by_symbol(ByteSpan tape, Timestamp start_time = 0, Timestamp end_time = kNever) {
  std::map<std::string, double> counts;
  std::vector<double*> counts_by_locate(1 << 16);
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    double*& count = counts_by_locate[message.get_stock_locate()];
    if (message.get_type() == 'R') count = &counts[std::string(message.get_symbol().get_text())];
    if (message.get_timestamp() >= end_time) break;
    if (count != nullptr && message.get_timestamp() >= start_time) ++*count;
  }
  return counts;
}

TEST(TapeGeneratorTest, GivesEachNewsEpisodeItsShare) {
  const std::vector<NewsEpisode> news{{Symbol("S0150"), 0.5}, {Symbol("S0090"), 0.2}};
  const Bytes tape =
      generate_bytes({.message_count = 40'000, .instrument_count = 200, .market_duration = 2 * kSecond, .news = news});
  check_tape(tape);
  Timestamp start_time = kOpenTime;
  for (const auto& [symbol, share] : news) {
    auto counts = count_by_symbol(tape, start_time, start_time + kSecond);
    double total_count = 0;
    for (const auto& [name, count] : counts) total_count += count;
    EXPECT_NEAR(counts[std::string(symbol.get_text())] / total_count, share, 0.03) << symbol.get_text();
    start_time += kSecond;
  }
}

TEST(TapeCheckerTest, DetectsPlantedFaults) {
  constexpr Symbol kSymbol("TEST");
  constexpr TapeKey kKey = 1 << 16;
  Bytes prefix;
  itch::append_stock_directory(prefix, kKey, 1, kSymbol);
  itch::append_add_order(prefix, kKey, 1, 1, Side::kBuy, 100, kSymbol, 500);
  itch::append_add_order(prefix, kKey, 1, 2, Side::kBuy, 100, kSymbol, 500);
  Bytes tape = prefix;
  const auto take_error = [&]() -> std::string {
    try {
      check_tape(std::exchange(tape, prefix));
    } catch (const Error& error) {
      return error.what();
    }
    return "";
  };
  itch::append_order_executed(tape, kKey, 1, 1, 100, 1);
  EXPECT_EQ(take_error(), "");
  itch::append_order_executed(tape, kKey, 1, 2, 100, 1);
  EXPECT_EQ(take_error(), "message 3: execution behind the front");
  itch::append_order_cancel(tape, kKey, 1, 1, 101);
  EXPECT_EQ(take_error(), "message 3: invalid decrement");
  itch::append_order_delete(tape, kKey, 1, 3);
  EXPECT_EQ(take_error(), "message 3: unknown reference");
  itch::append_order_delete(tape, 0, 1, 1);
  EXPECT_EQ(take_error(), "message 3: timestamp decreases");
  itch::append_order_replace(tape, kKey, 1, 1, 2, 100, 500);
  EXPECT_EQ(take_error(), "message 3: duplicate reference");
  itch::append_add_order(tape, kKey, 1, 3, Side::kSell, 100, kSymbol, 500);
  EXPECT_EQ(take_error(), "message 3: locked or crossed book");
  itch::append_cross_trade(tape, kKey, 2, 0, kSymbol, 500, 1, 'O');
  EXPECT_EQ(take_error(), "message 3: instrument is not listed exactly once");
  itch::append_trading_action(tape, kKey, 1, kSymbol, 'H');
  itch::append_order_executed(tape, kKey, 1, 1, 100, 1);
  EXPECT_EQ(take_error(), "message 4: trade during halt");
}

TEST(TapeGeneratorTest, RandomOptionsGiveValidTapesOfExactSize) {
  run_for_each_seed(40, [](Random& random) {
    TapeOptions options{.seed = random.draw_bits()};
    options.instrument_count = static_cast<std::uint16_t>(1 + random.draw_below(1 << random.draw_below(10)));
    options.message_count = 200 + 3 * options.instrument_count + random.draw_below(1 << random.draw_below(17));
    if (random.draw_boolean(0.3)) options.top_share = static_cast<double>(1 + random.draw_below(10)) / 10;
    if (random.draw_boolean(0.3)) options.live_order_count = random.draw_below(options.message_count / 4);
    if (random.draw_boolean(0.3)) options.market_duration = kMillisecond << random.draw_below(26);
    const TapeStatistics statistics = check_tape(generate_bytes(options));
    EXPECT_EQ(statistics.message_count, options.message_count);
    EXPECT_EQ(statistics.counts_by_type.at('R'), options.instrument_count);
    EXPECT_EQ(statistics.event_codes, "OSQMEC");
    EXPECT_EQ(statistics.event_times.at('Q'), kOpenTime);
    EXPECT_EQ(statistics.event_times.at('M'), kOpenTime + options.market_duration.value_or(10 * kSecond));
  });
}

TEST(TapeGeneratorTest, UsesEveryStockLocate) {
  EXPECT_EQ(check_tape(generate_bytes({200'000, 65'535})).counts_by_type.at('R'), 65'535U);
}

TEST(TapeGeneratorTest, BytesDependOnSeedAndNotOnThreadCount) {
  for (const auto compression : {TapeCompression::kNone, TapeCompression::kGzip, TapeCompression::kZstd}) {
    const Bytes expected = generate_bytes({20'000, 300, 1}, 1, compression);
    EXPECT_EQ(generate_bytes({20'000, 300, 1}, 3, compression), expected);
    EXPECT_EQ(generate_bytes({20'000, 300, 1}, 40, compression), expected);
    EXPECT_NE(generate_bytes({20'000, 300, 2}, 1, compression), expected);
  }
}

TEST(TapeGeneratorTest, RejectsInvalidOptions) {
  EXPECT_THROW(generate_bytes({229, 10}), InputError);
  EXPECT_THROW(generate_bytes({1000, 0}), InputError);
  EXPECT_THROW(generate_bytes({.message_count = 1000, .market_duration = 0}), InputError);
  EXPECT_THROW(generate_bytes({.message_count = 1000, .top_share = 1.5}), InputError);
  EXPECT_THROW(generate_bytes({.message_count = 1000, .live_order_count = 251}), InputError);
}

TEST(TapeGeneratorTest, StatisticsResembleRealDays) {
  TapeStatistics statistics = check_tape(generate_bytes({400'000, 40, 1, 200 * kSecond}));
  const auto get_percent = [](std::uint64_t count) { return static_cast<double>(count) / 4000; };
  // Each range contains the shares on 2019-12-30 and 2025-12-08.
  const std::tuple<char, double, double> ranges[] = {{'A', 35, 44},   {'D', 34, 43}, {'U', 8, 24},    {'E', 1.8, 2.8},
                                                     {'I', 0.9, 1.5}, {'X', 1, 1.5}, {'F', 0.3, 0.7}, {'P', 0.4, 1.1}};
  for (const auto& [type, minimum, maximum] : ranges) {
    EXPECT_GT(get_percent(statistics.counts_by_type[type]), minimum) << type;
    EXPECT_LT(get_percent(statistics.counts_by_type[type]), maximum) << type;
  }
  std::vector<Duration>& lifetimes = statistics.order_lifetimes;
  std::ranges::sort(lifetimes);
  // The shortest lifetimes scale with the gap between messages, which is 17 times the default here.
  constexpr Duration kScaledRealP10 = 17 * (450 * kMicrosecond);
  EXPECT_GT(lifetimes[lifetimes.size() / 10], kScaledRealP10 / 2);
  EXPECT_LT(lifetimes[lifetimes.size() / 10], kScaledRealP10);
  EXPECT_GT(lifetimes[lifetimes.size() / 2], 200 * kMillisecond);
  EXPECT_LT(lifetimes[lifetimes.size() / 2], 2 * kSecond);
  EXPECT_GT(get_percent(statistics.counts_by_spread[kCent] + statistics.counts_by_spread[2 * kCent]), 80);
  EXPECT_LT(statistics.counts_by_spread.begin()->first, 0);
  EXPECT_GT(statistics.execution_prices["S0001"].size(), 10U);
  EXPECT_GT(statistics.multi_level_sweep_count, 100U);
  EXPECT_GT(get_percent(statistics.tie_count), 1);
  EXPECT_GT(get_percent(statistics.repeat_count), 25);
  EXPECT_EQ(statistics.late_listing_count, 1U);
  // Opening and closing auctions, two reopenings and one first auction of a late listing.
  EXPECT_EQ(statistics.counts_by_type['Q'], 39U + 40 + 2 + 1);
}

TEST(TapeGeneratorTest, FollowsDocumentedTimetable) {
  const Bytes tape = generate_bytes({200'000, 20, 2});
  const auto get_time = [](int percent) { return kOpenTime + percent * 100 * kMillisecond; };
  const auto find_busiest_symbol = [&](Timestamp start_time, Timestamp end_time) {
    const auto counts = count_by_symbol(tape, start_time, end_time);
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
  };
  EXPECT_EQ(find_busiest_symbol(0, kNever), "S0001");
  EXPECT_EQ(find_busiest_symbol(get_time(35), get_time(45)), "S0003");
  EXPECT_EQ(find_busiest_symbol(get_time(65), get_time(75)), "S0010");
  for (const int percent : {0, 25, 50, 75, 100}) {
    double message_count = 0;
    for (const auto& entry : count_by_symbol(tape, get_time(percent), get_time(percent) + 250 * kMicrosecond)) {
      message_count += entry.second;
    }
    EXPECT_NEAR(message_count / 250e-6, 2.2e6, 0.2e6) << percent;
  }
}

TEST(TapeGeneratorTest, AppliesTopShareAndLiveOrderCount) {
  const Bytes tape = generate_bytes({150'000, 20, 3, std::nullopt, 0.8, 20'000});
  EXPECT_NEAR(count_by_symbol(tape)["S0001"], 120'000, 3'000);
  EXPECT_NEAR(static_cast<double>(check_tape(tape).peak_live_order_count), 20'000, 1'000);
}

}  // namespace
}  // namespace lomond
