// The last committed records of a stream, in memory that a relay writes and the followers on its machine read. The
// relay never waits for them: one that falls behind reads from a replica.
#pragma once

#include <optional>

#include "io/futex.h"
#include "io/process.h"
#include "journal/record_batch.h"

namespace lomond::journal {

class StreamTail {
 public:
  enum class State : std::uint8_t { kWithoutWriter, kWriting, kSealed };

  // Maps a memory file that starts as zeros.
  StreamTail(const FileDescriptor& file, bool is_writable);

  // For the relay. `records` may be empty, and need not follow the previous ones.
  void publish_records(const RecordBatch& records, State state);

  // A follower must read the state before the records to which it applies.
  State get_state() const { return header_.state; }
  std::uint64_t get_end_index() const { return header_.end_index; }
  // Whether the records from `index` on fill at most about half of the tail, and will thus not be overwritten soon.
  bool is_recent(std::uint64_t index) const;
  // Returns verified records from first_index on, or nullopt if the tail does not hold that one.
  std::optional<RecordBuffer> read_records(std::uint64_t first_index);
  // Returns early when the state changes, or when a good part of the tail is new.
  void wait_for_records(Duration timeout) const;

 private:
  // Offsets count all bytes ever written. The ring holds those in [first_offset, end_offset).
  struct alignas(64) Header {
    std::atomic<std::uint64_t> first_offset;
    std::atomic<std::uint64_t> end_offset;
    std::atomic<std::uint64_t> first_index;
    std::atomic<std::uint64_t> end_index;
    std::atomic<State> state;
    Futex signal;
  };

  // Precedes the records of one commit.
  struct Entry {
    std::uint64_t first_index;
    std::uint64_t first_digest;
    std::uint64_t end_digest;
    std::uint32_t record_count;
    std::uint32_t size;
  };

  void append_entry(const RecordBatch& records);
  void write_bytes(std::uint64_t offset, const void* source, std::size_t size);
  void read_bytes(std::uint64_t offset, void* target, std::size_t size) const;
  // Whether what has been read at `offset` so far was intact.
  bool is_retained(std::uint64_t offset) const;

  SharedMapping mapping_;
  Header& header_;
  std::span<std::uint8_t> ring_;
  std::uint64_t read_offset_ = 0;
  Bytes entry_records_;
};

}  // namespace lomond::journal
