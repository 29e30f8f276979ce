#pragma once

#include "base/hash.h"

namespace lomond {

// Identifies the first records of a stream.
struct RecordDigest {
  std::uint64_t record_count = 0;
  std::uint64_t hash = 0;

  void add_record(ByteSpan record) {
    ++record_count;
    hash = hash_bytes(record, hash);
  }

  bool operator==(const RecordDigest&) const = default;
};

}  // namespace lomond
