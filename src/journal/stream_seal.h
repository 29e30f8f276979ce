// Finds a stream's seal without reading its records.
#pragma once

#include "journal/store.h"

namespace lomond {

inline constexpr std::uint64_t kIndexAfterAllRecords = INT64_MAX;

inline bool is_stream_sealed(JournalStore& store, const std::string& stream) {
  const auto source = store.open_source(stream, kIndexAfterAllRecords, ReadMode::kCommitted);
  source->read_record();
  return source->is_sealed();
}

inline void wait_for_seal(JournalStore& store, const std::string& stream) {
  store.open_source(stream, kIndexAfterAllRecords, ReadMode::kFollowInBatches)->read_record();
}

}  // namespace lomond
