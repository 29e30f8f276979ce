// A journal in memory, for tests.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "journal/store.h"

namespace lomond {

// A record commits only in wait_for_commit or seal_stream, and a new writer discards the uncommitted tail. Unlike other
// stores, several threads may share one, so a kFollow source can wait for a writer on another thread.
class MemoryStore final : public JournalStore {
 public:
  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;
  // Loses the seal and the records from record_count on, as a group that is rebuilt can.
  void truncate_stream(const std::string& stream, std::uint64_t record_count);

 private:
  class Source;
  class Sink;

  struct Stream {
    std::deque<Bytes> records;
    std::uint64_t commit_count = 0;
    std::uint64_t epoch = 0;
    bool is_sealed = false;
    bool is_truncated = false;
  };

  std::mutex mutex_;
  std::condition_variable commit_condition_;
  std::map<std::string, Stream> streams_;
};

}  // namespace lomond
