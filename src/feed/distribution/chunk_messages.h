// The protocol of a publisher's chunk cache, which runs over authenticated channels.
#pragma once

#include <variant>

#include "feed/moldudp64/feed_messages.h"

namespace lomond {

// The slice's manifest is committed.
struct ChunkRequest {
  SliceIndex slice_index = 0;
  PartitionMask partitions;           // A consumer will need the same ones in the following slices.
  PartitionMask nonempty_partitions;  // Those that have a chunk in the slice.
  bool is_from_publisher = false;
};

// It is answered once the manifest of first_slice is committed.
struct ManifestRequest {
  SliceIndex first_slice = 0;
};

using CacheRequest = std::variant<ChunkRequest, ManifestRequest>;

// A record of a partition's stream.
struct ChunkRecord {
  PartitionId partition = 0;
  std::uint64_t checksum = 0;  // From the publisher that read `bytes` from the journal.
  ByteSpan bytes;
};

// A consumer gets all records that it requested. A publisher gets all or none.
struct ChunkReply {
  SliceIndex slice_index = 0;
  std::vector<ChunkRecord> records;
};

// Consecutive manifests from the requested one; none if the publisher no longer holds it.
struct ManifestReply {
  std::vector<ByteSpan> records;
};

}  // namespace lomond
