// What a secondary instance of a session sees of the journal. See journal/decisions/secondary-instance.md.
#pragma once

#include <functional>

#include "journal/store.h"

namespace lomond {

// It shows the session's stream as its latest writer found it, so that the session recovers to the same state and then
// produces the same records. It shows no checkpoint, and discards what the session writes to other streams.
class SecondaryStore final : public JournalStore {
 public:
  using SinkOpener = std::function<std::unique_ptr<RecordSink>(std::uint64_t first_index)>;

  // Reads the whole stream.
  SecondaryStore(JournalStore& store, std::string stream, SinkOpener open_session_sink);

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  JournalStore& store_;
  const std::string stream_;
  const SinkOpener open_session_sink_;
  std::uint64_t record_count_ = 1;  // Before the latest writer's first record.
};

}  // namespace lomond
