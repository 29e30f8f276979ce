// Builds a window of slices for a changing set of instruments.
#pragma once

#include <condition_variable>
#include <list>

#include "cluster/supervisor/node_table.h"
#include "roles/engine/copy_policy.h"
#include "roles/engine/instrument_books.h"

namespace lomond {

struct CopiedSlice {
  SliceIndex index = 0;
  std::array<std::vector<InstrumentImage>, kPartitionCount> images;
};

// All members are thread-safe.
class CopyBuilder {
 public:
  struct Target {
    SliceIndex first_slice = 0;
    SliceIndex end_slice = 0;
    std::uint32_t generation = 0;  // A change discards all books. Only then may first_slice decrease.
    LocateSet locates;

    bool operator==(const Target&) const = default;
  };
  using SliceHandler = std::function<void(CopiedSlice)>;

  CopyBuilder(const ClusterDirectory& directory, Catalog catalog, SliceHandler on_slice)
      : directory_(directory), on_slice_(std::move(on_slice)), catalog_(std::move(catalog)) {}

  // Requires the manifests that follow `catalog`, in order. No slice is built before its manifest is added.
  void add_manifest(const SliceManifest& manifest);
  // An instrument that joins gets every slice from target.first_slice on, whose manifest must have been added.
  void set_target(const Target& target);
  // Each needs its own thread, so that a restore does not delay the other copies. on_slice runs on the second.
  [[noreturn]] void restore_instruments();
  [[noreturn]] void build_slices();

 private:
  // Instruments whose books are at the same slice.
  struct Group {
    SliceIndex next_slice = 0;
    std::uint32_t generation = 0;
    InstrumentBooks books;
    std::unique_ptr<ChunkSource> source;
  };

  // Returns the group that is furthest ahead of those that need a slice, or nullptr. Requires the lock.
  Group* select_group();
  CopiedSlice build_slice(Group& group, SliceIndex first_slice);

  const ClusterDirectory& directory_;
  const SliceHandler on_slice_;
  std::unique_ptr<JournalStore> store_;  // Of the thread that builds.

  std::mutex mutex_;
  std::condition_variable restore_needed_;
  std::condition_variable build_needed_;
  Catalog catalog_;
  Target target_;
  LocateSet started_locates_;  // Being restored, or in groups_.
  std::list<Group> groups_;    // Only the thread that builds changes or removes an element.
};

}  // namespace lomond
