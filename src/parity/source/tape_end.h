// Where a run's tape ended, from its journalled feed.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

struct TapeEnd {
  std::optional<Timestamp> time;  // Of the last message that the run read.
  // Whether the tape has system event C. Unknown if the run stopped reading at [wall] end_time.
  std::optional<bool> is_complete;
  std::uint64_t raised_timestamp_count = 0;  // See SliceManifest.

  // Returns a sentence if the tape is known to be incomplete, and otherwise an empty string.
  std::string format_warning() const;
};

// `time` and is_complete are unknown if the feed is unfinished or unreadable.
TapeEnd read_tape_end(const RunArchive& archive);

}  // namespace lomond
