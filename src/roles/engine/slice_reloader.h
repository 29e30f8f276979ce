// Rebuilds single partitions of the slices outside an engine's window, from book checkpoints. It is only a cache, so
// neither hosts nor the coordinator tell it what to keep. See journal/decisions/trailing-windows.md.
#pragma once

#include <condition_variable>
#include <deque>

#include "book/partition_normalizer.h"
#include "cluster/supervisor/node_table.h"
#include "feed/storage/journal_chunk_source.h"

namespace lomond {

// All members are thread-safe.
class SliceReloader {
 public:
  // One partition of one slice.
  struct Part {
    Bytes chunk;
    ImageBuffer image;  // With the book index.
  };
  using PartPointer = std::shared_ptr<const Part>;

  explicit SliceReloader(const ClusterDirectory& directory) : directory_(directory) {}

  // Returns nullptr unless the part is cached.
  PartPointer find_part(PartitionId partition, SliceIndex index);
  // Calls on_load on the thread of `loop`.
  void load_part(PartitionId partition, SliceIndex index, EventLoop& loop, std::function<void(const Part&)> on_load);
  // One thread must run it.
  [[noreturn]] void serve_requests();

 private:
  struct Request {
    PartitionId partition = 0;
    SliceIndex index = 0;
    EventLoop* loop = nullptr;
    std::function<void(const Part&)> on_load;
  };

  // Moves forward through one partition, and keeps a window's worth of parts.
  struct Cursor {
    Cursor(JournalStore& store, SliceIndex first_slice)
        : source(store, ReadMode::kFollow, first_slice), next_slice(first_slice) {}

    JournalChunkSource source;
    PartitionNormalizer normalizer{{.is_all = true}, true};
    SliceIndex next_slice;
    std::deque<PartPointer> parts;  // Consecutive, and ending before next_slice.
    Timestamp last_use_time = 0;
  };

  std::optional<Request> wait_for_request();
  PartPointer build_part(PartitionId partition, SliceIndex index);
  Cursor& find_or_add_cursor(PartitionId partition, SliceIndex index);
  void evict_cursors();

  const ClusterDirectory& directory_;
  std::unique_ptr<JournalStore> store_;  // Opened by the first request.
  Catalog catalog_;
  std::mutex mutex_;  // Guards requests_, and what find_part uses against the changes of serve_requests.
  std::condition_variable request_added_;
  std::deque<Request> requests_;
  std::multimap<PartitionId, Cursor> cursors_;
};

}  // namespace lomond
