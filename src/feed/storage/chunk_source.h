// Blocking access to verified chunks, slice by slice.
#pragma once

#include "feed/storage/manifest.h"

namespace lomond {

// A partition whose messages cannot be obtained.
struct PartitionFailure {
  PartitionId partition = 0;
  std::string message;  // Names the MoldUDP64 session and the sequence range.
};

struct SliceChunks {
  ChunkArray chunks;
  std::vector<PartitionFailure> failures;
};

class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  // Advances to the next slice and returns its manifest, which is valid until the next call, or nullptr at the end.
  virtual const SliceManifest* read_manifest() = 0;
  // Returns the current slice's chunks of `partitions`, verified against the manifest. Call it once per slice. A
  // partition can join the set at any slice, but cannot return after it has left.
  virtual SliceChunks read_chunks(const PartitionSet& partitions) = 0;
};

}  // namespace lomond
