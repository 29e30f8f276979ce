#include "cluster/agent/meters/pace_meter.h"

#include <cmath>
#include <utility>

#include "io/scheduler/stage.h"

namespace lomond {
namespace {
constexpr Duration kMaxStallDuration = 3 * kSecond;
}  // namespace

void PaceMeter::add_status(NodeIndex host, const std::vector<SessionMode>& modes, const NodeStatus& status,
                           Timestamp now) {
  for (std::size_t index = 0; index < std::min(modes.size(), status.session_positions.size()); ++index) {
    const ReportedPosition position = status.session_positions[index];
    if (!position || std::isinf(*position) ||
        (modes[index] != SessionMode::kRun && modes[index] != SessionMode::kPause)) {
      positions_.erase({host, index});
    } else if (Position& known = positions_[{host, index}]; known.change_time == 0 || known.value != *position) {
      known = {*position, now};
    }
  }
}

std::optional<double> PaceMeter::find_slowest_position(Timestamp now) {
  std::optional<double> slowest;
  for (const auto& [key, position] : positions_) {
    if (now - position.change_time <= kMaxStallDuration)
      slowest = std::min(position.value, slowest.value_or(position.value));
  }
  return slowest;
}

void PaceMeter::update_table(PacingTable& table, MachinePace pace, double core_count, Duration busy_time,
                             Timestamp now) {
  const auto interval = static_cast<double>(std::max<Duration>(now - std::exchange(update_time_, now), 1));
  const Duration paced_time = table.paced_cpu_time;
  const double busy_cores = static_cast<double>(busy_time - std::exchange(busy_time_, busy_time)) / interval;
  const double paced_cores = static_cast<double>(paced_time - std::exchange(paced_cpu_time_, paced_time)) / interval;
  // A larger machine reserves cores for the steps instead.
  const bool is_pacing = pace.must_pace_books && core_count < kMinScheduledCoreCount;
  table.ahead_position = pace.ahead_position;
  table.paced_core_count = is_pacing ? compute_paced_core_count(core_count, busy_cores, paced_cores) : 0;
}

}  // namespace lomond
