// Decides which strategies leave a window because the others wait for them. See journal/decisions/trailing-windows.md.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>

namespace lomond {

// Samples of one session during one period.
struct SessionActivity {
  std::uint32_t strategy_index = 0;
  std::uint32_t sample_count = 0;
  std::uint32_t wait_count = 0;    // Samples in which it waited for a slice or for slower sessions.
  std::uint32_t call_count = 0;    // Samples in which it was in one of the strategy's calls.
  std::uint64_t step_count = 0;    // Dependent steps.
  bool is_stalled_replay = false;  // A replay or check that released no slice, as when its stream's writer hangs.
  bool is_stalled_trader = false;  // Any other session that released no slice and made no step.
};

// One for each window.
class LagPolicy {
 public:
  // A burst in one instrument makes a group of its quoters the busiest for a period or two.
  static constexpr int kMinGroupPeriodCount = 5;
  // The failover of a gateway or a replica stalls sessions for a period or two.
  static constexpr int kMinStalledPeriodCount = 3;

  // Returns strategy indices. Call it for every period, without sessions if the window was not full. With
  // is_peer_waiting, sessions on other hosts also wait for this window. host_count is per path.
  std::set<std::uint32_t> select_strategies(std::span<const SessionActivity> sessions, bool is_peer_waiting,
                                            std::size_t host_count = 1);

 private:
  std::set<std::uint32_t> select_stalled_traders(std::span<const SessionActivity> sessions);

  std::map<std::uint32_t, int> stalled_period_counts_;  // By strategy: consecutive periods as a stalled trader.
  std::map<std::uint32_t, int> period_counts_;          // By strategy: consecutive periods in a lagging group.
};

}  // namespace lomond
