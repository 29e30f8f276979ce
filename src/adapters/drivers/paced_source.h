// Reads a stream that another worker is still writing.
#pragma once

#include "journal/store.h"

namespace lomond {

// With ReadMode::kFollow, the source pauses whenever it has caught up with the writer.
std::unique_ptr<RecordSource> open_paced_source(JournalStore& store, const std::string& stream,
                                                std::uint64_t first_index, ReadMode mode);

}  // namespace lomond
