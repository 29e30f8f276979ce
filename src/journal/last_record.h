#pragma once

#include "journal/store.h"

namespace lomond {

// Requires that `sink` writes `stream`, and that its last record is committed.
inline Bytes read_last_record(JournalStore& store, const std::string& stream, const RecordSink& sink) {
  const auto source = store.open_source(stream, sink.get_record_count() - 1, ReadMode::kCommitted);
  const auto record = source->read_record();
  LOMOND_CHECK(record, "stream {} lacks its record {}", stream, sink.get_record_count() - 1);
  return {record->begin(), record->end()};
}

}  // namespace lomond
