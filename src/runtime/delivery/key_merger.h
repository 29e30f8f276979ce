// Finds the tape order of several instruments' events by sorting their keys, a batch at a time.
#pragma once

#include <vector>

#include "book/slice.h"

namespace lomond {

// A batch stays in the cache until it is delivered, and is large enough to repay the visit to each stream.
constexpr std::size_t get_merge_batch_size(std::size_t stream_count) {
  return std::max<std::size_t>(1024, 16 * stream_count);
}

class KeyMerger {
 public:
  // Each stream keeps its own order, even if its keys decrease.
  void reset_streams(std::span<const EventStream> streams);
  // Returns an entry for each of the next events, valid until the next call. It is empty only if none remains.
  std::span<const std::uint64_t> merge_batch();
  // Above this index, an entry has its key's offset within the batch.
  static std::size_t get_stream_index(std::uint64_t entry) { return static_cast<Locate>(entry); }

 private:
  struct Stream {
    TapeKey next_key;
    const TapeKey* keys;
    const TapeKey* keys_end;
    std::size_t index;

    std::size_t get_size() const { return keys_end - keys; }
  };

  std::pair<TapeKey, TapeKey> select_key_range() const;
  std::span<std::uint64_t> gather_entries(TapeKey first_key, TapeKey end_key, std::uint64_t scale);
  void sort_entries(std::span<std::uint64_t> entries);

  std::vector<Stream> streams_;  // Those that have events left.
  std::vector<std::uint64_t> entries_;
  std::vector<std::uint64_t> scratch_;
};

}  // namespace lomond
