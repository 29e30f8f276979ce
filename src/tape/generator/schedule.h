// Decides which instrument sends each message of a segment, and when, without reading any book.
#pragma once

#include "tape/generator/day_plan.h"

namespace lomond::generator {

struct Slot {
  Instruction instruction;
  bool is_sweep_continued = false;  // The next slot belongs to the same marketable order.
  Timestamp timestamp = 0;
  std::uint64_t message_index = 0;
};

// Returns segment.message_count slots in tape order. The first has the timestamp segment.start_time.
std::vector<Slot> schedule_segment(const DayPlan& plan, const Segment& segment);

}  // namespace lomond::generator
