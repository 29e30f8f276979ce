#include "roles/host/lag_policy.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace lomond {
namespace {

using StrategySet = std::set<std::uint32_t>;

// If more strategies than one in this many are about as busy as the busiest, they are the run's workload. The others
// would only take cores from them by running ahead.
constexpr std::size_t kStrategiesPerOutlier = 16;
constexpr std::size_t kMinGroupSize = 3;

bool holds_window(const SessionActivity& session) { return 8 * session.wait_count <= session.sample_count; }
bool is_mostly_waiting(const SessionActivity& session) { return 2 * session.wait_count >= session.sample_count; }
bool is_slow(const SessionActivity& session) {
  return holds_window(session) && 4 * session.call_count >= session.sample_count;
}

// Returns the strategies with a session that satisfies `predicate`.
StrategySet find_strategies(std::span<const SessionActivity> sessions,
                            const std::function<bool(const SessionActivity&)>& predicate) {
  StrategySet strategies;
  for (const SessionActivity& session : sessions) {
    if (predicate(session)) strategies.insert(session.strategy_index);
  }
  return strategies;
}

// Returns the strategies that hold the window, and those with over half their steps, which would hold it next. A replay
// has no steps, and holds the window while it waits for its stream.
StrategySet find_busiest_strategies(std::span<const SessionActivity> sessions) {
  std::uint64_t max_step_count = 0;
  for (const SessionActivity& session : sessions) {
    if (holds_window(session)) max_step_count = std::max(max_step_count, session.step_count);
  }
  return find_strategies(sessions, [&](const SessionActivity& session) {
    return holds_window(session) || (max_step_count > 0 && 2 * session.step_count > max_step_count);
  });
}

bool are_others_waiting(std::span<const SessionActivity> sessions, std::size_t strategy_count,
                        const StrategySet& lagging) {
  StrategySet running = find_strategies(sessions, std::not_fn(is_mostly_waiting));
  running.insert(lagging.begin(), lagging.end());
  const std::size_t waiting_count = strategy_count - running.size();
  return waiting_count > 0 && 2 * waiting_count >= strategy_count - lagging.size();
}

}  // namespace

StrategySet LagPolicy::select_stalled_traders(std::span<const SessionActivity> sessions) {
  std::map<std::uint32_t, int> previous_counts = std::exchange(stalled_period_counts_, {});
  StrategySet strategies;
  for (const SessionActivity& session : sessions) {
    if (!session.is_stalled_trader || !holds_window(session)) continue;
    const std::uint32_t index = session.strategy_index;
    stalled_period_counts_[index] = previous_counts[index] + 1;
    if (stalled_period_counts_[index] >= kMinStalledPeriodCount) strategies.insert(index);
  }
  return strategies;
}

StrategySet LagPolicy::select_strategies(std::span<const SessionActivity> sessions, bool is_peer_waiting,
                                         std::size_t host_count) {
  std::map<std::uint32_t, int> previous_counts = std::exchange(period_counts_, {});
  // No strategy of this host need be waiting for them.
  if (StrategySet stalled = select_stalled_traders(sessions); is_peer_waiting && !stalled.empty()) return stalled;
  const std::size_t strategy_count = find_strategies(sessions, [](const SessionActivity&) { return true; }).size();
  if (const StrategySet slow = find_strategies(sessions, is_slow); !slow.empty())
    return is_peer_waiting || are_others_waiting(sessions, strategy_count, slow) ? slow : StrategySet();

  StrategySet busiest = find_busiest_strategies(sessions);
  if (!are_others_waiting(sessions, strategy_count, busiest)) return {};
  const bool is_stalled = std::ranges::all_of(
      sessions, [](const SessionActivity& session) { return session.is_stalled_replay || !holds_window(session); });
  // Each other host probably has as many busy strategies. On many hosts, a slice can also outlast a period.
  const bool has_few_hosts = host_count < kMinGroupSize;
  const bool may_be_hung = is_stalled && (busiest.size() < kMinGroupSize || busiest.size() <= strategy_count * 3 / 4);
  if (has_few_hosts && (busiest.size() < kMinGroupSize || may_be_hung)) return busiest;
  if (!may_be_hung && busiest.size() > strategy_count / kStrategiesPerOutlier) return {};

  int max_period_count = 0;
  for (const std::uint32_t index : busiest) {
    period_counts_[index] = previous_counts[index] + 1;
    max_period_count = std::max(max_period_count, period_counts_[index]);
  }
  return max_period_count >= kMinGroupPeriodCount ? busiest : StrategySet();
}

}  // namespace lomond
