// Decides which strategies leave a window because the others wait for them. See journal/trailing-windows.md.
#pragma once

#include <cstdint>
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
};

// Returns strategy indices. With is_peer_waiting, sessions on other hosts also wait for this window.
std::set<std::uint32_t> select_lagging_strategies(std::span<const SessionActivity> sessions, bool is_peer_waiting);

}  // namespace lomond
