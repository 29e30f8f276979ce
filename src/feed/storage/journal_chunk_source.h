// Reads the feed from the journal.
#pragma once

#include "feed/storage/chunk_source.h"
#include "feed/storage/chunk_tasks.h"
#include "journal/store.h"

namespace lomond {

inline constexpr char kManifestStream[] = "feed/manifests";
inline constexpr char kCheckpointStream[] = "feed/checkpoints";

std::string get_chunk_stream(PartitionId partition);

// Decodes the selected messages of the chunks `infos` of slice `index`. Throws Error unless they match their hashes.
ChunkArray decode_slice_records(SliceIndex index, const std::vector<ChunkInfo>& infos, const ChunkViews& records,
                                const ChunkSelection& selection, std::size_t thread_count);

// Returns the catalog of the first slice_count slices. Throws Error if the feed ends earlier.
Catalog read_catalog(JournalStore& store, ReadMode mode, SliceIndex slice_count);
// Adds the manifests below slice_count that `catalog` lacks. Throws likewise.
void extend_catalog(Catalog& catalog, JournalStore& store, ReadMode mode, SliceIndex slice_count);

// Reports no failures: a damaged chunk throws Error. So does a missing one, except that a running cluster waits for it.
class JournalChunkSource final : public ChunkSource {
 public:
  // With ReadMode::kCommitted, an unfinished feed ends without a last slice. thread_count is for decompression.
  JournalChunkSource(JournalStore& store, ReadMode mode, SliceIndex first_slice = 0, std::size_t thread_count = 1);

  const SliceManifest* read_manifest() override;
  // Like read_manifest, but throws Error at the end.
  const SliceManifest& require_manifest();
  SliceChunks read_chunks(const ChunkSelection& selection) override;
  // Returns the selected messages of the snapshot chunks in the current slice's checkpoint.
  ChunkArray read_checkpoint(const ChunkSelection& selection);

 private:
  struct ChunkStream {
    std::unique_ptr<RecordSource> source;
    SliceIndex next_index = 0;
  };

  void open_chunk_stream(PartitionId partition);
  ByteSpan read_chunk_record(PartitionId partition);

  JournalStore& store_;
  ReadMode mode_;
  SliceIndex next_slice_;
  std::size_t thread_count_;
  std::unique_ptr<RecordSource> manifest_source_;
  SliceManifest manifest_;
  std::array<ChunkStream, kPartitionCount> streams_;
};

}  // namespace lomond
