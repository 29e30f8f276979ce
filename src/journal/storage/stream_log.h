// One replica's copy of a stream: blocks in the segment file, followed by a tail in memory.
#pragma once

#include "journal/storage/file_format.h"

namespace lomond::journal {

class StreamLog {
 public:
  struct BlockRange {
    std::vector<Block> blocks;
    std::uint64_t end_index;
  };

  explicit StreamLog(std::string stream = {}) : name(std::move(stream)) {}

  // Replaces the records from batch.first_index on, and updates state.record_count and state.digest.
  void write_batch(const RecordBatch& batch);
  // Applies a stored segment. The tail must be empty.
  void load_segment(const StreamUpdate& update, std::uint64_t offset, std::uint64_t size);
  // Replaces the log with one that is entirely in the segment file.
  void load_index(const ManifestEntry& entry, std::vector<Block> blocks);
  // Turns the tail into a block, which stays in memory until complete_segment.
  std::shared_ptr<const Segment> cut_segment();
  void complete_segment(const Segment& segment, std::uint64_t offset);
  // Stops the process unless `state` is consistent with itself and with the records. Takes constant time.
  void check_invariants() const;

  // Starts loading the memory that the next write_batch appends to.
  void prefetch_tail() const {
    __builtin_prefetch(tail_.get_end(), 1);
    __builtin_prefetch(&boundaries_.front());
    __builtin_prefetch(boundaries_.data() + boundaries_.size(), 1);
  }

  std::uint64_t get_tail_index() const { return boundaries_.front().index; }
  std::size_t get_tail_size() const { return tail_.get_size(); }
  // The range must be within the tail. The result is valid until the log changes.
  RecordBatch read_tail(std::uint64_t first_index, std::uint64_t end_index) const;
  // Returns the blocks from the one that holds first_index, which is below the tail, to end_index or max_size bytes.
  BlockRange find_blocks(std::uint64_t first_index, std::uint64_t end_index, std::size_t max_size) const;
  const std::vector<Block>& get_blocks() const { return blocks_; }

  std::string name;
  StreamState state;
  std::uint64_t sequence = 0;

 private:
  // The end of a written batch. Reads usually start and end at one, and then need no hashing.
  struct Boundary {
    std::uint64_t index = 0;
    std::uint64_t digest = 0;
    std::size_t offset = 0;
  };

  void reset_tail(std::uint64_t index, std::uint64_t digest);
  void truncate_blocks(std::uint64_t index);

  std::vector<Block> blocks_;
  RecordBuffer tail_;
  std::vector<Boundary> boundaries_{Boundary{}};
};

}  // namespace lomond::journal
