#include <gtest/gtest.h>

#include "tests/simulation/journal/checked_relay.h"

namespace lomond::journal {
namespace {

TEST(ReplyOrderTest, ARoundOnASharedDiskAnswersItsMostUrgentSessionFirst) {
  SimulatedCluster cluster(1, true);
  cluster.simulator.run_for(200 * kMillisecond);
  SimulatedRouter router{{&cluster.clients.back()}};
  CheckedRelay relay(cluster.simulator, router);
  relay.grants_early_turns = false;
  std::map<Timestamp, std::vector<double>> slacks_by_time;
  relay.on_wakeup = [&](double slack) {
    if (slack < 0) slacks_by_time[cluster.simulator.get_time()].push_back(slack);
  };
  std::deque<StreamOracle> oracles;
  for (const double step_size : {1.2e-4, 1e-4, 1.6e-4, 1.1e-4}) {
    oracles.push_back({fmt::format("stream-{}", oracles.size())});
    relay.add_session(oracles.back(), {300, 100 * kMicrosecond, 0, step_size});
  }
  ASSERT_TRUE(cluster.simulator.run_until([&] { return relay.get_session_count() == 0; }, 60 * kSecond));
  std::size_t shared_round_count = 0;
  for (const auto& [time, slacks] : slacks_by_time) {
    EXPECT_TRUE(std::ranges::is_sorted(slacks)) << "time=" << time;
    shared_round_count += slacks.size() >= 3 ? 1 : 0;
  }
  EXPECT_GT(shared_round_count, 100);
}

}  // namespace
}  // namespace lomond::journal
