// A relay's stream tails. Their memory is cold and their followers read in batches, so a stream's commits collect in
// the relay for kTailPublicationDelay, and then enter its tail together.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "journal/relay/stream_tail.h"

namespace lomond::journal {

class TailPublisher {
 public:
  struct Tail {
    explicit Tail(std::size_t size) : file(create_memory_file(size)), memory(file, true) {}

    StreamTail::State state = StreamTail::State::kWithoutWriter;  // As published.
    bool is_queued = false;
    RecordBuffer collected_records;
    FileDescriptor file;
    StreamTail memory;
  };

  explicit TailPublisher(std::size_t tail_size) : tail_size_(tail_size) {}

  // A stream has one tail for as long as anyone holds it.
  std::shared_ptr<Tail> open_tail(const std::string& stream);
  // `records` are committed. A change of `state` is published at once.
  void add_records(const std::shared_ptr<Tail>& tail, const RecordBatch& records, StreamTail::State state,
                   Timestamp now);
  // Publishes one tail at most. Must be called at get_due_time, and should be called after each pass of a busy relay.
  void publish_due_records(Timestamp now);
  Timestamp get_due_time() const;

 private:
  struct QueuedTail {
    std::shared_ptr<Tail> tail;
    Timestamp entry_time;
  };

  const std::size_t tail_size_;
  std::map<std::string, std::weak_ptr<Tail>> tails_;
  std::deque<QueuedTail> queue_;
};

}  // namespace lomond::journal
