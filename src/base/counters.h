// Process-wide named counters. Nodes report them to the coordinator, and the run sums them by name.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

namespace lomond {

using Counter = std::atomic<std::uint64_t>;

struct CounterValue {
  std::string name;
  std::uint64_t value = 0;
};

// Returns the counter with this name, which lives as long as the process. Hot paths keep the reference.
Counter& get_counter(const std::string& name);

// Returns all counters in name order.
std::vector<CounterValue> read_counters();

}  // namespace lomond
