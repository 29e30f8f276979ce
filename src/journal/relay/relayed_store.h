// A process's side of a CommitRelay.
#pragma once

#include <functional>

#include "io/scheduler/task_table.h"
#include "journal/relay/round_policy.h"
#include "journal/store.h"

namespace lomond {

struct RelayedStream {
  std::string relay_name;
  const TaskTable& tasks;
  std::string stream;
  std::uint32_t host_id = 0;  // See RelayConfig.
  bool has_steps = false;     // See WriterHello.
  // Called for each record; see RoundPolicy.
  std::function<double()> read_progress = [] { return journal::kBackgroundProgress; };
  // False after a rebuild of a journal group, when the relay's memory may have commits that the replicas have lost.
  bool follows_locally = true;
};

// Writes one stream through the relay, and follows streams in batches through the relay's memory. It passes everything
// else to `store`.
class RelayedStore final : public JournalStore {
 public:
  RelayedStore(JournalStore& store, RelayedStream relayed) : store_(store), relayed_(std::move(relayed)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;
  std::vector<Bytes> read_records(std::span<const std::string> streams, std::uint64_t index) override {
    return store_.read_records(streams, index);
  }
  // If a later assignment has fenced the relayed stream, its sink blocks until the process is ended.
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  JournalStore& store_;
  RelayedStream relayed_;
};

}  // namespace lomond
