// The numbers with which writers fence each other, and with which a replica's processes succeed each other.
//
// The high bits are the process's *assignment*, which the controller raises whenever it gives the work to another
// process group. The low bits order the processes of one assignment, which share a machine. A process may outbid its
// own assignment and earlier ones, but never a later one.
#pragma once

#include <cstdint>

#include "lomond/types.h"

namespace lomond {

// 0 is a process without a controller, and any process of a release before assignments.
using AssignmentNumber = std::uint32_t;

struct WriterAssignment {
  AssignmentNumber number = 0;
  Timestamp start_time = 0;  // When this machine learned of it, on the monotonic clock.
};

// Both apply to the whole process. Call them before it opens a journal.
void set_writer_assignment(WriterAssignment assignment);
// `handler` is called on any thread that finds a later assignment in the journal.
void set_superseded_handler(void (*handler)());

namespace journal {

// Numbers of assignment 0 are nanoseconds since 1970, which stay below this until the year 2116.
inline constexpr std::uint64_t kFirstAssignedEpoch = std::uint64_t{1} << 62;
inline constexpr int kAttemptBitCount = 30;

constexpr std::uint64_t get_first_epoch_number(AssignmentNumber assignment) {
  return kFirstAssignedEpoch + (std::uint64_t{assignment} << kAttemptBitCount);
}

constexpr bool has_later_assignment(std::uint64_t epoch_number, std::uint64_t other_number) {
  return epoch_number >= kFirstAssignedEpoch && epoch_number >> kAttemptBitCount > other_number >> kAttemptBitCount;
}

// Returns the number of a new writer or replica. Its low bits come from a clock, which only saves retries.
std::uint64_t choose_epoch_number();
void report_later_assignment();

}  // namespace journal
}  // namespace lomond
