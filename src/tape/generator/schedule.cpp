#include "tape/generator/schedule.h"

#include "base/hash.h"

namespace lomond::generator {
namespace {

constexpr double kRepeatProbability = 0.25;  // The instrument is that of the previous message.
constexpr double kRecentProbability = 0.30;  // It is that of one of the last kRecentMessageCount messages.
constexpr std::size_t kRecentMessageCount = 64;
constexpr double kSweepProbability = 0.0085;
constexpr double kSweepContinuationProbability = 0.55;
constexpr double kImbalanceProbability = 0.17;
constexpr double kTimestampTieProbability = 0.02;

// Copying a recent instrument clusters its activity in time and leaves its expected share unchanged.
Rank draw_rank(const DayPlan& plan, const Segment& segment, std::span<const Slot> earlier_flow, Random& random) {
  const double choice = random.draw_fraction();
  if (choice < kRepeatProbability + kRecentProbability) {
    const std::size_t distance = choice < kRepeatProbability ? 1 : 1 + random.draw_below(kRecentMessageCount);
    if (distance <= earlier_flow.size()) return earlier_flow[earlier_flow.size() - distance].instruction.rank;
  }
  if (segment.leader && random.draw_boolean(segment.leader->share)) return segment.leader->rank;
  const std::span weights(plan.cumulative_weights.data(), segment.listed_count);
  return static_cast<Rank>(std::ranges::lower_bound(weights, random.draw_fraction() * weights.back()) -
                           weights.begin());
}

Instruction draw_instruction(const Segment& segment, Rank rank, Random& random) {
  if (random.draw_boolean(kSweepProbability)) return {rank, Action::kSweepStart};
  if (segment.imbalance_cross_type && random.draw_boolean(kImbalanceProbability)) {
    return {rank, Action::kImbalance, *segment.imbalance_cross_type};
  }
  return {rank, segment.flow_action};
}

void assign_timestamps(const Segment& segment, std::span<Slot> slots, Random& random) {
  std::int64_t total_weight = 0;
  for (Slot& slot : slots) {
    slot.timestamp = total_weight;
    const bool is_continued = slot.is_sweep_continued || slot.instruction.action == Action::kCrossExecution;
    if (is_continued || random.draw_boolean(kTimestampTieProbability)) continue;
    const auto root = static_cast<std::int64_t>(1 + random.draw_below(256));
    total_weight += root * root * root;
  }
  const double scale =
      static_cast<double>(segment.end_time - segment.start_time) / static_cast<double>(total_weight + 1);
  for (Slot& slot : slots) {
    slot.timestamp = segment.start_time + static_cast<Duration>(static_cast<double>(slot.timestamp) * scale);
  }
}

}  // namespace

std::vector<Slot> schedule_segment(const DayPlan& plan, const Segment& segment) {
  Random random(segment.seed);
  std::vector<Slot> slots(segment.message_count);
  const std::size_t script_size = segment.script.size();
  for (std::size_t index = 0; index < slots.size(); ++index) {
    Slot& slot = slots[index];
    slot.message_index = segment.first_message_index + index;
    if (index < script_size) {
      slot.instruction = segment.script[index];
    } else if (index > 0 && slots[index - 1].is_sweep_continued) {
      slot.instruction = {slots[index - 1].instruction.rank, Action::kSweepContinuation};
    } else {
      const Rank rank = draw_rank(plan, segment, std::span(slots).subspan(script_size, index - script_size), random);
      slot.instruction = draw_instruction(segment, rank, random);
    }
    if (slot.instruction.action == Action::kSweepStart || slot.instruction.action == Action::kSweepContinuation) {
      slot.is_sweep_continued = random.draw_boolean(kSweepContinuationProbability);
    }
  }
  assign_timestamps(segment, slots, random);
  return slots;
}

}  // namespace lomond::generator
