#include "io/scheduler/session_spreader.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lomond {

SessionSpreader::CoreLoad* SessionSpreader::find_home_load(TaskIndex index) {
  const int core = table_.slots[index].home_core;
  const auto load = std::ranges::lower_bound(loads_, core, {}, &CoreLoad::core);
  return load != loads_.end() && load->core == core ? &*load : nullptr;
}

void SessionSpreader::spread_sessions(std::span<const TaskIndex> critical, std::span<const TaskIndex> urgent) {
  loads_.clear();
  for (int first_core = 0; const std::atomic<std::uint64_t>& word : table_.session_cores) {
    for (std::uint64_t bits = word; bits != 0; bits &= bits - 1) loads_.push_back({first_core + std::countr_zero(bits)});
    first_core += 64;
  }
  if (loads_.empty()) return;
  for (const TaskIndex index : urgent) {
    if (CoreLoad* load = find_home_load(index)) ++load->urgent_count;
  }
  const std::size_t max_count = (critical.size() + loads_.size() - 1) / loads_.size();
  displaced_sessions_.clear();
  for (const TaskIndex index : critical) {
    if (CoreLoad* load = find_home_load(index); load != nullptr && load->critical_count < max_count) {
      ++load->critical_count;
    } else {
      displaced_sessions_.push_back(index);
    }
  }
  for (const TaskIndex index : displaced_sessions_) {
    CoreLoad& load = *std::ranges::min_element(
        loads_, {}, [](const CoreLoad& other) { return std::pair(other.critical_count, other.urgent_count); });
    ++load.critical_count;
    table_.slots[index].home_core = load.core;
    table_.newest_sessions[load.core] = index;
  }
}

}  // namespace lomond
