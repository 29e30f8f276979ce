// Merges without a sort. An event's rank is its index in the tape order of its slice. A host sorts the slice once, and
// each of its workers then only marks the ranks of its own events in a bitmap.
#pragma once

#include <vector>

#include "book/slice.h"

namespace lomond {

// With fewer sessions, few events have enough readers to repay a sort of the whole slice.
inline constexpr std::size_t kMinRankingSessionCount = 32;

// Writes the ranks into the slice's images, which must be writable and not yet published.
void rank_events(const SliceView& slice);

class RankMerger {
 public:
  // Returns false if a stream has no ranks, or if the events are too sparse for a bitmap.
  bool reset_streams(std::span<const EventStream> streams);
  // Returns the size of the next batch, which is 0 only if no event remains. write_batch must follow.
  std::size_t select_batch();
  void write_batch(const MarketEvent** events);

 private:
  struct Stream {
    const std::uint32_t* ranks;
    const std::uint32_t* batch_end;
    const MarketEvent* events;
  };

  std::vector<Stream> streams_;
  std::vector<std::uint64_t> bitmap_;         // Of the ranks from first_rank_ on.
  std::vector<std::uint32_t> prefix_counts_;  // The set bits before each word.
  std::size_t first_rank_ = 0;
  std::size_t end_rank_ = 0;
  std::size_t remaining_count_ = 0;
};

}  // namespace lomond
