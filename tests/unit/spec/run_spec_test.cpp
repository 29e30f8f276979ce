#include "spec/run_spec.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "io/temporary_directory.h"

namespace lomond {
namespace {

const std::string kTape = "tape = 'day.itch'\n";
const std::string kMinimalSpec = kTape + "[[strategy]]\ntype = 'twap'\n";
const std::string kFullSpec = kTape + R"(seed = 42
clock = "wall"
wall = { speed = 2, start_time = 12:00:00, end_time = "12:20" }
cluster = { engines = 4, feed = "unicast", failure_timeout = "2s" }
venue = { throttle_rate = 100 }
limits = { max_position_difference = 5, max_pnl_difference = 0.29 }
session = [{ username = "ALICE" }]
[environment]
order_delay = { min = "25us", max = "1ms" }
report_delay = "1ms"
sim.report_delay = "50us"
live.feed_loss = 0.001
[faults]
packet_loss = 0.05
event = [{ action = "power_loss", node = "journal-1", progress = 0.5 }]
[[strategy]]
type = "twap"
symbols = ["aapl", "BRK.B"]
starting_positions = { AAPL = -100 }
maker_fee = -0.00295
parameters = { quantity = 7 }
[[strategy]]
python = "my quoter.py"
start_time = "12:05"
limits.max_position_difference = 9
environment = { report_delay = "2ms", live = { clock_offset = "-3us" } }
)";

class RunSpecTest : public testing::Test {
 protected:
  RunSpecTest() {
    replace_file(directory_ / "day.itch", "");
    replace_file(directory_ / "my quoter.py", "pass");
  }

  RunSpec load_spec(const std::string& text, const SpecOverrides& overrides = {}) {
    replace_file(directory_ / "run.toml", text);
    return load_run_spec(directory_ / "run.toml", overrides);
  }

  std::string get_error(const std::string& text) {
    try {
      load_spec(text);
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  std::vector<Duration> load_samples(const std::string& content, const std::string& options = "") {
    replace_file(directory_ / "delays.csv", content);
    const RunSpec spec = load_spec(kMinimalSpec + "environment.order_delay = { csv = 'delays.csv'" + options + " }");
    const auto samples = read_delay_samples(spec.strategies.at(0).live.environment.order_delay);
    return {samples.begin(), samples.end()};
  }

  const TemporaryDirectory temporary_directory_;
  const Path directory_ = temporary_directory_.get_path();
};

TEST_F(RunSpecTest, ExpandsAnEnvironmentListOnThePathsThatDoNotOverrideIt) {
  const std::string text = kTape + "environment.order_delay = ['1us', '2us']\n[[strategy]]\ntype = 'twap'\n";
  EXPECT_EQ(load_spec(text + "environment.order_delay = '3us'").strategies.size(), 1U);
  const StrategySpec strategy = load_spec(text + "environment.sim.order_delay = '3us'").strategies.at(1);
  EXPECT_EQ(strategy.live.strategy.name, "twap-order_delay_2us");
  EXPECT_EQ(strategy.live.get_delay_name(), "twap");
  EXPECT_EQ(strategy.live.environment.order_delay, DelayDistribution::make_constant(2 * kMicrosecond));
  EXPECT_EQ(strategy.sim.environment.order_delay, DelayDistribution::make_constant(3 * kMicrosecond));
  EXPECT_NE(get_error(kMinimalSpec + "environment.feed_loss = []").find("is empty"), std::string::npos);
}

TEST_F(RunSpecTest, AppliesDefaults) {
  const RunSpec spec = load_spec(kMinimalSpec);
  const SessionConfig expected{.strategy = {.name = "twap", .build = "twap", .symbols = {.is_all = true}}};
  EXPECT_EQ(spec.tape_path, std::filesystem::canonical(directory_ / "day.itch"));
  EXPECT_TRUE(spec.strategies.at(0).sim == expected && spec.strategies.at(0).live == expected);
}

TEST_F(RunSpecTest, ReadsEveryTable) {
  const RunSpec spec = load_spec(kFullSpec);
  EXPECT_EQ(spec.cluster.engines, 4);
  EXPECT_TRUE(spec.cluster.is_unicast);
  EXPECT_EQ(spec.feed_loss, 0.001);
  EXPECT_EQ(spec.faults.seed, 42);
  EXPECT_EQ(spec.faults.events.at(0).action, FaultAction::kPowerLoss);
  EXPECT_EQ(spec.sessions.at(0).username, "ALICE");

  const StrategySpec& twap = spec.strategies.at(0);
  EXPECT_EQ(twap.sim.clock, ClockMode::kVirtual);
  EXPECT_EQ(twap.live.clock, ClockMode::kWall);
  EXPECT_EQ(twap.sim.environment.report_delay.values.at(0), 50 * kMicrosecond);
  EXPECT_EQ(twap.live.environment.report_delay.values.at(0), kMillisecond);
  EXPECT_EQ(twap.live.environment.order_delay.kind, DelayDistribution::Kind::kLogUniform);
  EXPECT_EQ(twap.live.limits.throttle_rate, 100);
  EXPECT_EQ(twap.live.strategy.start_time, 43'200 * kSecond);
  EXPECT_EQ(twap.live.strategy.symbols.symbols.at(0).get_text(), "AAPL");
  EXPECT_EQ(twap.live.strategy.starting_positions.at(0).quantity, -100);
  EXPECT_EQ(twap.live.strategy.maker_fee, -2'950);

  const StrategySpec& quoter = spec.strategies.at(1);
  EXPECT_EQ(quoter.sim.strategy.name, "my_quoter");
  EXPECT_EQ(quoter.sim.strategy.build, fmt::format("my quoter-{:016x}.py", hash_bytes(to_bytes("pass"))));
  EXPECT_EQ(quoter.sim.strategy.start_time, 43'500 * kSecond);
  EXPECT_EQ(quoter.sim.environment.report_delay.values.at(0), 2 * kMillisecond);
  EXPECT_EQ(quoter.live.environment.clock_offset, -3 * kMicrosecond);
  EXPECT_EQ(quoter.limits.max_position_difference, 9);
  EXPECT_EQ(quoter.limits.max_pnl_difference, 2'900);
}

TEST_F(RunSpecTest, AppliesCommandLineOverrides) {
  const RunSpec spec = load_spec(kFullSpec, {.tape = "/other.itch", .seed = 7, .engines = 2, .strategies = {"twap"}});
  EXPECT_EQ(spec.tape_path, "/other.itch");
  EXPECT_EQ(spec.cluster.engines, 2);
  ASSERT_EQ(spec.strategies.size(), 1);
  EXPECT_EQ(spec.strategies[0].live.environment_seed, 7);
  EXPECT_EQ(spec.strategies[0].live.strategy.seed, 7);
  EXPECT_THROW(load_spec(kFullSpec, {.strategies = {"missing"}}), InputError);
}

TEST_F(RunSpecTest, ExpandsListsToTheirCartesianProduct) {
  const RunSpec spec = load_spec(
      kMinimalSpec +
      "symbols = [['A'], ['B', 'C']]\nseeds = [1, 2, 3]\nparameters = { quantity = [10, 20], side = 'sell' }");
  ASSERT_EQ(spec.strategies.size(), 12);
  const StrategyConfig& config = spec.strategies[10].live.strategy;
  EXPECT_EQ(config.name, "twap-B-C-quantity_20-seed_2");
  EXPECT_EQ(config.symbols.symbols.size(), 2);
  EXPECT_EQ(config.seed, 2);
  EXPECT_TRUE(config.parameters == (std::vector<Parameter>{{"quantity", 20}, {"side", "sell"}}));
}

TEST_F(RunSpecTest, ReadsDelaySamples) {
  const std::vector<Duration> expected = {25'500, 1'000'000};
  EXPECT_EQ(load_samples("1ms\n25.5us\n"), expected);
  EXPECT_EQ(load_samples("Gateway 3\n\nLatency (us)\r\n1000\r\n25.500000000000004\r\n"), expected);
  EXPECT_EQ(load_samples("id;Ack\n1;1\n2;\n3;0.0255\n", ", column = 'ack', unit = 'ms'"), expected);
  EXPECT_EQ(load_samples("latency_s\n2.55e-05\n0.001\n"), expected);
  EXPECT_THROW(load_samples("id,ack\n1,1ms\nTotal,1ms\n", ", column = 'ack'"), InputError);
  for (const char* content :
       {"latency\n25\n", "latency_us\n25,5\n", "latency_us\n", "0us\n", "61s\n", "1ms\nNaN\n", "1ms\n#DIV/0!\n"}) {
    EXPECT_THROW(load_samples(content), InputError) << content;
  }
  std::string content = "latency_ns\n";
  for (int sample = 1; sample <= 30'000; ++sample) content += std::to_string(sample) + "\n";
  const std::vector<Duration> quantiles = load_samples(content);
  ASSERT_EQ(quantiles.size(), 10'000);
  EXPECT_NEAR(quantiles[5'000], 15'000, 3);
  EXPECT_EQ(quantiles.back(), 30'000);
}

TEST_F(RunSpecTest, RefusesALeadingSampleThatIsNotADelay) {
  for (const std::string rows : {"NaN", "#N/A", "<1", "~5ms", "?", "ack\nfailed", "ack_us\n\nfailed"}) {
    EXPECT_THROW(load_samples(rows + "\n25\n", ", unit = 'us'"), InputError) << rows;
  }
  for (const std::string rows : {"ack", "sep=;\nack", "Gateway 3\n\nack", "Gateway 3\nLatency", "Gateway 3\nack_us"}) {
    EXPECT_EQ(load_samples(rows + "\n25\n", ", unit = 'us'"), std::vector<Duration>{25'000}) << rows;
  }
}

TEST_F(RunSpecTest, RefusesAUnitThatContradictsTheColumnName) {
  for (const std::string name : {"latency_ms", "latencyMs", "Delay (mS)", "ack in milliseconds"}) {
    EXPECT_EQ(load_samples(name + "\n2\n"), std::vector<Duration>{2'000'000}) << name;
    EXPECT_EQ(load_samples(name + "\n2\n", ", unit = 'ms'"), std::vector<Duration>{2'000'000}) << name;
    EXPECT_THROW(load_samples(name + "\n2\n", ", unit = 'us'"), InputError) << name;
    EXPECT_THROW(load_samples(name + "\n2\n", fmt::format(", unit = 'us', column = '{}'", name)), InputError) << name;
  }
}

TEST_F(RunSpecTest, NamesTheLineAndTheFix) {
  std::string long_list = "[0";
  for (int value = 1; value < 200; ++value) long_list += "," + std::to_string(value);
  long_list += "]";
  const std::pair<std::string, std::string> cases[] = {
      {"", ":1: the file needs the key 'tape'"},
      {"\nTape = 'day.itch'", ":2: unknown key 'Tape'; did you mean 'tape'?"},
      {"tape = 'missing.itch'", "missing.itch: No such file or directory"},
      {kTape, "the spec has no strategy"},
      {kTape + "[[strategies]]\ntype = 'twap'", ":2: unknown key 'strategies'; did you mean 'strategy'?"},
      {kTape + "[[strategy]]\ntype = 'marketmaker'", ":3: unknown type 'marketmaker'; did you mean 'market_maker'?"},
      {kMinimalSpec + "symbol = 'A'", ":4: unknown key 'symbol' in 'strategy'; did you mean 'symbols'?"},
      {kMinimalSpec + "python = 'my quoter.py'", ":4: 'python' conflicts with 'type'"},
      {kMinimalSpec + "starting_positions = { BRK.B = 100 }", ":4: a symbol with a dot needs quotes; write \"BRK.B\""},
      {"[[strategy]]\ntype = 'twap'\n" + kTape,
       ":3: 'tape' is a top-level key, but here it belongs to the table 'strategy'"},
      {"[[strategy]]\ntype = 'twap'\n[strategy.parameters]\n" + kTape, ":4: 'tape' is a top-level key"},
      {kMinimalSpec + "[wall]\nclock = 'wall'", ":5: 'clock' is a top-level key"},
      {kMinimalSpec + "name = 'a/b'", "try 'a_b'"},
      {kMinimalSpec + "symbols = ['A', 'a']", ":4: 'symbols' lists 'a' twice"},
      {kMinimalSpec + "symbols = ['A']\nstarting_positions.B = 1", ":5: 'starting_positions' has 'B'"},
      {kMinimalSpec + "starting_positions.A = 1\nstarting_prices.B = 1", ":5: 'starting_prices' has 'B'"},
      {kMinimalSpec + "starting_positions.A = 1\nstarting_prices.A = 1.00001", "must be a multiple of 0.0001"},
      {kMinimalSpec + "[[strategy]]\ntype = 'twap'", ":4: the strategy name 'twap' is already used"},
      {kMinimalSpec + "[environment]\nfeed_delay = 20", ":5: 'feed_delay' must be a duration with a unit"},
      {kMinimalSpec + "[environment]\nfeed_delay = 20us", "put text and durations in quotes"},
      {kMinimalSpec + "[environment]\norder_delay = '0us'", ":5: 'order_delay' must be from 1ns to 60s, not 0us"},
      {kMinimalSpec + "[environment]\nfeed_delay = {min='2ms', max='1ms'}", ":5: 'max' must be from 2ms"},
      {kMinimalSpec + "[environment]\nfeed_loss = nan", ":5: 'feed_loss' must be a number from 0 to 1"},
      {kMinimalSpec + "[[faults.event]]\naction = 'wipe_disk'\nnode = 'engine'", ":6: the action does not apply"},
      {kMinimalSpec + "seeds = " + long_list + "\nparameters.quantity = " + long_list, "limit of 10000 strategies"},
      {"a = " + std::string(100'000, '['), "exceeded maximum nested value depth"},
      {std::string(100'000, '.'), "limit of 1000 dots"},
      {std::string(5 << 20, ' '), "the limit is 4 MiB"},
  };
  for (const auto& [text, expected] : cases) {
    const std::string message = get_error(text);
    EXPECT_NE(message.find(expected), message.npos) << "expected: " << expected << "\nactual: " << message;
  }
}

TEST_F(RunSpecTest, RejectsMutatedSpecsWithALocation) {
  Random random(1);
  int rejection_count = 0;
  for (int index = 0; index < 2'000; ++index) {
    std::string text = kFullSpec;
    const std::string fragment = text.substr(random.draw_below(text.size()), 1 + index % 3);
    text.replace(random.draw_below(text.size()), index % 4, fragment);
    const std::string message = get_error(text);
    rejection_count += !message.empty();
    EXPECT_TRUE(message.empty() || message.starts_with((directory_ / "run.toml:").string())) << message;
  }
  EXPECT_GT(rejection_count, 1'000);
}

}  // namespace
}  // namespace lomond
