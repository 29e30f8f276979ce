// How far a session has come, from the end of its stream alone.
#pragma once

#include "book/slice.h"
#include "journal/store.h"

namespace lomond {

// Both are lower bounds. They hold for every later process of the session, unless the journal loses records.
struct CommittedPosition {
  SliceIndex venue_slice = 0;  // The venue matches no order in an earlier slice.
  Timestamp feed_time = 0;     // The feed messages with earlier timestamps have been delivered.
};

// Reads about the last 3 to 6% of `stream`, and does not fence its writer. A bound that those records lack is 0, and so
// are both if the stream is damaged.
CommittedPosition read_committed_position(JournalStore& store, const std::string& stream);

}  // namespace lomond
