// Read access to a run, from its output directory or from a bundle.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "feed/storage/manifest.h"
#include "parity/stored_run/earlier_rules.h"
#include "parity/stored_run/record_cache.h"
#include "spec/run_archive.h"
#include "spec/strategy_selection.h"

namespace lomond {

inline constexpr std::array kPathNames{"sim", "live", "replay"};
// What the real venue did, in the run of `lomond import`. Its `sim` has the same orders.
inline constexpr const char* kProductionPath = "production";
// The checks that a run stores if its environments differ. The `replay` path is the replay of `live`.
inline constexpr std::array kCheckPathNames{"replay-sim", "audit-sim", "audit-live"};

struct RunLocation {
  Path path;  // Of the output directory or the bundle.
  Path builds_directory;
  bool is_journal_remote = false;
  bool is_feed_checked_by_caller = false;  // is_feed_sealed then reads nothing.
  std::optional<std::uint64_t> tape_hash;  // That of run.bin. A bundle has none.
};

// A bundle stores it; see bundle_schema.h.
struct RunContents {
  std::vector<std::string> paths;
  std::vector<std::string> strategy_names;  // Sorted.
  std::vector<Annotation> annotations;      // In time order.
  Duration callback_timeout = 0;
  std::uint64_t program_hash = 0;  // Of the build that wrote the run.
  RuleVersions rules;
  std::uint32_t strategy_memory_mib = ClusterShape().strategy_memory_mib;
  bool has_mixed_builds = false;  // See RunRecord.
};

// Any thread may call any member.
class RunReader {
 public:
  RunReader(RunContents contents, RunLocation location, RunArchive::StoreOpener open_store);
  explicit RunReader(const RunArchive& archive);

  const RunContents& get_contents() const { return contents_; }
  const RunLocation& get_location() const { return location_; }
  const BaseNames& get_base_names() const { return base_names_; }
  bool is_from_this_build() const {
    return contents_.program_hash == get_program_hash() && !contents_.has_mixed_builds;
  }
  bool has_strategy(const std::string& name) const {
    return std::ranges::binary_search(contents_.strategy_names, name);
  }

  // Whether exports have a column for text tokens, even if no session has started.
  bool has_text_tokens() const { return contents_.paths == std::vector<std::string>{"live"} || is_imported(); }
  bool is_imported() const { return std::ranges::count(contents_.paths, kProductionPath) > 0; }

  // The calling thread's store. It reads through a cache that all threads share.
  JournalStore& get_store() const;
  // Returns a store without that cache, for one pass over whole streams. It can move between threads, and is reused
  // after its release. The reader outlives it.
  std::shared_ptr<JournalStore> lease_store() const;
  // As lease_store, but through the cache, which keeps the start of each stream for later readers.
  std::unique_ptr<JournalStore> lease_cached_store() const { return cache_.wrap_store(lease_store()); }
  std::unique_ptr<JournalStore> open_store() const { return open_store_(); }
  // The result belongs to the calling thread.
  std::unique_ptr<SliceSource> open_slices(const SymbolSelection& selection, bool has_book_index = false) const;
  // Reads the feed of these symbols to its end, each stream only once. Throws Error if it is damaged, and as
  // check_tape_hash.
  bool is_feed_sealed(const SymbolSelection& selection) const;
  // Both read the manifests only once, and throw Error if they are damaged.
  const Catalog& get_catalog() const;
  // Returns a catalog that reaches `time`. Throws Error if the manifests are damaged or end before it.
  std::shared_ptr<const Catalog> read_catalog_until(Timestamp time) const;
  // Covers the content and the boundaries of all slices.
  std::uint64_t get_feed_digest() const;
  // As read_journalled_tape_hash, but a hash that was found is not read again.
  std::optional<std::uint64_t> read_tape_hash() const;
  // Throws Error if the sequencer read another tape than run.bin names. Earlier releases journalled no hash.
  void check_tape_hash() const;

 private:
  struct FeedVerification {
    std::once_flag once;
    std::atomic<bool> is_started = false;
    bool is_sealed = false;
    std::string error;
  };

  // Returns when `check` has its result.
  void read_feed_stream(FeedVerification& check, const std::string& stream) const;
  // Returns whether the stream is sealed. Throws Error if it is damaged.
  bool check_feed_stream(FeedVerification& check, const std::string& stream) const;
  void add_manifest(const SliceManifest& manifest) const;

  RunContents contents_;
  BaseNames base_names_;
  RunLocation location_;
  RunArchive::StoreOpener open_store_;
  mutable RecordCache cache_;
  mutable std::mutex idle_store_mutex_;
  mutable std::vector<std::unique_ptr<JournalStore>> idle_stores_;
  mutable std::mutex store_mutex_;
  mutable std::map<std::thread::id, std::unique_ptr<JournalStore>> stores_;
  mutable std::mutex tape_hash_mutex_;
  mutable std::optional<std::uint64_t> tape_hash_;
  mutable FeedVerification manifest_check_;
  mutable std::array<FeedVerification, kPartitionCount> partition_checks_;
  mutable Catalog catalog_;
  mutable std::uint64_t feed_digest_ = 0;
  mutable PartitionSet used_partitions_;  // The others have no stream.
};

}  // namespace lomond
