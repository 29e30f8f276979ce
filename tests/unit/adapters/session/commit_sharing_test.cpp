// Which reports of a session share a commit.
#include <gtest/gtest.h>

#include "adapters/drivers/order_loop.h"
#include "adapters/session/local_venue.h"
#include "base/counters.h"
#include "tests/support/memory_slice_source.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

using Lines = std::vector<std::string>;
using TimedActions = std::map<Timestamp, std::function<void(StrategyContext&)>>;

// Runs the action for the time of each trade and report, and logs each report with the commits since the previous one.
class CommitLogger final : public Strategy {
 public:
  CommitLogger(const TimedActions& actions, Lines& lines) : actions_(actions), lines_(lines) {}

  void on_trade(StrategyContext& context, const MarketEvent& /*event*/) override { run_action(context); }

  void on_order_event(StrategyContext& context, const OrderEvent& event) override {
    const std::uint64_t commit_count = get_counter("dependent_commits");
    const std::uint64_t new_count = commit_count - std::exchange(commit_count_, commit_count);
    if (event.type == ReportType::kAccepted || event.type == ReportType::kFilled) {
      lines_.push_back(fmt::format("{} {} #{}, {} commits", context.get_time(),
                                   event.type == ReportType::kFilled ? "filled" : "accepted", event.client_order_id,
                                   new_count));
    }
    run_action(context);
  }

 private:
  void run_action(StrategyContext& context) const {
    if (const auto action = actions_.find(context.get_time()); action != actions_.end()) action->second(context);
  }

  const TimedActions& actions_;
  Lines& lines_;
  std::uint64_t commit_count_ = 0;
};

struct CountingVenue final : VenueLink {
  CountingVenue(const SessionConfig& config, SliceSource& slices) : venue(config, slices) {}

  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override {
    ++exchange_count;
    return venue.exchange_orders(request);
  }

  LocalVenue venue;
  int exchange_count = 0;
};

// An order takes 1 ns to the venue, and a report 10 ns back. The parameter selects a local venue, as on `live`.
class CommitSharingTest : public testing::TestWithParam<bool> {
 protected:
  static void submit_bid(StrategyContext& context, Price price) {
    context.submit_order({0, Side::kBuy, price, 1, kSystemHours});
  }

  // `trades` has the price at each time.
  Lines run_actions(const std::map<Timestamp, std::uint32_t>& trades, const TimedActions& actions) {
    const Symbol symbol("S");
    Bytes tape;
    itch::append_stock_directory(tape, 0, 1, symbol);
    for (const auto& [time, price] : trades) itch::append_trade(tape, time << 16, 1, 1, symbol, price, 1);
    itch::append_system_event(tape, TapeKey{1000} << 16, itch::kEndOfMessages);
    MemorySliceSource slices(tape, 1000);
    const SessionConfig config{
        .strategy = {.name = "logger", .symbols = {.is_all = true}},
        .environment = {DelayDistribution::make_constant(1), DelayDistribution::make_constant(10),
                        DelayDistribution::make_constant(0)}};
    CountingVenue gateway(config, slices);
    LocalVenue local_venue(config, slices);
    OrderLoop loop(config, gateway);
    if (GetParam()) loop.set_local_venue(local_venue);
    Lines lines;
    MemoryStore store;
    CallMonitor monitor;
    const SessionSetup setup{{config}, "logger", [&] { return std::make_unique<CommitLogger>(actions, lines); }};
    EXPECT_FALSE(run_session(setup, store, slices, loop, monitor).halt);
    exchange_count_ = gateway.exchange_count;
    return lines;
  }

  int exchange_count_ = 0;
};

TEST_P(CommitSharingTest, AnOrderKeepsTheForecastReportsBeforeItsArrival) {
  const auto submit_low_bid = [](StrategyContext& context) { submit_bid(context, 100); };
  EXPECT_EQ(run_actions({{100, 900}, {150, 500}, {155, 900}},
                        {{100, [](StrategyContext& context) { submit_bid(context, 500); }},
                         {155, submit_low_bid},
                         {160, submit_low_bid}}),
            Lines({"111 accepted #1, 1 commits", "160 filled #1, 0 commits", "166 accepted #2, 1 commits",
                   "171 accepted #3, 0 commits"}));
}

TEST_P(CommitSharingTest, AnOrderVoidsTheForecastReportsAfterItsArrival) {
  EXPECT_EQ(run_actions({{100, 900}, {148, 900}, {150, 500}},
                        {{100, [](StrategyContext& context) { submit_bid(context, 500); }},
                         {148, [](StrategyContext& context) { submit_bid(context, 600); }}}),
            Lines({"111 accepted #1, 1 commits", "159 accepted #2, 1 commits", "160 filled #2, 0 commits"}));
}

// The cancel crosses a fill, so it gets no report.
TEST_P(CommitSharingTest, AnOrderWithoutAReportNeedsNoCommit) {
  const std::map<Timestamp, std::uint32_t> trades{{100, 900}, {150, 500}, {155, 900}, {200, 900}, {250, 400}};
  const auto submit_two_bids = [](StrategyContext& context) {
    for (const Price price : {500, 400}) submit_bid(context, price);
  };
  TimedActions actions{{100, submit_two_bids}, {155, [](StrategyContext& context) { context.cancel_order(1); }}};
  EXPECT_EQ(run_actions(trades, actions), Lines({"111 accepted #1, 1 commits", "111 accepted #2, 0 commits",
                                                 "160 filled #1, 0 commits", "260 filled #2, 1 commits"}));
  actions[200] = [](StrategyContext& context) { submit_bid(context, 100); };
  EXPECT_EQ(run_actions(trades, actions),
            Lines({"111 accepted #1, 1 commits", "111 accepted #2, 0 commits", "160 filled #1, 0 commits",
                   "211 accepted #3, 1 commits", "260 filled #2, 0 commits"}));
}

TEST_P(CommitSharingTest, ACancelOfAFilledOrderNeedsNoExchange) {
  const std::map<Timestamp, std::uint32_t> trades{{100, 900}, {150, 500}, {155, 900}, {200, 900}};
  TimedActions actions{{100, [](StrategyContext& context) { submit_bid(context, 500); }},
                       {200, [](StrategyContext& context) { submit_bid(context, 100); }}};
  const Lines expected_lines = run_actions(trades, actions);
  const int expected_count = exchange_count_;
  actions[155] = [](StrategyContext& context) { EXPECT_TRUE(context.cancel_order(1)); };
  EXPECT_EQ(run_actions(trades, actions), expected_lines);
  EXPECT_EQ(exchange_count_, expected_count);
}

// The cancel leaves the order's size as it is, which only the venue knows.
TEST_P(CommitSharingTest, AForecastCommitsOnlyIfItsReportIsDelivered) {
  const std::map<Timestamp, std::uint32_t> trades{{100, 900}, {155, 900}, {200, 900}, {250, 500}};
  TimedActions actions{{100, [](StrategyContext& context) { submit_bid(context, 500); }},
                       {155, [](StrategyContext& context) { context.reduce_order(1, 1); }}};
  EXPECT_EQ(run_actions(trades, actions), Lines({"111 accepted #1, 1 commits", "260 filled #1, 1 commits"}));
  actions[200] = [](StrategyContext& context) { submit_bid(context, 100); };
  EXPECT_EQ(run_actions(trades, actions),
            Lines({"111 accepted #1, 1 commits", "211 accepted #2, 1 commits", "260 filled #1, 0 commits"}));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutLocalVenue, CommitSharingTest, testing::Bool());

}  // namespace
}  // namespace lomond
