// Blocking access to verified chunks, slice by slice.
#pragma once

#include <functional>
#include <memory>

#include "feed/storage/chunk_codec.h"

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
  // Returns the current slice's selected messages, verified against the manifest. Call it once per slice. The chunk of
  // a partition that is not selected whole may have further instruments, and be grouped by instrument. A partition can
  // join the selection at any slice, but cannot return after it has left.
  virtual SliceChunks read_chunks(const ChunkSelection& selection) = 0;
};

// Opens a source whose slices are committed.
using ChunkSourceOpener = std::function<std::unique_ptr<ChunkSource>(SliceIndex first_slice)>;

// Lets a reader verify selected messages that it receives from elsewhere.
class DescribingChunkSource : public ChunkSource {
 public:
  // Describes the result of read_chunks, and replaces that call.
  virtual std::vector<SelectedChunkInfo> describe_chunks(const ChunkSelection& selection) = 0;
};

}  // namespace lomond
