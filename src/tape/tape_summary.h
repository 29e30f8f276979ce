// Message counts and rates of a whole tape.
#pragma once

#include <map>

#include "io/file.h"
#include "lomond/types.h"

namespace lomond {

struct SymbolSummary {
  Symbol symbol;
  std::uint64_t message_count = 0;
};

// The earliest of the busiest intervals that start at a multiple of their length.
struct PeakInterval {
  Timestamp start_time = 0;
  std::uint64_t message_count = 0;
};

// Times treat a timestamp that goes backwards as the running maximum, as the sequencer does.
struct TapeSummary {
  std::uint64_t message_count = 0;
  std::uint64_t byte_count = 0;                  // Uncompressed.
  std::map<char, std::uint64_t> message_counts;  // By ITCH type.
  std::vector<SymbolSummary> symbols;            // One per stock locate that has an R, A or F message; busiest first.
  Timestamp first_timestamp = 0;
  Timestamp last_timestamp = 0;
  std::uint64_t raised_timestamp_count = 0;  // Of the messages whose timestamp is below an earlier one.
  Duration max_timestamp_regression = 0;
  std::map<char, Timestamp> system_events;  // The first occurrence of each event code.
  PeakInterval peak_second;
  PeakInterval peak_millisecond;
};

// Throws InputError like TapeReader.
TapeSummary summarize_tape(const Path& path);

}  // namespace lomond
