// The sink of a secondary instance, which computes the same records as a stream's writer.
#pragma once

#include "journal/journal_address.h"
#include "journal/store.h"

namespace lomond {

// It changes no record. wait_for_commit proposes the last one to this machine's replica, waits until the writer's is
// saved, and throws Error if that differs or the group has no such replica. The record before seal_stream is dropped.
std::unique_ptr<RecordSink> open_secondary_sink(JournalAddress address, std::string stream, std::uint64_t first_index);

}  // namespace lomond
