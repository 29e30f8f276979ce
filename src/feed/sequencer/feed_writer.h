// Writes the feed's streams so that a manifest never commits before the records that it describes.
#pragma once

#include <map>

#include "feed/storage/manifest.h"
#include "journal/store.h"

namespace lomond {

// Holds records from encode_chunk, for the entries of manifest.chunks and manifest.checkpoint.
struct EncodedSlice {
  SliceManifest manifest;
  ChunkArray chunk_records;
  ChunkArray snapshot_records;
};

// Returns the hash that write_tape_hash has stored, or nullopt if it has not been called for this feed.
std::optional<std::uint64_t> read_journalled_tape_hash(JournalStore& store);

// Returns whether every stream of the feed is sealed. With a mode that follows, it waits until they are. The manifests
// are sealed last, but a group that is rebuilt can lose the end of any stream.
bool check_feed_seals(JournalStore& store, ReadMode mode);

// Writing is idempotent: a record that an earlier writer committed is compared instead of appended.
class FeedWriter {
 public:
  // Fences earlier writers of the manifests.
  explicit FeedWriter(JournalStore& store);

  // Returns the number of slices that earlier writers committed, up to the first that has lost a record. Any thread may
  // call it.
  SliceIndex get_inherited_slice_count() const { return inherited_slice_count_; }
  // Stores the hash of the bytes that were read, if the feed has none. Returns whether it equals the stored one.
  [[nodiscard]] bool write_tape_hash(std::uint64_t hash);
  // Returns false if the slice differs from what is journalled. An inherited slice needs only its manifest.
  [[nodiscard]] bool write_slice(const EncodedSlice& slice);
  // As write_slice, but readers get the slice only after commit_slices, so that several slices share their waits.
  [[nodiscard]] bool append_slice(const EncodedSlice& slice);
  void commit_slices();
  // Seals every stream, the manifests last. `catalog` is complete.
  void seal_feed(const Catalog& catalog);

 private:
  using RecordComparator = bool (*)(ByteSpan stored_record, ByteSpan record);

  SliceIndex count_intact_slices();
  RecordSink& get_sink(const std::string& stream);
  // Without are_equal, it trusts a stored record.
  bool write_record(const std::string& stream, std::uint64_t index, ByteSpan record, RecordComparator are_equal);

  JournalStore& store_;
  std::map<std::string, std::unique_ptr<RecordSink>> sinks_;
  std::vector<Bytes> unwritten_manifests_;  // Their slices' other records may be uncommitted.
  const SliceIndex inherited_manifest_count_;
  const SliceIndex inherited_slice_count_;
};

}  // namespace lomond
