// The two sides of a move that does not stop a session: a follower reproduces the stream while its writer continues,
// and takes over at a record where the writer has paused.
#pragma once

#include "journal/store.h"
#include "lomond/types.h"

namespace lomond {

class SessionHandover {
 public:
  virtual ~SessionHandover() = default;

  // Whether another process writes the stream.
  virtual bool is_follower() const = 0;
  // A follower has reproduced all record_count committed records, of which the latest batch took pass_duration. Waits
  // briefly, unless the process has become the writer.
  virtual void await_records(std::uint64_t record_count, Duration pass_duration) = 0;

  // It is called between inputs, so it must be fast.
  virtual bool is_pause_requested() const = 0;
  // The record_count committed records have all that the strategy has received. Returns if the move is cancelled.
  virtual void pause_session(std::uint64_t record_count) = 0;
};

// Yields the records after the header, until the stream is sealed or the process is no longer a follower.
class FollowerSource final : public RecordSource {
 public:
  FollowerSource(JournalStore& store, std::string stream, SessionHandover& handover)
      : store_(store), stream_(std::move(stream)), handover_(handover) {}

  std::optional<ByteSpan> read_record() override;
  bool is_sealed() const override { return is_sealed_; }

  std::uint64_t get_record_count() const { return record_count_; }
  // After this call, the source ends with the committed records.
  void stop_waiting() { is_waiting_ = false; }

 private:
  JournalStore& store_;
  const std::string stream_;
  SessionHandover& handover_;
  std::unique_ptr<RecordSource> source_;
  Timestamp pass_start_time_ = 0;
  std::uint64_t record_count_ = 1;
  bool is_sealed_ = false;
  bool is_waiting_ = true;
};

}  // namespace lomond
