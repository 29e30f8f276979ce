// The context of each verdict reads the start of its sessions many times, and the same feed records as other verdicts.
// This cache saves those reads their round trips and their decompression.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "journal/store.h"

namespace lomond {

// Any thread may use it. A committed record never changes, so no entry becomes stale.
class RecordCache {
 public:
  // Returns a read-only store for ReadMode::kCommitted that reads `store` only for records that the cache lacks. Only
  // the first records that a source reads are added, so a long sequential read evicts nothing. The cache outlives it.
  std::unique_ptr<JournalStore> wrap_store(std::shared_ptr<JournalStore> store);

 private:
  class Source;
  class Store;

  // Consecutive records of one stream.
  struct Block {
    std::uint64_t first_index = 0;
    Bytes content;
    std::vector<std::size_t> offsets{0};  // In `content`: of each record, and of the end.
    bool ends_at_seal = false;

    std::uint64_t get_end_index() const { return first_index + offsets.size() - 1; }
  };

  // Returns a block that has the record or that shows the seal before it, or nullptr.
  std::shared_ptr<const Block> find_block(const std::string& stream, std::uint64_t index);
  void add_block(const std::string& stream, std::shared_ptr<const Block> block);

  std::mutex mutex_;
  std::map<std::string, std::map<std::uint64_t, std::shared_ptr<const Block>>> blocks_;  // By stream and first_index.
  std::size_t byte_count_ = 0;
};

}  // namespace lomond
