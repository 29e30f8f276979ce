// Stores the runner's state for a session's checkpoints. A large state goes to a bulk stream in parts, so that no
// connection, log or replica holds all of it, and no other session's commit waits behind it.
#pragma once

#include "journal/store.h"

namespace lomond {

// What a checkpoint record holds of a state.
struct StoredState {
  Bytes content;  // Of a small state.
  std::uint64_t size = 0;
  std::uint64_t first_part_index = 0;
  std::uint64_t part_digest = 0;  // After a loss, the parts of another state can have the same indices.
};

class StateStore {
 public:
  static constexpr std::size_t kMaxInlineSize = 256 << 10;
  static constexpr std::size_t kPartSize = 1 << 20;
  // After a large state, one checkpoint is skipped for each multiple of this size that it added to the journal.
  static constexpr std::size_t kSizePerCheckpoint = 8 << 20;

  StateStore(JournalStore& store, const std::string& session_stream)
      : store_(store), stream_("state/" + session_stream) {}

  // Call it once for each checkpoint that is due. Returns false if that checkpoint must be skipped.
  bool admit_checkpoint();
  // The parts are committed when it returns.
  StoredState write_state(Bytes state);
  // Returns nullopt if the journal has lost a part.
  std::optional<Bytes> read_state(const StoredState& stored);

 private:
  JournalStore& store_;
  std::string stream_;
  std::unique_ptr<RecordSink> sink_;
  std::size_t skip_count_ = 0;
};

}  // namespace lomond
