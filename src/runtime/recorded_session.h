// Expands a session stream, with the feed that it references, into its canonical inputs and outputs.
#pragma once

#include "runtime/delivery/input_queue.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

// The inputs that the stream references are not those that its strategy received.
class DigestMismatchError : public Error {
 public:
  DigestMismatchError(std::uint64_t first_index, std::uint64_t end_index)
      : Error("inputs {} to {} as delivered differ from those that the journal references", first_index, end_index),
        first_event_index(first_index),
        last_event_index(end_index) {}

  std::uint64_t first_event_index;
  std::uint64_t last_event_index;
};

class RecordedSession {
 public:
  // An Input, an Output or the end. The order is: outputs of on_start, then each input and its outputs.
  using Event = std::variant<std::monostate, const Input*, const Output*>;

  // `source` is positioned after the header. With one of the stream's marks, starts after that mark's outputs.
  RecordedSession(const SessionHeader& header, RecordSource& source, SliceSource& slices, const Mark& start = {});

  // The event is valid until the next call. Throws DigestMismatchError at a digest, or Error for a damaged journal.
  Event read_event();
  // A faster read_event: returns up to max_count of the next events, or none unless they are known to be feed events.
  FeedRun peek_feed_run(std::uint64_t max_count = UINT64_MAX);
  // Takes the consumed events of the last peek_feed_run.
  void take_feed_run(const FeedRun& run);
  // After the last event: whether the session ended with on_stop.
  bool is_finished() const { return is_finished_; }
  // After the last event: returns the input that was next, or nullptr.
  const Input* read_undelivered_input() { return queue_.take_input(kNever); }

  // The event index of the last input + 1.
  std::uint64_t get_input_count() const { return queue_.get_input_count(); }
  // The inputs that a digest has proved to be those that were delivered.
  std::uint64_t get_verified_count() const { return verified_count_; }
  Symbol get_symbol(Locate locate) { return queue_.get_feed().get_symbol(locate); }

 private:
  bool read_to_frontier();
  bool is_before_start(const SessionEntry& entry);
  void check_digests();

  SessionReader reader_;
  InputQueue queue_;
  QueuePosition start_;
  bool has_digest_v1_;
  std::uint64_t input_digest_;
  std::uint64_t verified_count_;
  std::uint64_t frontier_ = 0;
  std::optional<FrontierDigest> frontier_digest_;
  std::uint64_t read_report_count_ = 0;
  std::deque<Output> outputs_;
  std::deque<Mark> marks_;
  Output current_output_;
  bool is_finished_ = false;
};

}  // namespace lomond
