// The protocol of a publisher's chunk cache, which runs over authenticated channels.
#pragma once

#include <variant>

#include "base/hash.h"
#include "feed/storage/chunk_selection.h"

namespace lomond {

enum class ChunkRequestKind : std::uint8_t {
  kMessages,
  kHashes,      // From a live host, which gets the messages as packets.
  kForwarding,  // From another publisher.
};

// The slice's manifest is committed.
struct ChunkRequest {
  SliceIndex slice_index = 0;
  ChunkSelection selection;           // A consumer will need the same in the following slices.
  PartitionMask nonempty_partitions;  // Those that have a chunk in the slice.
  ChunkRequestKind kind = ChunkRequestKind::kMessages;
};

// It is answered once the manifest of first_slice is committed.
struct ManifestRequest {
  SliceIndex first_slice = 0;
  bool is_forwarding = false;  // From another publisher, which also gets a pending reply after kParentNoticePeriod.
};

using CacheRequest = std::variant<ChunkRequest, ManifestRequest>;

// A record of a partition's stream, or the result of filter_record.
struct ChunkRecord {
  PartitionId partition = 0;
  ByteSpan bytes;
};

// A consumer gets all that it requested. A publisher gets all or nothing.
struct ChunkReply {
  SliceIndex slice_index = 0;
  std::vector<ChunkRecord> records;
  // The remaining members are set only for another publisher, which decodes nothing.
  ChunkSelection selection;
  std::uint64_t checksum = 0;
  bool is_pending = false;  // Only a notice that the request is waiting, at a publisher that is alive.

  std::uint64_t compute_checksum() const {
    std::uint64_t hash = hash_bytes(encode_value(slice_index, selection));
    for (const ChunkRecord& record : records) hash = hash_bytes(record.bytes, hash + record.partition);
    return hash;
  }
};

// Consecutive manifests from the requested one; none if the publisher no longer holds it.
struct ManifestReply {
  std::vector<ByteSpan> records;
  // The remaining members are set only for another publisher.
  bool is_pending = false;  // The manifest is not here yet.
  std::uint64_t checksum = 0;

  std::uint64_t compute_checksum() const {
    std::uint64_t hash = is_pending ? 1 : 0;
    for (const ByteSpan record : records) hash = hash_bytes(record, hash);
    return hash;
  }
};

}  // namespace lomond
